package bound

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/params"
)

// Experiments.
const (
	// Thresholds derives every threshold for few security bits, and attacks all of them.
	Thresholds = "thresholds"
	// Alpha lowers Alpha, and attacks only the claim that a decision needs most honest votes.
	Alpha = "alpha"
	// FaultyShare keeps the production parameters and raises the faulty count.
	FaultyShare = "faulty-share"
)

const (
	// expectedViolationCount sets the trial count of a point from its bound.
	expectedViolationCount = 400
	// replayedTrialCount is the number of first trials of a point whose attacks are replayed.
	replayedTrialCount = 8
	// significance is the probability below which an observed count contradicts the bound.
	significance = 1e-6
)

// Point is one set of parameters and what the adversary achieved against it. A trial is one epoch.
type Point struct {
	Experiment string `json:"experiment"`
	Series     string `json:"series"`
	// Parameters holds the thresholds in use, and the actual FaultyCount.
	Parameters params.Parameters `json:"parameters"`
	// Bound is the bound on the probability of Violations.Any, at most 1.
	Bound      float64    `json:"bound"`
	TrialCount int        `json:"trial_count"`
	Violations Violations `json:"violations"`
	// MinVoteCount is the fewest honest votes with which the adversary got a decision.
	MinVoteCount int `json:"min_vote_count"`
}

// GetRate returns the observed share of trials with a violation.
func (p Point) GetRate() float64 { return float64(p.Violations.Any) / float64(p.TrialCount) }

// ExceedsBound reports whether the violations are too many to be chance, if Bound holds.
func (p Point) ExceedsBound() bool {
	return params.LogBinomialTail(p.TrialCount, math.Log(p.Bound), p.Violations.Any) < math.Log(significance)
}

// chooseTrialCount returns enough trials to resolve a rate near bound, up to maxTrialCount.
func chooseTrialCount(bound float64, maxTrialCount int) int {
	return int(min(float64(maxTrialCount), math.Ceil(expectedViolationCount/bound)))
}

// planThresholds returns the smallest production-style parameters for each of securityBits.
func planThresholds(validatorCount, beta, maxTrialCount int, securityBits ...float64) (points []Point) {
	for _, bits := range securityBits {
		goal := params.Goal{ValidatorCount: validatorCount, Beta: beta, MaxSampleSize: params.MaxSampleSize, SilentCount: validatorCount * 23 / 100, SecurityBits: bits}
		if p, isFound := goal.FindSmallestSample(); isFound {
			bound := math.Exp2(p.ComputeBound(bits).FailureLog2)
			points = append(points, Point{
				Experiment: Thresholds, Series: fmt.Sprintf("n=%d, beta=%d", validatorCount, beta),
				Parameters: p, Bound: bound, TrialCount: chooseTrialCount(bound, maxTrialCount),
			})
		}
	}
	return points
}

// planAlpha returns a point for each Alpha in a range. A violation is a decision with at most half
// of the honest votes. Adoption is out of reach, so the bound has only the backward steps.
func planAlpha(validatorCount, sampleSize, beta, maxTrialCount, firstAlpha, lastAlpha int) (points []Point) {
	p := params.Parameters{ValidatorCount: validatorCount, FaultyCount: validatorCount / 5, SampleSize: sampleSize, Beta: beta, LockConfidence: 1}
	p.AdoptThreshold, p.EligibleVotes = sampleSize+1, validatorCount-p.CountHonest()/2
	for p.Alpha = firstAlpha; p.Alpha <= lastAlpha; p.Alpha++ {
		bound := computeVoteBound(p, p.CountHonest()/2)
		points = append(points, Point{
			Experiment: Alpha, Series: fmt.Sprintf("n=%d, k=%d, beta=%d", validatorCount, sampleSize, beta),
			Parameters: p, Bound: bound, TrialCount: chooseTrialCount(bound, maxTrialCount),
		})
	}
	return points
}

// planFaultyShare returns the production parameters with each of faultyCounts.
func planFaultyShare(validatorCount, trialCount int, faultyCounts ...int) (points []Point, err error) {
	p, err := params.Compute(validatorCount)
	if err != nil {
		return nil, err
	}
	for _, faultyCount := range faultyCounts {
		point := Point{Experiment: FaultyShare, Series: fmt.Sprintf("n=%d", validatorCount), Parameters: p, Bound: 1, TrialCount: trialCount}
		if point.Parameters.FaultyCount = faultyCount; faultyCount <= p.FaultyCount {
			point.Bound = math.Exp2(p.ComputeBound(params.SecurityBits).FailureLog2)
		}
		points = append(points, point)
	}
	return points, nil
}

// computeVoteBound bounds the probability that at most maxVotes honest votes can lead to a decision
// by rounds. It takes the best of the chains of set sizes that ComputeBound gives.
func computeVoteBound(p params.Parameters, maxVotes int) float64 {
	best := 1.0
	for bits := 0.25; bits <= 200; bits += 0.25 {
		minHonest := p.ComputeBound(bits).MinHonest
		minHonest[1] = maxVotes + 1
		sum := math.Exp(p.LogFaultySampleBound(p.Alpha - (minHonest[p.Beta-1] - 1)))
		for confidence := 1; confidence < p.Beta-1; confidence++ {
			if minHonest[confidence] > 0 {
				sum += math.Exp(p.LogExpansionBound(minHonest[confidence]-1, minHonest[confidence+1]))
			}
		}
		best = min(best, sum)
	}
	return best
}

// Plan returns the points of all experiments, without results. scale multiplies every limit on trials.
func Plan(scale float64) ([]Point, error) {
	limit := func(trialCount float64) int { return max(1, int(trialCount*scale)) }
	points := slices.Concat(
		planThresholds(200, 3, limit(20_000), 1, 3),
		planThresholds(200, 4, limit(150_000), 1, 3, 5, 7, 11),
		planThresholds(2000, 5, limit(1500), 1, 3, 5),
		planAlpha(120, 72, 2, limit(500_000), 66, 72),
		planAlpha(200, 120, 4, limit(1000), 66, 80),
		planAlpha(2000, 196, 5, limit(40), 107, 129),
	)
	faultyPoints, err := planFaultyShare(2000, limit(40),
		400, 420, 440, 450, 455, 480, 520, 540, 560, 580, 640, 680, 700, 720, 740, 760, 800, 840, 880, 920, 960)
	return append(points, faultyPoints...), err
}

// Measure runs the trials of a point on workerCount goroutines. The result depends only on seed and the point.
func (p *Point) Measure(ctx context.Context, seed uint64, workerCount int) error {
	stream := uint64(p.Parameters.Alpha)<<48 | uint64(p.Parameters.FaultyCount)<<32
	group, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex // guards Violations and MinVoteCount
	p.Violations, p.MinVoteCount = Violations{}, p.Parameters.CountHonest()
	for worker := range workerCount {
		group.Go(func() error {
			for trial := worker; trial < p.TrialCount && ctx.Err() == nil; trial += workerCount {
				random := rand.New(rand.NewPCG(seed, stream|uint64(trial)))
				a := attacker{graph: drawGraph(p.Parameters, random), mustReplay: trial < replayedTrialCount}
				attack := a.attackAll
				if p.Experiment == Alpha {
					attack = a.attackVotes
				}
				violations, voteCount := attack()
				if a.err != nil {
					return a.err
				}
				mutex.Lock()
				p.Violations.addCounts(violations)
				p.MinVoteCount = min(p.MinVoteCount, voteCount)
				mutex.Unlock()
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
