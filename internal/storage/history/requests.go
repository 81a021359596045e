package history

import (
	"encoding/binary"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// The rows of a checkpoint with a ranged payment have these further fields before their checksum. They are zero for a payment of version 1.
const (
	requestOffset  = len(payment.ID{}) + coinDigestSize
	sequenceOffset = requestOffset + len(payment.RequestID{})
	stateOffset    = sequenceOffset + 8
	rangedRowSize  = stateOffset + 1 + checksumSize
)

// getRequestField returns id with one bit set, so that only the key of a payment of version 1 is zero.
func getRequestField(id payment.RequestID) []byte {
	id[0] |= 1
	return id[:]
}

func fillRequestFields(row []byte, ranged *lane.Payment) {
	copy(row[requestOffset:], getRequestField(ranged.RequestID))
	binary.LittleEndian.PutUint64(row[sequenceOffset:], ranged.Sequence)
	row[stateOffset] = byte(ledger.NewSettlement(ranged, 0).State)
}

// getLeafSequence returns the result of GetLeafSequence for the payment of row.
func getLeafSequence(row []byte) *uint64 {
	if len(row) <= stateOffset || ledger.RequestState(row[stateOffset]) == ledger.RequestUnsettled {
		return nil
	}
	return new(binary.LittleEndian.Uint64(row[sequenceOffset:]))
}

// FindLeafSequence returns the sequence number that an applied ranged payment has spent, or nil for any other ID.
func (h *History) FindLeafSequence(id payment.ID) *uint64 {
	row, _, _ := h.findRow(keyKindID, id[:])
	return getLeafSequence(row)
}

// FindSettlement returns the applied payment or void of a request. If there is none, isKnown reports
// whether the lookup has covered every checkpoint up to lastNumber that can have applied one.
func (h *History) FindSettlement(key payment.RequestKey, lastNumber uint64) (settlement ledger.Settlement, isKnown bool) {
	row, found, searched := h.findRow(keyKindRequest, getRequestField(key.ID))
	if row == nil {
		return settlement, searched.first <= ledger.GetFirstPayableEpoch(key) && lastNumber < searched.next
	}
	return ledger.Settlement{State: ledger.RequestState(row[stateOffset]), ID: payment.ID(row), Sequence: *getLeafSequence(row), Epoch: found.number}, true
}
