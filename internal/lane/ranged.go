package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// In a body with ranged payments, a uvarint tag follows the signature of each payment. Its low formBits are one of these forms.
// The other bits are the zigzag-encoded difference of last_epoch from the base epoch.
const (
	// formExact is a payment of version 1. Nothing follows the tag.
	formExact = iota
	// formTransfer is followed by the nonce.
	formTransfer
	// formFullTransfer is followed by the nonce, min_sequence, and the count and the keys of the replaced requests.
	formFullTransfer
	// formCredentials is a prefix: the kind (1), the credentials with their length, and then the tag and the tail of another form.
	formCredentials

	formBits = 2
	// maxRangedTailSize bounds the output of appendRangedTail.
	// A payment of a reserve has larger credentials, but replaces no request.
	maxRangedTailSize = 3 + 1 + 2*len(payment.Address{}) + 2*binary.MaxVarintLen64 + 2 + 1 + payment.MaxReplacedRequests*(len(payment.RequestID{})+8)
	_                 = uint(maxRangedTailSize + maxVoidTailSize - (4 + payment.MaxCredentialsSize + 2*binary.MaxVarintLen64 + 2 + 1))
)

// requestSeeds keep payers from choosing requests that collide in hash tables. No behavior depends on their values.
var requestSeeds = [2]uint64{HashAddress(&payment.Address{1}), HashAddress(&payment.Address{2})}

// HashRequest returns a hash of id for in-memory tables. It differs between processes.
func HashRequest(id *payment.RequestID) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^requestSeeds[0], binary.LittleEndian.Uint64(id[8:])^requestSeeds[1])
	return high ^ low
}

// GetRequestKey returns the key of a ranged payment's request without computing it again.
func (p *Payment) GetRequestKey() payment.RequestKey {
	return payment.RequestKey{ID: p.RequestID, LastEpoch: p.LastEpoch}
}

// ComputeVoucherKey returns a key that the captures of one voucher number share, of which at most one can apply (R25). No request has it.
func (p *Payment) ComputeVoucherKey() payment.RequestKey {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(slices.Clone(p.Payer[:]), p.Nonce), p.ExpiresAt))
	return payment.RequestKey{ID: payment.RequestID(digest[:])}
}

// HasSameRequest reports whether p and other are ranged payments or voids of which at most one can apply.
func (p *Payment) HasSameRequest(other *Payment) bool {
	return p.IsRanged() && p.GetRequestKey() == other.GetRequestKey() && p.Payer == other.Payer
}

// IsCancelledBy reports whether entry is a void of the request of p, which is ranged.
func (p *Payment) IsCancelledBy(entry *payment.Payment) bool {
	return entry.IsVoid() && entry.IsRanged() && entry.GetRequestKey() == p.GetRequestKey() && entry.Payer == p.Payer
}

// CountRecords returns the most records that the payment can add to the settled set.
func (p *Payment) CountRecords() int {
	if !p.IsRanged() {
		return 0
	}
	return 1 + p.Replaced.CountKeys()
}

// findBaseEpoch returns the median LastEpoch of the ranged payments. Without any, it is 1 if a payment has credentials, and otherwise 0.
func findBaseEpoch(payments []Payment) (baseEpoch uint64) {
	lastEpochs := make([]uint64, 0, len(payments))
	for index := range payments {
		if payments[index].HasCredentials() {
			baseEpoch = 1
		}
		if payments[index].IsRanged() {
			lastEpochs = append(lastEpochs, payments[index].LastEpoch)
		}
	}
	if len(lastEpochs) == 0 {
		return baseEpoch
	}
	slices.Sort(lastEpochs)
	return lastEpochs[len(lastEpochs)/2]
}

func decodeZigzag(zigzag uint64) uint64 { return zigzag>>1 ^ -(zigzag & 1) }

func appendRangedTail(body []byte, packed *payment.Signed, baseEpoch uint64) []byte {
	if packed.HasCredentials() {
		body = wire.AppendBytes(append(body, formCredentials, byte(packed.Kind)), packed.AppendCredentials(nil))
	}
	if !packed.IsRanged() {
		return append(body, formExact)
	}
	difference, form := int64(packed.LastEpoch-baseEpoch), uint64(formTransfer)
	if packed.MinSequence != 0 || packed.Replaced.CountKeys() > 0 {
		form = formFullTransfer
	}
	body = binary.AppendUvarint(body, uint64(difference<<1^difference>>63)<<formBits|form)
	if body = binary.BigEndian.AppendUint16(body, packed.Nonce); form == formTransfer {
		return body
	}
	body = wire.AppendUvarint(binary.AppendUvarint(body, packed.MinSequence), packed.Replaced.CountKeys())
	for key := range packed.Replaced.IterateKeys() {
		body = binary.AppendUvarint(append(body, key.ID[:]...), key.LastEpoch)
	}
	return body
}

// readRangedTail is the inverse of appendRangedTail.
func readRangedTail(reader *wire.Reader, decoded *payment.Signed, baseEpoch uint64) {
	tag, kind := reader.ReadUvarint(), payment.KindTransfer
	if tag == formCredentials {
		kind = payment.Kind(reader.ReadUint8())
		err := decoded.DecodeCredentials(reader.ReadBytes())
		if tag = reader.ReadUvarint(); err != nil || !decoded.HasCredentials() || (tag == formExact) != (kind == payment.KindExact) {
			reader.Fail()
		}
	}
	if tag == formExact {
		return
	}
	var nonce [2]byte
	reader.ReadInto(nonce[:])
	decoded.Kind, decoded.LastEpoch, decoded.Nonce = kind, baseEpoch+decodeZigzag(tag>>formBits), binary.BigEndian.Uint16(nonce[:])
	switch tag % (1 << formBits) {
	case formTransfer:
	case formFullTransfer:
		decoded.MinSequence = reader.ReadUvarint()
		keys := make([]payment.RequestKey, reader.ReadInt(payment.MaxReplacedRequests))
		for index := range keys {
			reader.ReadInto(keys[index].ID[:])
			keys[index].LastEpoch = reader.ReadUvarint()
		}
		decoded.Replaced = payment.NewReplacedRequests(keys...)
	default:
		reader.Fail()
	}
	// R17: the signature covers MinSequence, but not the Sequence that the batcher has chosen.
	if decoded.Sequence < decoded.MinSequence {
		reader.Fail()
	}
}
