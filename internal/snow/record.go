package snow

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A claim in a record is one byte, its confidence plus 1, plus plainClaimFlag if it has no exceptions. Otherwise
// uvarint(size*2) and size bytes follow, with uvarint(gap*16 + confidence+1) for each exception.
const plainClaimFlag = 0x10

// LogChanges appends a record for each epoch in which a confidence has changed (R4).
// For each changed batch a record holds the lane, the height and the whole claim.
func (v *Voter) LogChanges(actions *protocol.Actions) {
	for _, epoch := range v.epochs {
		var payload []byte
		for _, batch := range v.unlogged {
			if batch.epoch == epoch {
				payload = wire.AppendUvarint(wire.AppendUvarint(payload, batch.Lane), batch.Height)
				payload = appendLoggedClaim(payload, batch.getClaim())
				batch.isUnlogged = false
			}
		}
		if len(payload) > 0 {
			actions.AppendRecord(epoch.number, wire.RecordConfidence, payload)
		}
	}
	clear(v.unlogged)
	v.unlogged = v.unlogged[:0]
}

// HasUnloggedChange reports whether LogChanges would append a record.
func (v *Voter) HasUnloggedChange() bool { return len(v.unlogged) > 0 }

// HasUnloggedDecision reports whether LogChanges would record a decided entry. Outcomes depend on no other confidence.
func (v *Voter) HasUnloggedDecision() bool {
	return slices.ContainsFunc(v.unlogged, func(batch *batchState) bool {
		return batch.confidence == v.beta || slices.ContainsFunc(batch.entries, func(entry *entryState) bool { return entry.confidence == v.beta })
	})
}

// BatchKey names a batch of this validator's chains.
type BatchKey struct {
	Epoch        uint64
	Lane, Height int
}

// ReadRecord stores the claims of a record of LogChanges in claims, over those of earlier records.
func ReadRecord(record protocol.Record, claims map[BatchKey]Claim) error {
	reader := wire.NewReader(record.Payload)
	for reader.CountRemaining() > 0 {
		key := BatchKey{Epoch: record.Epoch, Lane: reader.ReadInt(lane.MaxLaneCount - 1), Height: reader.ReadInt(lane.MaxHeight)}
		claims[key] = readLoggedClaim(&reader)
	}
	return reader.Finish()
}

func appendLoggedClaim(payload []byte, claim Claim) []byte {
	if len(claim.Exceptions) == 0 {
		return append(payload, plainClaimFlag|byte(claim.Confidence+1))
	}
	list, nextIndex := make([]byte, 0, 64), 0
	for _, exception := range claim.Exceptions {
		list = wire.AppendUvarint(list, (exception.Index-nextIndex)<<4|int(exception.Confidence+1))
		nextIndex = exception.Index + 1
	}
	return append(wire.AppendUvarint(append(payload, byte(claim.Confidence+1)), 2*len(list)), list...)
}

func readLoggedClaim(reader *wire.Reader) Claim {
	tag := reader.ReadUint8()
	claim := Claim{Confidence: Confidence(tag%plainClaimFlag) - 1}
	if claim.Confidence == None || tag >= 2*plainClaimFlag {
		reader.Fail()
	}
	if tag&plainClaimFlag != 0 {
		return claim
	}
	doubledSize := reader.ReadInt(8 * lane.MaxPaymentCount)
	list := wire.NewReader(reader.ReadFixed(doubledSize / 2))
	for nextIndex := 0; list.CountRemaining() > 0 && !list.HasFailed(); {
		value := list.ReadInt(lane.MaxPaymentCount << 4)
		claim.Exceptions = append(claim.Exceptions, Exception{Index: nextIndex + value>>4, Confidence: Confidence(value&15) - 1})
		if nextIndex += value>>4 + 1; nextIndex > lane.MaxPaymentCount {
			list.Fail()
		}
	}
	if list.HasFailed() || doubledSize%2 != 0 {
		reader.Fail()
	}
	return claim
}
