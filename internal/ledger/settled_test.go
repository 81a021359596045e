package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/payment"
)

// convertToRanged returns a ranged payment with the coin and the account indexes of exact, for a request of its own.
func convertToRanged(exact *lane.Payment, lastEpoch uint64, replaced ...payment.RequestKey) *lane.Payment {
	signed := exact.Signed
	signed.Kind, signed.LastEpoch, signed.Replaced = payment.KindTransfer, lastEpoch, payment.NewReplacedRequests(replaced...)
	binary.BigEndian.PutUint64(signed.Reference[:], signed.Sequence)
	ranged := lane.NewPayment(payment.NetworkID{}, &signed)
	ranged.PayerIndex, ranged.PayeeIndex = exact.PayerIndex, exact.PayeeIndex
	return &ranged
}

func assignCoin(ranged *lane.Payment, sequence uint64) *lane.Payment {
	entry := *ranged
	entry.Sequence = sequence
	return &entry
}

func TestRequestIsSettledOnceUntilItsLastEpoch(t *testing.T) {
	const lastEpoch = 1 + payment.MaxLifetimeEpochs
	state := newFixture([]uint64{100, 0}, 1).state
	abandoned := convertToRanged(newPayment(0, 0, 1, 7), lastEpoch)
	paid := convertToRanged(newPayment(0, 0, 1, 5), lastEpoch, abandoned.GetRequestKey())
	for _, second := range []*lane.Payment{paid, abandoned, convertToRanged(newPayment(0, 1, 1, 5), lastEpoch+1)} {
		require.Equal(t, []*lane.Payment{paid}, state.ListApplicable([]*lane.Payment{paid, assignCoin(second, 1), newPayment(0, 2, 1, 1)}))
	}
	header := applyPayments(state, paid).Header
	require.EqualValues(t, merkle.Build([][32]byte{paid.HashLeaf(paid.ID)}).GetRoot(), header.PaymentsRoot)
	for ; header.RetainsRequest(paid); header = state.GetHeader() {
		require.EqualValues(t, 2, header.SettledCount)
		require.Equal(t, RequestPaid, state.GetRequestState(0, paid.GetRequestKey()))
		require.Equal(t, RequestCancelled, state.GetRequestState(0, abandoned.GetRequestKey()))
		require.Equal(t, RequestUnsettled, state.GetRequestState(1, paid.GetRequestKey()))
		require.Empty(t, applyPayments(state, assignCoin([]*lane.Payment{paid, abandoned}[header.Number%2], 1)).Applied)
	}
	require.EqualValues(t, lastEpoch+SettledRetentionEpochs+1, header.Number)
	require.Zero(t, header.SettledCount)
	require.Zero(t, header.SettledRoot)
	require.Empty(t, applyPayments(state, assignCoin(paid, 1)).Applied)
}

func TestPayerCannotReplaceTheRequestOfAnother(t *testing.T) {
	state := newFixture([]uint64{100, 100}, 1).state
	other := convertToRanged(newPayment(1, 0, 0, 5), 9)
	require.Len(t, applyPayments(state, convertToRanged(newPayment(0, 0, 1, 5), 9, other.GetRequestKey())).Applied, 1)
	require.Len(t, applyPayments(state, other).Applied, 1)
}

func TestHeaderUpgradeIsPermanentAndKeepsTheTimeFloor(t *testing.T) {
	state := newFixture([]uint64{100}, 1).state
	require.EqualValues(t, 1, applyPayments(state).Header.Encode()[0])
	state.Commit(state.Prepare(Input{TimeMillis: 2000, TimeFloorMillis: 2000, UpgradesHeader: true}))
	header := applyPayments(state).Header
	require.EqualValues(t, 2, header.Encode()[0])
	require.Equal(t, [3]uint64{2, 3000, 3000}, [3]uint64{header.UpgradeNumber, header.GetTimeFloorMillis(0), header.GetTimeFloorMillis(1)})
}

