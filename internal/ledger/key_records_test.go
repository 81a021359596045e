package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// newRecordPayment returns a payment that assigns the key with the number key to account 0.
func newRecordPayment(payer int, sequence uint64, recordType payment.KeyRecordType, key int) *lane.Payment {
	fields := payment.Payment{Payer: deriveKey(payer), Sequence: sequence, Payee: payment.ComputeKeyRecord(recordType, deriveKey(0), 0, deriveKey(key)), Amount: 10 + sequence}
	return new(lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: fields}))
}

func applyUpgraded(state *State, eligible ...*lane.Payment) (accountCount uint32) {
	transition := state.Prepare(Input{UpgradesHeader: true, Eligible: eligible})
	state.Commit(transition)
	return transition.Header.AccountCount
}

// listSigners returns the key numbers below 30 that sign for account 0.
func listSigners(state *State, accountCount uint32) (signers []int) {
	for key := range 30 {
		if state.IsSigner(new(deriveKey(0)), lane.NoIndex, new(deriveKey(key)), accountCount) {
			signers = append(signers, key)
		}
	}
	return signers
}

func TestOnlyTheFirstRecoveryAccountReplacesKeys(t *testing.T) {
	f := newFixture([]uint64{1000, 1000, 1000, 1000, 1000, 1000}, 10)
	applyUpgraded(f.state)
	initial := applyUpgraded(f.state)
	canCreate := func(payer int, recordType payment.KeyRecordType, key int) bool {
		return f.state.CanCreateKeyRecord(newRecordPayment(payer, 0, recordType, key), f.state.GetHeader().AccountCount)
	}
	require.True(t, canCreate(0, payment.RecordFirstRecovery, 1))
	require.False(t, canCreate(0, payment.RecordFirstRecovery, 0), "the account as its own recovery account")
	require.False(t, canCreate(1, payment.RecordFirstRecovery, 1))
	require.False(t, canCreate(0, payment.RecordSigner, 10))
	ofReserve := newRecordPayment(0, 0, payment.RecordFirstRecovery, 1)
	ofReserve.Kind = payment.KindCapture
	require.False(t, f.state.CanCreateKeyRecord(ofReserve, initial))

	// A thief follows the owner in the same checkpoint, and in the next one.
	applyUpgraded(f.state, newRecordPayment(0, 0, payment.RecordFirstRecovery, 1), newRecordPayment(0, 1, payment.RecordFirstRecovery, 2),
		newRecordPayment(0, 2, payment.RecordFirstRecovery, 3), newRecordPayment(0, 3, payment.RecordFirstRecovery, 4))
	applyUpgraded(f.state, newRecordPayment(0, 4, payment.RecordFirstRecovery, 5))
	for payer := range 6 {
		require.Equal(t, payer == 1, canCreate(payer, payment.RecordSigner, 10), "payer %d", payer)
		require.Equal(t, payer == 1, canCreate(payer, payment.RecordNextRecovery, 2), "payer %d", payer)
	}
	require.False(t, canCreate(0, payment.RecordFirstRecovery, 20))
	require.False(t, f.state.CanCreateKeyRecord(newRecordPayment(1, 0, payment.RecordSigner, 10), initial), "an earlier snapshot")

	first := applyUpgraded(f.state, newRecordPayment(1, 0, payment.RecordSigner, 10))
	require.False(t, canCreate(1, payment.RecordSigner, 10), "a record that exists")
	var replacements []*lane.Payment
	for offset := range 8 {
		replacements = append(replacements, newRecordPayment(1, uint64(1+offset), payment.RecordSigner, 11+offset))
	}
	last := applyUpgraded(f.state, append(replacements, newRecordPayment(1, 9, payment.RecordNextRecovery, 2), newPayment(2, 0, 99, 50))...)
	require.False(t, canCreate(1, payment.RecordSigner, 20))
	require.True(t, canCreate(2, payment.RecordSigner, 20))
	for _, replacement := range replacements {
		index, _ := f.state.FindIndex(&replacement.Payee)
		require.Equal(t, replacement.Amount, f.state.GetAccount(index).Balance)
	}

	image := f.state.BeginImage()
	for _, state := range []*State{f.state, f.state.Clone(), f.restoreState(t, image.GetManifest(), encodeChunks(image))} {
		require.Equal(t, [][]int{{0}, {10}, {18}}, [][]int{listSigners(state, initial), listSigners(state, first), listSigners(state, last)})
		require.True(t, state.WasSigner(new(deriveKey(0)), new(deriveKey(10))))
		require.False(t, state.WasSigner(new(deriveKey(0)), new(deriveKey(20))))
	}
}

func TestKeyRecordsOfUncheckedBatchesHaveNoEffect(t *testing.T) {
	f := newFixture([]uint64{1000, 1000}, 10)
	applyPayments(f.state, newRecordPayment(1, 0, payment.RecordSigner, 10))
	applyUpgraded(f.state, newRecordPayment(1, 1, payment.RecordSigner, 11))
	applyUpgraded(f.state, newRecordPayment(1, 2, payment.RecordSigner, 12))
	accountCount := applyUpgraded(f.state)
	image := f.state.BeginImage()
	for _, state := range []*State{f.state, f.restoreState(t, image.GetManifest(), encodeChunks(image))} {
		require.Equal(t, []int{0}, listSigners(state, accountCount))
	}
}

// KB1301
func TestFirstRecoveryRecordsWithoutEffectAreMarkedFromWireVersion10On(t *testing.T) {
	for version, mark := range map[int]uint64{wire.Version9: 0, wire.Version10: payment.IgnoredRecordSequence} {
		f := newFixture([]uint64{1000, 1000, 1000, 1000}, 10)
		f.state.GetGovernance().Current.ProtocolVersion = version
		applyUpgraded(f.state)
		applyUpgraded(f.state)
		records := []*lane.Payment{
			newRecordPayment(0, 0, payment.RecordFirstRecovery, 2), newRecordPayment(0, 1, payment.RecordFirstRecovery, 1), newRecordPayment(0, 2, payment.RecordFirstRecovery, 3),
			newRecordPayment(2, 0, payment.RecordSigner, 10), newRecordPayment(2, 1, payment.RecordSigner, 11),
		}
		applyUpgraded(f.state, records[:2]...)
		applyUpgraded(f.state, records[2:]...)
		for position, expected := range []uint64{0, mark, mark, 0, 0} {
			index, exists := f.state.FindIndex(&records[position].Payee)
			require.True(t, exists)
			require.Equal(t, expected, f.state.GetAccount(index).NextSequence, "record %d in wire version %d", position, version)
		}
	}
}
