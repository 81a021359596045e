package params

import (
	"math"
	"sort"
)

// rivalEpochCount is the number of epochs in which a rival can be live together with an entry:
// the entry's own, the previous one and the next one.
const rivalEpochCount = 3

// Bound states what holds for every entry of one epoch, except with probability 2^FailureLog2.
type Bound struct {
	// MinHonest[j] is the fewest honest validators with confidence >= j in an entry at the moment
	// when the first honest validator decides it. Index 0 is unused.
	MinHonest []int
	// MaxRivalVotes and MaxRivalLocks limit the honest votes and locks on a rival of a decided entry.
	MaxRivalVotes, MaxRivalLocks int
	// AdoptThreshold exceeds the number of faulty members in every sample.
	AdoptThreshold int
	// FailureLog2 is the base 2 logarithm of the failure probability: -Inf if that is zero.
	FailureLog2 float64
}

// LogSampleTail returns ln P(a sample holds at least threshold of memberCount given validators).
func (p Parameters) LogSampleTail(memberCount, threshold int) float64 {
	return LogHypergeometricTail(p.ValidatorCount, memberCount, p.SampleSize, threshold)
}

// LogFaultySampleBound bounds ln P(some sample holds at least threshold faulty members). It covers all
// ValidatorCount samples, because fewer than FaultyCount validators can be faulty.
func (p Parameters) LogFaultySampleBound(threshold int) float64 {
	return min(0, math.Log(float64(p.ValidatorCount))+p.LogSampleTail(p.FaultyCount, threshold))
}

// logRaiseProbability returns ln P(a given set of setSize honest validators raises at least raisedCount
// of its own members). A set raises a validator whose sample has Alpha members that are faulty or in the set.
func (p Parameters) logRaiseProbability(setSize, raisedCount int) float64 {
	return LogBinomialTail(setSize, p.LogSampleTail(setSize+p.FaultyCount, p.Alpha), raisedCount)
}

// LogExpansionBound bounds ln P(some set of at most setSize honest validators raises at least
// raisedCount of its own members).
func (p Parameters) LogExpansionBound(setSize, raisedCount int) float64 {
	return min(0, LogChoose(p.CountHonest(), setSize)+p.logRaiseProbability(setSize, raisedCount))
}

// ComputeBound returns the bound with FailureLog2 <= -securityBits. It reads the fields from
// ValidatorCount to LockConfidence, which must be in range, and securityBits must be positive.
func (p Parameters) ComputeBound(securityBits float64) Bound {
	bound := p.boundDecidedEntry(securityBits)
	p.boundRival(&bound, securityBits)
	return bound
}

// getLogEventLimit returns ln of one share of 2^-securityBits. The Beta-2 backward steps and the
// LockConfidence-1 forward steps get one share each, and the faulty members of a sample get two.
func (p Parameters) getLogEventLimit(securityBits float64) float64 {
	return -securityBits*math.Ln2 - math.Log(float64(p.Beta+p.LockConfidence-1))
}

func (b *Bound) addFailure(logProbability float64) {
	b.FailureLog2 = addLogs(b.FailureLog2*math.Ln2, logProbability) / math.Ln2
}

// boundDecidedEntry returns AdoptThreshold, MinHonest and the probability that they do not hold.
func (p Parameters) boundDecidedEntry(securityBits float64) Bound {
	logLimit := p.getLogEventLimit(securityBits)
	bound := Bound{MinHonest: make([]int, p.Beta+1), FailureLog2: logZero}
	bound.AdoptThreshold = sort.Search(p.SampleSize+1, func(threshold int) bool {
		return p.LogFaultySampleBound(threshold) <= logLimit+math.Ln2
	})
	bound.addFailure(p.LogFaultySampleBound(bound.AdoptThreshold))

	bound.MinHonest[p.Beta] = 1
	bound.MinHonest[p.Beta-1] = min(max(0, p.Alpha-(bound.AdoptThreshold-1)), p.CountHonest())
	for confidence := p.Beta - 2; confidence >= 1; confidence-- {
		// LogExpansionBound is not monotone in every range, but sort.Search returns a value whose
		// predecessor it has tested, so each threshold is backed by an evaluated bound.
		raisedCount := bound.MinHonest[confidence+1]
		minHonest := sort.Search(p.CountHonest(), func(setSize int) bool {
			return p.LogExpansionBound(setSize, raisedCount) > logLimit
		})
		if minHonest > 0 {
			bound.addFailure(p.LogExpansionBound(minHonest-1, raisedCount))
		}
		bound.MinHonest[confidence] = minHonest
	}
	return bound
}

// boundRival adds MaxRivalVotes and MaxRivalLocks to the result of boundDecidedEntry.
func (p Parameters) boundRival(bound *Bound, securityBits float64) {
	logLimit := p.getLogEventLimit(securityBits)
	bound.MaxRivalVotes = p.CountHonest() - bound.MinHonest[1]
	bound.MaxRivalLocks = bound.MaxRivalVotes
	if p.LockConfidence >= 2 {
		bound.MaxRivalLocks = p.boundVoteSplit(bound, logLimit)
	}
	for confidence := 2; confidence < p.LockConfidence; confidence++ {
		setSize := bound.MaxRivalLocks
		bound.MaxRivalLocks = sort.Search(setSize, func(raisedCount int) bool {
			return p.LogExpansionBound(setSize, raisedCount+1) <= logLimit
		})
		bound.addFailure(p.LogExpansionBound(setSize, bound.MaxRivalLocks+1))
	}
}

// boundVoteSplit returns the most honest validators that reach confidence 2 in a rival of a decided entry.
// The voters of the entry must raise MinHonest[2] of their members, and the rival has only the other honest
// validators. One choice of a set fixes both groups, and their samples are independent.
func (p Parameters) boundVoteSplit(bound *Bound, logLimit float64) (maxRaisedCount int) {
	honestCount := p.CountHonest()
	logTermLimit := logLimit - math.Log(float64(max(1, bound.MaxRivalVotes)))
	for rivalCount := bound.MaxRivalVotes; rivalCount > maxRaisedCount; rivalCount-- {
		voterCount := honestCount - rivalCount
		logSplitCount := math.Log(rivalEpochCount) + LogChoose(honestCount, voterCount) + p.logRaiseProbability(voterCount, bound.MinHonest[2])
		logTerm := logSplitCount + p.logRaiseProbability(rivalCount, maxRaisedCount+1)
		for logTerm > logTermLimit {
			maxRaisedCount++
			logTerm = logSplitCount + p.logRaiseProbability(rivalCount, maxRaisedCount+1)
		}
		// A later increase of maxRaisedCount only makes this term smaller.
		bound.addFailure(logTerm)
	}
	return maxRaisedCount
}