// The first bucket crosses a chunk boundary before the image and another after it.
func TestRestoredSettledSetContinuesLikeTheOriginal(t *testing.T) {
	const paymentCount = recordsPerChunk * 2 / 3
	f := newFixture([]uint64{1 << 20, 0}, 1)
	var inputs [4][]*lane.Payment
	for sequence := range uint64(len(inputs) * paymentCount) {
		inputs[sequence/paymentCount] = append(inputs[sequence/paymentCount], convertToRanged(newPayment(0, sequence, 1, 1), 9+sequence%10/9))
	}
	applyPayments(f.state, inputs[0]...)
	applyPayments(f.state, inputs[1]...)
	image, clone := f.state.BeginImage(), f.state.Clone()
	defer image.Release()

	var transition *Transition
	var preparer sync.WaitGroup
	preparer.Go(func() { transition = f.state.Prepare(Input{TimeMillis: 7000, Eligible: inputs[2]}) })
	chunks := encodeChunks(image)
	for range 2 { // The first pass runs during Prepare, and the second after it.
		for index, later := range inputs[2] {
			if f.state.GetRequestState(0, later.GetRequestKey()) != RequestUnsettled || f.state.GetRequestState(0, inputs[1][index].GetRequestKey()) != RequestPaid {
				t.Fatalf("Prepare has changed the committed state of request %d", index)
			}
		}
		preparer.Wait()
	}
	f.state.Commit(transition)
	expected := applyPayments(f.state, inputs[3]...).Header
	for _, state := range []*State{f.restoreState(t, image.GetManifest(), chunks), clone} {
		applyPayments(state, inputs[2]...)
		require.Equal(t, expected, applyPayments(state, inputs[3]...).Header)
		require.False(t, slices.ContainsFunc(slices.Concat(inputs[:]...), func(paid *lane.Payment) bool { return state.GetRequestState(0, paid.GetRequestKey()) != RequestPaid }))
	}

	restorer, err := NewRestorer(f.genesis, f.opening, image.GetManifest())
	require.NoError(t, err)
	require.Len(t, chunks, 1+3)
	chunks[2][settledRecordSize-1] = byte(RequestCancelled)
	require.ErrorContains(t, restorer.AddChunk(2, chunks[2]), "does not match")
	edited := bytes.Clone(image.GetManifest())
	edited[len(edited)-1] ^= 1
	for _, manifest := range [][]byte{edited, edited[:len(edited)-chunkTableRowSize]} {
		_, err = NewRestorer(f.genesis, f.opening, manifest)
		require.ErrorContains(t, err, "settled root")
	}
}

// BenchmarkSettledSet adds 30,000 records, which is 2 s at peak load, to the set after the given number of such checkpoints.
func BenchmarkSettledSet(b *testing.B) {
	const paymentCount = 30000
	for _, checkpointCount := range []int{10, 300} {
		b.Run(fmt.Sprintf("checkpoints=%d", checkpointCount), func(b *testing.B) {
			set, random := &settledSet{}, rand.New(rand.NewPCG(1, 1))
			var recordCount uint32
			addCheckpoint := func() {
				next := set.beginSuccessor()
				for payer := range uint32(paymentCount) {
					key := payment.RequestKey{LastEpoch: set.number + payment.MaxLifetimeEpochs - random.Uint64N(8)}
					binary.LittleEndian.PutUint64(key.ID[:], random.Uint64())
					if set.findState(payer, key) == RequestUnsettled {
						next.settleRequest(payer, key, RequestPaid)
					}
				}
				_, recordCount = next.hashNewRecords()
				set = next
			}
			for range checkpointCount {
				addCheckpoint()
			}
			for b.Loop() {
				addCheckpoint()
			}
			byteCount := 0
			for bucket := range set.iterateBuckets() {
				byteCount += len(bucket.records)*settledRecordSize + 4*len(bucket.slots)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
			b.ReportMetric(float64(recordCount), "records")
			b.ReportMetric(float64(byteCount)/1e6, "MB")
		})
	}
}
