package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

func TestConflictFileRoundTrip(t *testing.T) {
	directory, address := t.TempDir(), payment.NewKey(genesis.DeriveTestWalletSeed(1)).GetAddress()
	stored, err := readConflict(directory)
	require.NoError(t, err)
	require.Nil(t, stored)

	conflict := &replica.Conflict{Checkpoint: 7, Certificate: []byte{1}, OwnRoot: "ab", CertifiedRoot: "ab", Payments: []replica.ReversedPayment{
		{ID: payment.ID{1}, Epoch: 7, Payer: address, Sequence: 3, Payee: address, Amount: 1 << 62, RivalID: &payment.ID{2}},
	}}
	require.NoError(t, writeConflict(directory, conflict))
	stored, err = readConflict(directory)
	require.NoError(t, err)
	require.Equal(t, conflict, stored)

	require.NoError(t, os.WriteFile(filepath.Join(directory, conflictFileName), []byte(`{"version": 1, "checkpoint": 7, "own_previous_root": "ab"}`), 0o600))
	stored, err = readConflict(directory)
	require.NoError(t, err)
	require.Equal(t, &replica.Conflict{Checkpoint: 7, OwnRoot: "ab"}, stored)

	for _, content := range []string{"", "{}", `{"version": 3}`} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, conflictFileName), []byte(content), 0o600))
		_, err = readConflict(directory)
		require.ErrorContains(t, err, conflictFileName)
	}
}

func TestDiagnosisNamesCauseOfBlockedCheckpoint(t *testing.T) {
	const quorum = 4
	status := &api.Status{HeardPeerCount: quorum - 1, Diagnosis: api.Diagnosis{Code: "stalled"}}
	require.Equal(t, "stalled", diagnoseCheckpoint(status, &replica.Status{}, quorum).Code)

	current := &replica.Status{BlockReason: "the cause"}
	diagnosis := diagnoseCheckpoint(status, current, quorum)
	require.Equal(t, "checkpoint_blocked", diagnosis.Code)
	require.Contains(t, diagnosis.Message, current.BlockReason)

	status.HeardPeerCount--
	require.Equal(t, "stalled", diagnoseCheckpoint(status, current, quorum).Code)

	current.Conflict = &replica.Conflict{Payments: []replica.ReversedPayment{{ID: payment.ID{1}}}}
	diagnosis = diagnoseCheckpoint(status, current, quorum)
	require.Equal(t, "conflicting_checkpoint", diagnosis.Code)
	require.Contains(t, diagnosis.Message, payment.ID{1}.String())
}
