package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A validator that judged a batch of epoch e differently after checkpoint e-1 could get an honest batcher banned.
func TestSecretVoidsEndInTheSameEpochForBothSnapshots(t *testing.T) {
	members := &membership.Configuration{LaneCount: 1, MaxEpochBatches: 1}
	for _, header := range []ledger.Header{{Number: 4}, {Number: 5, UpgradeNumber: 5}, {Number: 6, UpgradeNumber: 5}} {
		for offset := range 2 {
			epoch := header.Number + 1 + uint64(offset)
			require.Equal(t, epoch <= 6, GetLaneRules(members, &header, payment.CaptureGrace{}, offset).AllowsSecretVoids, "epoch %d", epoch)
		}
	}
}

func TestBatchesOfAnEpochCannotExceedTheFreeSettledRecords(t *testing.T) {
	members := &membership.Configuration{LaneCount: 8, MaxEpochBatches: 100}
	header := &ledger.Header{Number: 9, UpgradeNumber: 5, PreviousSettledCount: ledger.MaxSettledCount - 2399, SettledCount: ledger.MaxSettledCount + 800}
	require.Equal(t, 2, GetLaneRules(members, header, payment.CaptureGrace{}, 0).MaxBatchRecords)
	require.Zero(t, GetLaneRules(members, header, payment.CaptureGrace{}, 1).MaxBatchRecords)
}

// KB491
func TestFullSettledSetAdmitsOnePaymentInEachBatchFromWireVersion10On(t *testing.T) {
	header := &ledger.Header{Number: 9, UpgradeNumber: 5, SettledCount: ledger.MaxSettledCount + 800}
	for _, test := range []struct{ version, maxEpochBatches, expected int }{{wire.Version9, 400, 0}, {wire.Version10, 400, 5}, {wire.Version10, 2000, 1}, {wire.Version10, 4000, 0}} {
		members := &membership.Configuration{ProtocolVersion: test.version, LaneCount: 8, MaxEpochBatches: test.maxEpochBatches}
		require.Equal(t, test.expected, GetLaneRules(members, header, payment.CaptureGrace{}, 1).MaxBatchRecords, "%+v", test)
	}
}
