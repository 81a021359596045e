package history

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/payment"
)

const testLastEpoch = 3

// drawMixedPayments returns payments of version 1, ranged voids and ranged payments in turn.
func drawMixedPayments(seed uint64, count int) []*lane.Payment {
	random := rand.New(rand.NewPCG(seed, 1))
	payments := drawPayments(random, count)
	for index, drawn := range payments {
		if index%3 > 0 {
			drawn.Kind, drawn.LastEpoch, drawn.Amount = payment.KindTransfer, testLastEpoch, uint64(index%3-1)
			binary.BigEndian.PutUint64(drawn.RequestID[:], random.Uint64()>>(32*(index%2))) // Every other key has only zeros.
		}
	}
	return payments
}

func TestHistoryHasTheSettlementsAndLeavesOfRangedPayments(t *testing.T) {
	files, applied := vfs.NewMem(), drawMixedPayments(1, 30)
	written := openHistory(t, files, "/history", smallIndexBytes)
	for index, payments := range [][]*lane.Payment{nil, applied, drawMixedPayments(2, 1)} {
		require.NoError(t, written.Append(uint64(index+1), Summary{}, payments))
	}
	var leaves [][32]byte
	for _, spend := range applied {
		leaves = append(leaves, spend.HashLeaf(spend.ID))
	}
	for _, history := range []*History{written, openHistory(t, files, "/history", smallIndexBytes)} {
		for index, spend := range applied {
			_, _, path, _ := history.GetPaymentPath(spend.ID)
			require.Equal(t, merkle.Build(leaves).GetPath(index), path)
			require.Equal(t, spend.GetLeafSequence(), history.FindLeafSequence(spend.ID))
			if spend.IsRanged() {
				settlement, isKnown := history.FindSettlement(spend.GetRequestKey(), spend.LastEpoch)
				require.True(t, isKnown)
				require.Equal(t, ledger.NewSettlement(spend, 2), settlement)
			}
		}
		for lastNumber, expected := range map[uint64]bool{testLastEpoch: true, testLastEpoch + 1: false} {
			settlement, isKnown := history.FindSettlement(payment.RequestKey{ID: payment.RequestID{7}, LastEpoch: 9}, lastNumber)
			require.Zero(t, settlement)
			require.Equal(t, expected, isKnown, "lastNumber %d", lastNumber)
		}
	}
}

// R6: a history that lacks the checkpoint of a payment must not show its request as unpaid.
func TestIncompleteHistoryShowsNoRequestAsUnpaid(t *testing.T) {
	paid := drawMixedPayments(1, 3)[2]
	checkRequest := func(history *History, cause any) {
		settlement, isKnown := history.FindSettlement(paid.GetRequestKey(), paid.LastEpoch)
		require.True(t, !isKnown || settlement == ledger.NewSettlement(paid, 2), "%v: %+v", cause, settlement)
	}
	entry, _ := encodeEntry(nil, 2, Summary{}, []*lane.Payment{paid})
	for damagedOffset := range entry {
		files := vfs.NewMem()
		history := openHistory(t, files, "/history", smallIndexBytes)
		entry[damagedOffset] ^= 0x80
		require.NoError(t, history.Append(1, Summary{}, nil))
		require.NoError(t, history.log.Append(2, entry))
		require.NoError(t, history.Append(3, Summary{}, nil))
		entry[damagedOffset] ^= 0x80
		checkRequest(history, "a gap in the index")
		checkRequest(openHistory(t, files, "/history", smallIndexBytes), damagedOffset)
	}

	files := vfs.NewMem()
	synced := openHistory(t, files, "/synced", smallIndexBytes)
	require.NoError(t, errors.Join(synced.Append(1, Summary{}, nil), synced.AppendSummary(2, Summary{}), synced.Append(3, Summary{}, nil)))
	checkRequest(openHistory(t, files, "/synced", smallIndexBytes), "a restart after a state sync")

	history := openHistory(t, files, "/history", smallIndexBytes)
	for index, payments := range [][]*lane.Payment{nil, {paid}, drawMixedPayments(2, 2*history.index.generationPayments)} {
		require.NoError(t, history.Append(uint64(index+1), Summary{}, payments))
	}
	checkRequest(history, "a discarded generation")
	checkRequest(openHistory(t, files, "/history", smallIndexBytes), "a full index")
}
