package epochs

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

func buildHeader(number uint64, openBatchers ...protocol.ValidatorIndex) *ledger.Header {
	return &ledger.Header{Number: number, Schedule: ledger.Schedule{Batchers: [2][]protocol.ValidatorIndex{{0, 1}, openBatchers}}}
}

func buildBatch(epoch uint64, laneIndex int, ids ...byte) *lane.Batch {
	batch := &lane.Batch{Sealed: &lane.Sealed{}}
	batch.Epoch, batch.Lane = epoch, laneIndex
	for _, id := range ids {
		batch.Payments = append(batch.Payments, lane.Payment{ID: payment.ID{id}})
	}
	return batch
}

func TestSummaryShowsDuplicatesVetoesViewsBatchersAndStalledCheckpoint(t *testing.T) {
	start := time.Unix(1000, 0)
	var merged []Epoch
	for validator, lag := range []time.Duration{0, 100 * time.Millisecond, 700 * time.Millisecond} {
		recorder := NewRecorder(buildHeader(0, 0, 1))
		applyCheckpoint := func(offset time.Duration, header *ledger.Header, paymentCount int) {
			recorder.RecordOutput(start.Add(offset+lag), &replica.Output{Applied: []*ledger.Transition{{Header: header, Applied: make([]*lane.Payment, paymentCount)}}})
		}
		applyCheckpoint(-3*time.Second, buildHeader(1, 0, 1), 0)
		applyCheckpoint(-time.Second, buildHeader(2, 0, 9), 0)
		recorder.RecordOutput(start, &replica.Output{Batches: []*lane.Batch{buildBatch(3, 0, 1, 2, 3), buildBatch(3, 1, 3)}[:2-validator/2]})
		recorder.RecordStatus(&replica.Status{Checkpoint: 2, View: uint32(validator)})
		if validator > 0 {
			recorder.RecordOutput(start, &replica.Output{Veto: errors.New("veto")})
		}
		applyCheckpoint(2*time.Second, buildHeader(3, 0, 9), 3)
		recorder.RecordOutput(start, &replica.Output{Batches: []*lane.Batch{buildBatch(4, 1, 2, 4)}})
		recorder.RecordStatus(&replica.Status{Checkpoint: 3, View: 4})
		merged = Merge(merged, DropBefore(recorder.ListEpochs(), start))
	}
	require.Equal(t, uint64(2), merged[0].Number)
	summary := Summarize(merged, start, 10*time.Second, func(index protocol.ValidatorIndex) string {
		return map[protocol.ValidatorIndex]string{9: "flood"}[index]
	})
	require.Equal(t, "checkpoints 2, at intervals of p50 3000 ms, max 7900 ms; 90% of the validators applied each within 100 ms; 5 failed views, 2 vetoes\n"+
		"entries     6 in their epochs: 33.3% duplicates, 50.0% applied, 83% in the busiest lane\n"+
		"batchers    [0 1] at first, 1 replacements; faulty: 9 (flood)\n", summary.FormatText())
	require.Equal(t, history.Infinite, summary.Checkpoints[1].ApplyOffset)
}
