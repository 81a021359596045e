package bound

import (
	"encoding/xml"
	"math/rand/v2"
	"slices"
	"testing"

	"voltra.dev/voltra/internal/params"
)

func measurePoints(t *testing.T, points []Point) []Point {
	t.Helper()
	if len(points) == 0 {
		t.Fatal("the plan has no points")
	}
	for index := range points {
		if err := points[index].Measure(t.Context(), 1, 2); err != nil {
			t.Fatal(err)
		}
	}
	return points
}

// TestObservedRateIsWithinTheBound also requires violations, so that a broken adversary cannot pass.
func TestObservedRateIsWithinTheBound(t *testing.T) {
	points := measurePoints(t, slices.Concat(planThresholds(200, 3, 300, 1), planThresholds(200, 4, 300, 1), planAlpha(120, 72, 2, 1500, 68, 70)))
	for _, point := range points {
		if point.GetRate() > point.Bound || point.GetRate() < point.Bound/5 {
			t.Errorf("rate %g, expected between a fifth of the bound and the bound: %+v", point.GetRate(), point)
		}
	}
	if violations := points[0].Violations; violations.Exclusion == 0 || violations.FalseAdoption == 0 {
		t.Errorf("expected exclusions and false adoptions, got %+v", violations)
	}
	var document struct{}
	if err := xml.Unmarshal([]byte(RenderSVG(points)), &document); err != nil {
		t.Errorf("the chart is not XML: %v", err)
	}

	understated := points[2]
	if understated.Bound /= 4; points[2].ExceedsBound() || !understated.ExceedsBound() {
		t.Errorf("ExceedsBound does not separate the bound from a quarter of it: %+v", points[2])
	}
}

func TestWeakAlphaLetsTwoRivalsBeDecided(t *testing.T) {
	point := measurePoints(t, planAlpha(200, 120, 4, 10, 66, 66))[0]
	if point.Violations.DoubleDecision != point.TrialCount {
		t.Errorf("expected a double decision in every trial: %+v", point)
	}
}

func TestProductionParametersHoldUpToAFifth(t *testing.T) {
	for validatorCount, faultyCounts := range map[int][]int{20: {4, 8}, 200: {40, 70}, 2000: {400, 600}} {
		points, err := planFaultyShare(validatorCount, 2, faultyCounts...)
		if err != nil {
			t.Fatal(err)
		}
		within, beyond := measurePoints(t, points)[0], points[1]
		if within.Violations.Any != 0 || within.MinVoteCount < within.Parameters.ComputeBound(params.SecurityBits).MinHonest[1] {
			t.Errorf("a fifth faulty broke the bound: %+v", within)
		}
		if beyond.Violations.RivalLocks == 0 || beyond.Violations.Exclusion == 0 {
			t.Errorf("expected violations with more than a fifth faulty: %+v", beyond)
		}
	}
}

func TestLocalSearchReturnsACover(t *testing.T) {
	p := params.Parameters{ValidatorCount: 200, FaultyCount: 40, SampleSize: 60, Alpha: 40}
	greedyTotal, searchedTotal := 0, 0
	for seed := range uint64(20) {
		g := drawGraph(p, rand.New(rand.NewPCG(seed, 0)))
		targets := g.selectTargets(30)
		cover := g.findCover(targets, false, 200)
		for validator, hasPassed := range g.runRounds(cover, 1) {
			if targets[validator] && !hasPassed {
				t.Fatalf("seed %d: target %d does not pass", seed, validator)
			}
		}
		greedyTotal, searchedTotal = greedyTotal+g.findCover(targets, false, 0).countAll(), searchedTotal+cover.countAll()
	}
	if searchedTotal >= greedyTotal {
		t.Errorf("the local search needs %d validators in total, and the greedy cover %d", searchedTotal, greedyTotal)
	}
}
