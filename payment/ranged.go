package payment

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

const (
	// RangedDomain is the prefix of the signed bytes of a payment of version 2.
	RangedDomain = "voltra/payment/2"
	// requestDomain is the prefix of the bytes from which a RequestID is computed.
	requestDomain = "voltra/request/1"
	// RequestBytesSize is the length in bytes of the output of Payment.AppendRequestBytes.
	RequestBytesSize = len(requestDomain) + 1 + 32 + 32 + 8 + 8 + 16 + 8
	// RangedFieldsSize is the number of signed bytes that version 2 adds to a payment that replaces no request.
	RangedFieldsSize = 1 + 8 + 2 + 1

	// MaxLifetimeEpochs is how far LastEpoch can be ahead of the epoch of an entry.
	MaxLifetimeEpochs = 256
	// MaxLastEpoch keeps LastEpoch exact in the floating-point numbers of JavaScript.
	MaxLastEpoch = 1<<53 - 1
	// MaxReplacedRequests is the most requests that one payment can replace.
	MaxReplacedRequests = 4

	requestKeySize = len(RequestID{}) + 8
)

// Kind selects the format of a payment and the rule by which it applies.
type Kind uint8

// The numeric values are part of the signed bytes.
const (
	// KindExact is a payment of version 1. It spends exactly the coin of its Sequence.
	KindExact Kind = iota
	// KindTransfer is a ranged payment, of version 2. It spends any one coin from MinSequence on,
	// and only if the ledger has not settled its request for its payer.
	KindTransfer
	// KindLock is a ranged payment from a reserve to itself. It raises the deadline of the reserve to ExpiresAt (R25).
	KindLock
	// KindCapture is a ranged payment from a reserve to its operator, for a Voucher.
	KindCapture
	// KindRelease is a ranged payment from a reserve to its owner, after the deadline.
	KindRelease
)

// kindNames holds the JSON form of each Kind.
var kindNames = []string{KindExact: "", KindTransfer: "transfer", KindLock: "lock", KindCapture: "capture", KindRelease: "release"}

// RequestID identifies one request together with one payer.
type RequestID [16]byte

// RequestKey locates a request in the ledger's set of settled requests.
type RequestKey struct {
	ID        RequestID
	LastEpoch uint64
}

// ReplacedRequests is an immutable, comparable list of requests. The zero value is empty.
type ReplacedRequests struct{ encoded string }

// NewReplacedRequests returns the list of keys. Payment.Validate rejects more than MaxReplacedRequests.
func NewReplacedRequests(keys ...RequestKey) ReplacedRequests {
	var encoded []byte
	for _, key := range keys {
		encoded = binary.BigEndian.AppendUint64(append(encoded, key.ID[:]...), key.LastEpoch)
	}
	return ReplacedRequests{string(encoded)}
}

// CountKeys returns the length of the list.
func (r ReplacedRequests) CountKeys() int { return len(r.encoded) / requestKeySize }

// IterateKeys yields the keys in order.
func (r ReplacedRequests) IterateKeys() iter.Seq[RequestKey] {
	return func(yield func(RequestKey) bool) {
		for index := range r.CountKeys() {
			key := []byte(r.encoded[index*requestKeySize:][:requestKeySize])
			if !yield(RequestKey{ID: RequestID(key), LastEpoch: binary.BigEndian.Uint64(key[len(RequestID{}):])}) {
				return
			}
		}
	}
}

func (r ReplacedRequests) validateKeys() error {
	if len(r.encoded)%requestKeySize != 0 || r.CountKeys() > MaxReplacedRequests {
		return fmt.Errorf("has %d bytes, expected %d for each of at most %d requests", len(r.encoded), requestKeySize, MaxReplacedRequests)
	}
	for key := range r.IterateKeys() {
		if err := validateLastEpoch(key.LastEpoch); err != nil {
			return fmt.Errorf("last_epoch %w", err)
		}
	}
	return nil
}

