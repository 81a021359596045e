package attestation

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// A gateway measures the lag of attestors: the time from its own outcome to their answer. It then asks only
// the fastest that a threshold needs, and a margin. No choice affects safety, because the terminal checks
// the thresholds against its own order.
const (
	// The margin is at least minMargin, and 1/marginDivisor of the required count.
	minMargin     = 3
	marginDivisor = 8
	// It also covers the faulty validators that still answer, because they can all stop at once, and missFactor
	// times the share of misses. That share is a moving mean over missWindow answers.
	faultyShare = 0.2
	missFactor  = 2
	missWindow  = 256
	// Measurements show a new loss only after it has delayed payments, so reserveShare of the asked attestors can always miss.
	reserveShare = 0.2
	// maxRequiredCount excludes the thresholds whose answers would be larger than those of a shorter prefix need to be.
	maxRequiredCount = 64
	// Each collection with a retry adds 1 to the margin, and each other one takes off marginDecay, so about that
	// share is delayed for lack of attestors.
	marginDecay = 0.003

	// At most one collection per measurementInterval is measured. An answer after maxLag is a miss.
	measurementInterval = 80 * time.Millisecond
	maxLag              = 400 * time.Millisecond
	// maxMeasurementTime ends a measurement whose payment has no outcome.
	maxMeasurementTime = 2 * time.Second
	// A lag falls by 1/lagFallDivisor of its error, and rises by 1/lagRiseDivisor of an error of at most maxLagError.
	lagFallDivisor, lagRiseDivisor = 2, 8
	maxLagError                    = 50 * time.Millisecond
	// Lags within lagResolution are equal, which keeps the choice stable and spreads the gateways' choices.
	lagResolution = 4 * time.Millisecond
	// A miss adds missPenalty and an answer takes off 1. One lost datagram stays below unreliablePenalty.
	missPenalty, unreliablePenalty, maxPenalty = 4, 7, 10
	// An attestor that is not chosen is still measured once per probeInterval, plus probeIntervalPerValidator for each validator.
	probeInterval             = 10 * time.Second
	probeIntervalPerValidator = 10 * time.Millisecond
)

// attestorSelector chooses the attestors to ask.
type attestorSelector struct {
	self protocol.ValidatorIndex
	// firstCount attestors are asked while too few are known to be reliable. No choice is larger, apart from probes and chooseAll.
	firstCount int
	threshold  params.AttestationThreshold
	baseMargin int
	// minRequiredCount is the lowest of any threshold.
	minRequiredCount int
	// extraMargin can exceed what firstCount permits, so that a burst of delayed collections has a long effect.
	extraMargin float64
	// missShare is the share of missed answers among the attestors that count as reliable.
	missShare float64

	// records is indexed by validator.
	records []attestorRecord
	// measurements is sorted by start time.
	measurements []*measurement
	measuredAt   time.Time
	// keys is scratch space.
	keys []uint64
}

type attestorRecord struct {
	// probedAt is in Unix seconds.
	probedAt  int64
	lag       time.Duration
	penalty   int8
	hasAnswer bool
}

func (r *attestorRecord) isReliable() bool { return r.hasAnswer && r.penalty < unreliablePenalty }

// choice is the attestors of one collection.
type choice struct {
	// positions are ascending indexes into the terminal's order.
	positions []int
	// referenceCount is 0 unless the lags have decided the choice. Faulty attestors alone cannot withhold that many answers.
	referenceCount        int
	canWiden, isForOutage bool
}

// measurement outlives its collection, which ends before the slowest attestors answer.
type measurement struct {
	id        payment.ID
	outcome   *LocalOutcome
	startedAt time.Time
	attestors []protocol.ValidatorIndex
	answers   []measuredAnswer
}

type measuredAnswer struct {
	receivedAt time.Time
	status     payment.Status
	epoch      uint64
}

func newAttestorSelector(self protocol.ValidatorIndex, validatorCount int, thresholds []params.AttestationThreshold) attestorSelector {
	s := attestorSelector{self: self, minRequiredCount: validatorCount, records: make([]attestorRecord, validatorCount)}
	s.firstCount, _ = params.ChooseAttestorCount(validatorCount)
	for _, threshold := range thresholds { // The longest prefix leaves the most attestors to choose from.
		s.minRequiredCount = min(s.minRequiredCount, threshold.RequiredCount)
		if threshold.RequiredCount <= maxRequiredCount {
			s.threshold = threshold
		}
	}
	s.baseMargin = max(minMargin, s.threshold.RequiredCount/marginDivisor)
	return s
}

// chooseFirst returns the choice that needs no measurement.
func (s *attestorSelector) chooseFirst(order []protocol.ValidatorIndex) choice {
	return chooseAll(order[:min(len(order), s.firstCount)])
}

func chooseAll(order []protocol.ValidatorIndex) choice {
	positions := make([]int, len(order))
	for position := range positions {
		positions[position] = position
	}
	return choice{positions: positions}
}

