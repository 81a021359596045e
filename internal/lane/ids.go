package lane

import (
	"encoding/binary"
	"sync"

	"voltra.dev/voltra/internal/sha256batch"
	"voltra.dev/voltra/payment"
)

const signedBytesSize = len(payment.Domain) + len(payment.NetworkID{}) + payment.FieldsSize

// idHasher has one batch hasher for each fixed message length.
type idHasher struct {
	exact, ranged, request *sha256batch.Hasher
	requestDigests         [][32]byte // by payment
}

var idHasherPool = sync.Pool{New: func() any {
	return &idHasher{
		exact: sha256batch.New(signedBytesSize), ranged: sha256batch.New(signedBytesSize + payment.RangedFieldsSize), request: sha256batch.New(payment.RequestBytesSize),
	}
}}

// computeIDs sets the ID and the RequestID of each payment to the results of ComputeID and ComputeRequestID.
func computeIDs(network payment.NetworkID, payments []Payment) {
	hasher := idHasherPool.Get().(*idHasher)
	defer idHasherPool.Put(hasher)
	if len(hasher.requestDigests) < len(payments) {
		hasher.requestDigests = make([][32]byte, len(payments))
	}
	for index := range payments {
		switch spend := &payments[index]; {
		case !spend.IsRanged():
			spend.AppendSignedBytes(hasher.exact.QueueMessage((*[32]byte)(&spend.ID))[:0], network)
		case spend.IsVoid() || spend.Replaced.CountKeys() > 0:
			spend.ID, *(*payment.RequestID)(hasher.requestDigests[index][:]) = spend.ComputeID(network), spend.ComputeRequestID()
		default:
			spend.AppendSignedBytes(hasher.ranged.QueueMessage((*[32]byte)(&spend.ID))[:0], network)
			spend.AppendRequestBytes(hasher.request.QueueMessage(&hasher.requestDigests[index])[:0])
		}
	}
	hasher.exact.FlushQueue()
	hasher.ranged.FlushQueue()
	hasher.request.FlushQueue()
	for index := range payments {
		if spend := &payments[index]; spend.IsRanged() {
			spend.RequestID = payment.RequestID(hasher.requestDigests[index][:])
		}
	}
}

// GetHomeLane returns the lane to which gateways forward the payer's payments, unless they avoid it.
func (p *Payment) GetHomeLane(laneCount int) int {
	return int(binary.LittleEndian.Uint64(p.Payer[:]) % uint64(laneCount))
}
