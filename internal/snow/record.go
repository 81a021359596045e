package snow

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// LogChanges appends a record for each epoch in which a confidence has changed (R4).
// For each changed batch a record holds the lane, the height and the whole claim, as one run.
func (v *Voter) LogChanges(actions *protocol.Actions) {
	for _, epoch := range v.epochs {
		var payload []byte
		for _, batch := range v.unlogged {
			if batch.epoch == epoch {
				payload = wire.AppendUvarint(wire.AppendUvarint(payload, batch.Lane), batch.Height)
				payload = appendRuns(payload, []Claim{{Confidence: batch.confidence, Exceptions: batch.getExceptions()}})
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
		var logged run
		logged.read(&reader)
		exceptions, isValid := logged.decodeExceptions(nil, lane.MaxPaymentCount)
		if !isValid || logged.confidence == None {
			reader.Fail()
		}
		claims[key] = Claim{Confidence: logged.confidence, Exceptions: exceptions}
	}
	return reader.Finish()
}
