package checkpoint

import (
	"testing"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
)

func requireReportsFit(t *testing.T, g *membership.Configuration) {
	t.Helper()
	budget := ComputeBudget(g)
	sectionBytes := sectionOverheadBytes + budget.LevelBytes + budget.UnsharedBatchCount*maxHeaderSize
	if size := len(g.Validators) * (reportOverheadBytes + g.LaneCount*sectionBytes); size > reportsBytes {
		t.Fatalf("the reports of %d validators with %d lanes can have %d bytes, expected at most %d", len(g.Validators), g.LaneCount, size, reportsBytes)
	}
}

// KB18
func TestReportsFitAtEverySizeOfNewGenesis(t *testing.T) {
	g := *newFixture(t, 3000, 0).members
	requireReportsFit(t, &g)
	validators := make([]membership.Validator, params.MaxValidatorCount)
	for count := 1; count <= len(validators); count++ {
		g.Validators, g.LaneCount = validators[:count], genesis.GetDefaultLaneCount(count)
		requireReportsFit(t, &g)
	}
}

func TestReportsFitInLargeGenesisWithEightLanes(t *testing.T) {
	g := *newFixture(t, 3000, 8).members
	validators := make([]membership.Validator, params.MaxValidatorCount)
	for count := g.LaneCount; count <= len(validators); count++ {
		g.Validators = validators[:count]
		requireReportsFit(t, &g)
	}
}
