package finality

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// drawReservePayment returns a lock, a capture or a release of wallet 0, which stands for a reserve. Few numbers and times make many repeats.
func (f *fixture) drawReservePayment(random *rand.Rand, sequence uint64) *lane.Payment {
	fields := payment.Payment{
		Kind: payment.KindLock + payment.Kind(random.IntN(3)), Payer: f.getAddress(0), Payee: f.getAddress(1), Sequence: sequence, Amount: 1 + random.Uint64N(1000),
		Nonce: uint16(random.IntN(3) * 16), ExpiresAt: 50 + random.Uint64N(2), LastEpoch: 100,
	}
	binary.BigEndian.PutUint64(fields.Reference[:], 50+random.Uint64N(2))
	return new(lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: fields}))
}

// R5 against R10: with one entry for each coin, the payments that are final in an epoch are those that its checkpoint applies.
func TestFinalPaymentsOfAReserveAreThoseOfTheSnapshot(t *testing.T) {
	forbiddenCount := 0
	for seed := range uint64(200) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var closing []*lane.Payment
		for epoch := uint64(2); epoch < 8; epoch++ {
			account, _ := f.GetAccount(new(f.getAddress(0)))
			var open []*lane.Payment
			for offset := range uint64(4) {
				open = append(open, f.drawReservePayment(random, account.NextSequence+offset))
			}
			for _, position := range random.Perm(len(open)) {
				f.AddDecided(epoch, open[position])
			}
			registers := map[payment.Address]uint64{}
			for _, entry := range open {
				register, _ := f.GetAccount(new(entry.GetRegister()))
				registers[entry.GetRegister()] = register.NextSequence
			}
			expected := slices.DeleteFunc(slices.Clone(closing), func(entry *lane.Payment) bool { return f.final[entry.ID] != epoch-1 })
			require.ElementsMatch(t, expected, f.applyCheckpoint(0, closing...).Applied, "seed %d", seed)
			snapshot := f.state.Clone()
			snapshot.Commit(snapshot.Prepare(f.state.GetHeader().NewInput(open)))
			for address, value := range registers {
				require.Equal(t, snapshot.GetRegister(&address), value, "seed %d", seed)
			}
			forbiddenCount, closing = forbiddenCount+len(closing)-len(expected), open
		}
	}
	require.Greater(t, forbiddenCount, 100)
}

func TestUsedVoucherGetsNoVoteAndHoldsNoAccount(t *testing.T) {
	f := newFixture(t)
	createCapture := func(sequence uint64, number uint16) lane.Payment {
		return lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: payment.Payment{
			Kind: payment.KindCapture, Payer: f.getAddress(0), Payee: f.getAddress(1), Sequence: sequence, Amount: 1, Nonce: number, ExpiresAt: 50, LastEpoch: 100 + sequence,
		}})
	}
	f.AddDecided(2, new(createCapture(0, 7)))
	repeat, next := createCapture(1, 7), createCapture(1, 8)
	opposed, _ := NewReplayGuard(f.Tracker).AddBatch(&lane.Batch{Sealed: &lane.Sealed{SignedHeader: lane.SignedHeader{Header: lane.Header{Epoch: 2}}}, Payments: []lane.Payment{repeat, next}}, nil)
	require.Equal(t, []int{0}, opposed)
	require.Empty(t, f.FindUncertainAccounts(slices.Values([]*lane.Payment{&repeat})))
	require.Contains(t, f.FindUncertainAccounts(slices.Values([]*lane.Payment{&next})), next.GetRegister())
}
