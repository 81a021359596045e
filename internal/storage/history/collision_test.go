package history

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestEveryPaymentWithASharedKeyIsFound(t *testing.T) {
	const paymentCount, checkpointCount = 300, 4 // two generations
	files := vfs.NewMem()
	written := openHistory(t, files, "/history", smallIndexBytes)
	payments := drawPayments(rand.New(rand.NewPCG(1, 1)), paymentCount*checkpointCount)
	for index, colliding := range payments {
		colliding.ID = payment.ID{}
		binary.BigEndian.PutUint32(colliding.ID[28:], uint32(index))
	}
	for number := range checkpointCount {
		require.NoError(t, written.Append(uint64(number+1), Summary{}, payments[number*paymentCount:][:paymentCount]))
	}
	for _, history := range []*History{written, openHistory(t, files, "/history", smallIndexBytes)} {
		for index, colliding := range payments {
			epoch, row, _, isKnown := history.GetPaymentPath(colliding.ID)
			require.True(t, isKnown, "payment %d", index)
			require.Equal(t, index, int(epoch-1)*paymentCount+row)
			require.Less(t, len(history.index.findCandidates(keyKindID, colliding.ID[:])), 20, "disk reads of one lookup")
		}
	}
}

// Coins with a shared key take 2^32 hashes each, so this test gives the index their rows.
func TestEveryCoinWithASharedKeyIsACandidate(t *testing.T) {
	const paymentCount = 1000
	buildRow := func(row int) []byte {
		return binary.BigEndian.AppendUint32(make([]byte, rowSize-checksumSize-4), uint32(row))
	}
	index := newKeyIndex(smallIndexBytes)
	index.insertKeys(1, layout{paymentCount: paymentCount}, make([]byte, paymentCount*keysSize), buildRow)
	for row := range paymentCount {
		require.Contains(t, index.findCandidates(keyKindCoin, getRowField(buildRow(row), keyKindCoin)), location{number: 1, row: row, sizes: layout{paymentCount: paymentCount}})
	}
}