// chooseFastest returns the attestors with the lowest lag. If isMeasured, it adds those whose probe is due.
func (s *attestorSelector) chooseFastest(now time.Time, order []protocol.ValidatorIndex, isMeasured bool) choice {
	// A key is the lag, the distance from this validator's index, and the position in order.
	const lagShift, distanceShift, positionMask = 32, 16, 1<<16 - 1
	keys, reliableCount, exposedCount := s.keys[:0], 0, 0
	for position, attestor := range order[:min(len(order), s.threshold.PrefixLength)] {
		lag := 2 * maxLag
		if record := &s.records[attestor]; record.isReliable() {
			lag = record.lag
			reliableCount++
		} else if record.penalty > 0 {
			exposedCount++
		}
		keys = append(keys, uint64(lag/lagResolution)<<lagShift|uint64(attestor-s.self)<<distanceShift|uint64(position))
	}
	s.keys = keys
	minCount := s.threshold.RequiredCount + s.baseMargin
	// The threshold of the whole order needs a smaller share, but over half. Below that, more requests would only add load.
	if len(keys)-exposedCount < s.threshold.RequiredCount+minMargin && 2*reliableCount > len(keys) {
		return chooseAll(order)
	}
	if s.threshold.RequiredCount == 0 || minCount >= s.firstCount || reliableCount < minCount {
		return s.chooseFirst(order)
	}
	slices.Sort(keys)
	answerShare := max(1-max(faultyShare-float64(exposedCount)/float64(len(keys)), 0)-missFactor*s.missShare, faultyShare)
	reserveCount := min(int(float64(minCount)/(1-reserveShare)), len(keys)-exposedCount)
	count := min(max(int(float64(minCount)/answerShare), reserveCount)+int(s.extraMargin), s.firstCount)
	chosen := choice{positions: make([]int, 0, count), referenceCount: min(s.baseMargin+1, s.threshold.RequiredCount), canWiden: count < s.firstCount}
	probedBefore := now.Add(-probeInterval - time.Duration(len(s.records))*probeIntervalPerValidator).Unix()
	for rank, key := range keys {
		if position := int(key & positionMask); rank < count || isMeasured && s.records[order[position]].probedAt < probedBefore {
			chosen.positions = append(chosen.positions, position)
		}
	}
	slices.Sort(chosen.positions)
	return chosen
}

// recordCompletion adapts the margin to the end of a collection.
func (s *attestorSelector) recordCompletion(chosen *choice, hasRetry bool) {
	if chosen.canWiden && hasRetry {
		s.extraMargin++
	} else {
		s.extraMargin = max(s.extraMargin-marginDecay, 0)
	}
}

func (s *attestorSelector) isMeasurementDue(now time.Time) bool {
	return now.Sub(s.measuredAt).Abs() >= measurementInterval // The clock can step back.
}

func (s *attestorSelector) startMeasurement(now time.Time, subject Subject, attestors []protocol.ValidatorIndex) {
	for _, attestor := range attestors {
		s.records[attestor].probedAt = now.Unix()
	}
	s.measuredAt = now
	s.measurements = append(s.measurements, &measurement{
		id: subject.Payment.ID, outcome: subject.Outcome, startedAt: now, attestors: attestors, answers: make([]measuredAnswer, len(attestors)),
	})
}

// recordAnswer takes an outcome whose signature is unchecked. A forger becomes unreliable once that check fails.
func (s *attestorSelector) recordAnswer(now time.Time, from protocol.ValidatorIndex, outcome *payment.Outcome) {
	for _, open := range s.measurements {
		if id := &open.id; id[0] != outcome.ID[0] || *id != outcome.ID {
			continue
		}
		if index := slices.Index(open.attestors, from); index >= 0 && open.answers[index].receivedAt.IsZero() {
			open.answers[index] = measuredAnswer{receivedAt: now, status: outcome.Status, epoch: outcome.Epoch}
		}
	}
}

func (s *attestorSelector) recordForgery(attestor protocol.ValidatorIndex) {
	s.records[attestor].penalty = maxPenalty
}

// finishMeasurements updates the records from the measurements whose answers are due.
func (s *attestorSelector) finishMeasurements(now time.Time) {
	s.measurements = slices.DeleteFunc(s.measurements, func(open *measurement) bool {
		outcome, outcomeAt := open.outcome, open.outcome.ReachedAt
		if outcomeAt.IsZero() || now.Sub(outcomeAt) < maxLag {
			return now.Sub(open.startedAt).Abs() > maxMeasurementTime
		}
		for index, answer := range open.answers {
			record := &s.records[open.attestors[index]]
			if record.isReliable() {
				s.missShare -= s.missShare / missWindow
			}
			if answer.receivedAt.IsZero() || answer.status != outcome.Status || answer.epoch > outcome.Epoch {
				if record.isReliable() {
					s.missShare += 1.0 / missWindow
				}
				record.penalty = min(record.penalty+missPenalty, maxPenalty)
			} else {
				record.recordLag(min(max(answer.receivedAt.Sub(outcomeAt), 0), maxLag))
			}
		}
		return true
	})
}

func (r *attestorRecord) recordLag(lag time.Duration) {
	switch {
	case !r.hasAnswer:
		r.lag = lag
	case lag < r.lag:
		r.lag -= (r.lag - lag) / lagFallDivisor
	default:
		r.lag += min(lag-r.lag, maxLagError) / lagRiseDivisor
	}
	r.hasAnswer, r.penalty = true, max(r.penalty-1, 0)
}
