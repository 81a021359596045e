package history

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/storage/checkpointlog"
	"voltra.dev/voltra/payment"
)

const smallIndexBytes = 2 * minSlotCount * slotBytes

func openHistory(t testing.TB, files vfs.FS, directory string, indexBytes int) *History {
	history, err := Open(checkpointlog.Options{FS: files, Directory: directory, SegmentBytes: 32 << 20}, indexBytes, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := history.Close(); err != nil {
			t.Error(err)
		}
	})
	return history
}

func drawPayments(random *rand.Rand, count int) []*lane.Payment {
	payments := make([]*lane.Payment, count)
	for index := range payments {
		payments[index] = &lane.Payment{}
		payments[index].Sequence = random.Uint64()
		binary.LittleEndian.PutUint64(payments[index].ID[:], random.Uint64())
	}
	return payments
}

// expandKeys returns a row whose fields start with the first keys.
func expandKeys(keys []byte) []byte {
	row := make([]byte, rangedRowSize)
	for kind, offset := range rowFieldOffsets {
		copy(row[offset:], keys[kind*keySize:][:keySize])
	}
	return row
}

const keysSize = keySize * int(keyKindCount)

func TestIndexFindsRowsAcrossGenerationsAndDropsOldest(t *testing.T) {
	const paymentCount, checkpointCount = 100_000, 20 // 2.5 generations
	index := newKeyIndex(2 * GenerationBytes)
	sizes := layout{paymentCount: paymentCount, isRanged: true}
	keys := make([][]byte, checkpointCount)
	for number := range keys {
		keys[number] = make([]byte, paymentCount*keysSize)
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(keys[number])
		index.insertKeys(uint64(number), sizes, keys[number], func(row int) []byte { return expandKeys(keys[number][row*keysSize:]) })
	}
	for ordinal := 0; ordinal < paymentCount*checkpointCount; ordinal += 37 {
		expected := location{number: uint64(ordinal / paymentCount), row: ordinal % paymentCount, sizes: sizes}
		for kind := range keyKindCount {
			candidates := index.findCandidates(kind, getRowField(expandKeys(keys[expected.number][expected.row*keysSize:]), kind))
			if isFound := slices.Contains(candidates, expected); isFound != (ordinal >= index.generationPayments) {
				t.Fatalf("payment %d is found=%v, and the first generation ended at %d", ordinal, isFound, index.generationPayments)
			}
		}
	}
}

func TestReopenIndexesNewestPayments(t *testing.T) {
	const paymentCount, checkpointCount = 200, 9
	files, directory, random := vfs.NewMem(), "/history", rand.New(rand.NewPCG(1, 1))
	written := openHistory(t, files, directory, smallIndexBytes)
	var ids []payment.ID
	for number := range uint64(checkpointCount) {
		applied := drawPayments(random, paymentCount)
		if err := written.Append(number, Summary{}, applied); err != nil {
			t.Fatal(err)
		}
		ids = append(ids, applied[0].ID)
	}
	reopened := openHistory(t, files, directory, smallIndexBytes)
	for number, id := range ids {
		if _, isKnown := reopened.FindPayment(id); isKnown != (number >= checkpointCount-2*written.index.generationPayments/paymentCount) {
			t.Errorf("a payment of checkpoint %d is known=%v", number, isKnown)
		}
	}
}

func TestKeyCollisionGivesNoWrongAnswer(t *testing.T) {
	history := openHistory(t, vfs.NewMem(), "/history", smallIndexBytes)
	payments := drawPayments(rand.New(rand.NewPCG(1, 1)), 3)
	for index, colliding := range payments {
		colliding.ID = payment.ID{31: byte(index)}
	}
	for number, applied := range payments[:2] {
		if err := history.Append(uint64(number+1), Summary{}, []*lane.Payment{applied}); err != nil {
			t.Fatal(err)
		}
	}
	for index, expected := range []uint64{1, 2, 0} {
		if epoch, isKnown := history.FindPayment(payments[index].ID); epoch != expected || isKnown != (expected > 0) {
			t.Errorf("FindPayment of payment %d returned (%d, %v), expected epoch %d", index, epoch, isKnown, expected)
		}
	}
}

func FuzzOpenEntry(f *testing.F) {
	applied := drawPayments(rand.New(rand.NewPCG(1, 1)), 2)
	entry, _ := encodeEntry(nil, 1, Summary{Header: []byte("header"), Certificate: []byte("certificate")}, applied)
	f.Add(entry)
	f.Fuzz(func(t *testing.T, entry []byte) {
		files := vfs.NewMem()
		if err := openHistory(t, files, "/history", smallIndexBytes).log.Append(1, entry); err != nil {
			t.Skip(err)
		}
		history := openHistory(t, files, "/history", smallIndexBytes)
		history.GetSummary(1)
		history.GetPaymentPath(applied[0].ID)
		if id, _, isKnown := history.FindSpend(applied[1].GetCoin()); isKnown && id != applied[1].ID {
			t.Fatalf("FindSpend returned %s, expected %s", id, applied[1].ID)
		}
	})
}

// BenchmarkHistory measures checkpoints of 30,000 payments, with a full index, on the disk of the temporary directory.
func BenchmarkHistory(b *testing.B) {
	const paymentCount, generationCount = 30_000, 14
	directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	history := openHistory(b, vfs.Default, directory, generationCount*GenerationBytes)
	var applied []*lane.Payment
	var appendDuration time.Duration
	checkpointCount := generationCount * history.index.generationPayments / paymentCount
	for number := range uint64(checkpointCount) {
		applied = drawPayments(random, paymentCount)
		startTime := time.Now()
		if err := history.Append(number, Summary{}, applied); err != nil {
			b.Fatal(err)
		}
		appendDuration += time.Since(startTime)
	}
	b.Run("reopen", func(b *testing.B) {
		for b.Loop() {
			openHistory(b, vfs.Default, directory, generationCount*GenerationBytes)
		}
		b.ReportMetric(float64(appendDuration.Nanoseconds())/float64(checkpointCount*paymentCount), "append-ns/payment")
	})
	b.Run("find known", func(b *testing.B) {
		for b.Loop() {
			history.FindPayment(applied[random.IntN(paymentCount)].ID)
		}
	})
	b.Run("find unknown", func(b *testing.B) {
		for b.Loop() {
			history.FindSpend(payment.Coin{Sequence: random.Uint64()})
		}
	})
	b.Run("build receipt tree", func(b *testing.B) {
		for b.Loop() {
			history.trees = nil
			history.GetPaymentPath(applied[0].ID)
		}
	})
}