func validateLastEpoch(lastEpoch uint64) error {
	if lastEpoch == 0 || lastEpoch > MaxLastEpoch {
		return fmt.Errorf("is %d, expected 1 to %d", lastEpoch, uint64(MaxLastEpoch))
	}
	return nil
}

// IsRanged reports whether the payment has version 2, so that validators choose its Sequence.
func (p *Payment) IsRanged() bool { return p.Kind != KindExact }

// ValidateKind checks Kind and the fields that depend on it.
func (p *Payment) ValidateKind() error {
	switch p.Kind {
	case KindExact:
		if p.MinSequence != 0 || p.LastEpoch != 0 || p.Nonce != 0 || p.Replaced != (ReplacedRequests{}) {
			return &FieldError{"kind", errors.New("is missing, but min_sequence, last_epoch, nonce or replaces is set")}
		}
	case KindTransfer, KindLock, KindCapture, KindRelease:
		if err := validateLastEpoch(p.LastEpoch); err != nil {
			return &FieldError{"last_epoch", err}
		}
		if err := p.Replaced.validateKeys(); err != nil {
			return &FieldError{"replaces", err}
		}
		if p.IsOfReserve() {
			return p.validateReserveFields()
		}
	default:
		return &FieldError{"kind", fmt.Errorf("is %d, expected at most %d", p.Kind, KindRelease)}
	}
	return nil
}

// appendRangedFields appends the signed bytes that follow those of AppendFields in version 2.
func (p *Payment) appendRangedFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(p.Kind)), p.LastEpoch)
	buffer = binary.BigEndian.AppendUint16(buffer, p.Nonce)
	return append(append(buffer, byte(len(p.Replaced.encoded))), p.Replaced.encoded...)
}

// AppendRequestBytes appends the RequestBytesSize bytes whose SHA-256 starts with the RequestID of a ranged payment.
func (p *Payment) AppendRequestBytes(buffer []byte) []byte {
	buffer = append(append(buffer, requestDomain...), byte(p.Kind))
	buffer = append(append(buffer, p.Payer[:]...), p.Payee[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Amount)
	buffer = binary.BigEndian.AppendUint64(buffer, p.ExpiresAt)
	return binary.BigEndian.AppendUint64(append(buffer, p.Reference[:]...), p.LastEpoch)
}

// ComputeRequestID returns the request that a ranged payment pays or that its void entry cancels. It is zero for KindExact.
func (p *Payment) ComputeRequestID() RequestID {
	switch {
	case !p.IsRanged():
		return RequestID{}
	case p.IsVoid():
		return RequestID(p.Reference)
	}
	var storage [RequestBytesSize]byte
	digest := sha256.Sum256(p.AppendRequestBytes(storage[:0]))
	return RequestID(digest[:])
}

// GetRequestKey returns the key by which a later payment of the same payer can replace a ranged payment.
func (p *Payment) GetRequestKey() RequestKey {
	return RequestKey{ID: p.ComputeRequestID(), LastEpoch: p.LastEpoch}
}

// GetRequest returns the request that the payment pays.
func (p *Payment) GetRequest() Request {
	return Request{Payee: p.Payee, Amount: p.Amount, Reference: p.Reference, ExpiresAt: p.ExpiresAt, LastEpoch: p.LastEpoch}
}

// NewRangedPayment returns the fields to sign for a request that has a LastEpoch. Nonce is random.
func (r Request) NewRangedPayment() Payment {
	var nonce [2]byte
	_, _ = rand.Read(nonce[:]) // It never returns an error.
	return Payment{
		Kind: KindTransfer, Payee: r.Payee, Amount: r.Amount, Reference: r.Reference, ExpiresAt: r.ExpiresAt,
		LastEpoch: r.LastEpoch, Nonce: binary.BigEndian.Uint16(nonce[:]),
	}
}
