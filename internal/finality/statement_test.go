package finality_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

func TestStatementCoversOnlyWhatIsFinalInTheBatchEpoch(t *testing.T) {
	f := validatortest.New(t)
	final, rival := f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(2))
	undecided, behindGap := f.CreatePayment(2), f.CreatePayment(3, validatortest.SetSequence(1))
	f.DecidePayment(0, final)
	f.AddEntry(1, rival, snow.Preferred)
	f.AddEntry(2, undecided, snow.Confidence(f.Members.Parameters.Beta-1))
	f.DecidePayment(3, behindGap)
	require.True(t, f.Tracker.IsFinalIn(validatortest.OpenEpoch, final))
	require.False(t, f.Tracker.IsFinalIn(validatortest.OpenEpoch, rival))
	require.False(t, f.Tracker.IsFinalIn(validatortest.OpenEpoch, undecided))
	require.False(t, f.Tracker.IsFinalIn(validatortest.OpenEpoch, behindGap))
	f.ApplyCheckpoint()
	require.True(t, f.Tracker.IsFinalIn(validatortest.OpenEpoch, final))
	require.False(t, f.Tracker.IsFinalIn(validatortest.OpenEpoch+1, final), "a second entry in a later epoch")
}
