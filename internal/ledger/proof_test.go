package ledger

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func assertProofs(t *testing.T, state, expected *State, keyCount int) {
	t.Helper()
	for number := range keyCount {
		key := deriveKey(number)
		header, proof := state.ProveAccount(&key, expected.GetHeader().Number)
		assert.Same(t, expected.GetHeader(), header)
		if index, exists := expected.FindIndex(&key); !exists {
			assert.Nil(t, proof)
		} else if account, _, err := VerifyAccountProof(header, &key, proof); assert.NoError(t, err) {
			assert.Equal(t, expected.GetAccount(index), account)
		}
	}
}

func TestCertifiedSnapshotIsProvableDuringTheNextCheckpoint(t *testing.T) {
	const keyCount = 400
	state, random := newBenchmarkFixture(150).state, rand.New(rand.NewPCG(5, 5))
	certified := state.Clone()
	for _, paymentCount := range []int{3, 40, 0, 100, 1, 100, 100} {
		committed := state.Clone()
		var reader sync.WaitGroup
		reader.Go(func() { assertProofs(t, state, certified, keyCount) })
		transition := state.Prepare(Input{Eligible: drawPayments(random, state, paymentCount, keyCount)})
		assertProofs(t, state, certified, keyCount)
		state.Commit(transition)
		reader.Wait()
		certified = committed
		assertProofs(t, state, certified, keyCount)
	}
	for _, number := range []uint64{state.GetHeader().Number - UndoCount - 1, state.GetHeader().Number + 1} {
		header, _ := state.ProveAccount(new(deriveKey(1)), number)
		require.Nil(t, header, "header of snapshot %d", number)
	}
}

// BenchmarkProveAccount proves uniformly random accounts behind two checkpoints of 30,000 payments.
func BenchmarkProveAccount(b *testing.B) {
	for _, accountCount := range []int{1e6, 40e6} {
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			state, random := newBenchmarkFixture(accountCount).state, rand.New(rand.NewPCG(1, 1))
			for range UndoCount {
				applyPayments(state, drawPayments(random, state, 30000, accountCount)...)
			}
			for index := 0; index < accountCount; index += keysPerChunk {
				state.opening.getKeyPath(index)
			}
			for b.Loop() {
				state.ProveAccount(new(deriveKey(random.IntN(accountCount))), 0)
			}
		})
	}
}
