package checkpoint

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

// KB20
func TestLeaderKeepsTheLargestHonestReportAndNoneFarBeyondIt(t *testing.T) {
	for _, validatorCount := range []int{200, 2000} {
		f := newFixture(t, validatorCount, 8)
		g, leader := f.members, startAlone(t, f, 0, nil).coordinator
		chain := f.extendHeaders(nil, 0, 0, g.MaxEpochBatches)
		batch := drawBatchReport(rand.New(rand.NewPCG(1, 3)), g.MaxBatchPayments, 2)
		full := LaneReport{ChainHash: chain[len(chain)-1].Hash, Batches: slices.Repeat([]BatchReport{batch}, len(chain))}
		for signer, section := range map[protocol.ValidatorIndex]LaneReport{1: ComputeBudget(g).FitLane(chain, full.Batches, len(chain)), 2: full} {
			report := SignReport(g, getKeyring(int(signer)), signer, testEpoch, Report{Lanes: slices.Repeat([]LaneReport{section}, g.LaneCount)})
			message := (&ReportMessage{Epoch: testEpoch, Report: report}).Encode()
			leader.handleReport(signer, 0, message)
			require.Equal(t, signer == 1, leader.pool.hasReported[signer], "a report of %d bytes among %d validators", len(message), validatorCount)
		}
	}
}
