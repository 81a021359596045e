package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/sha256batch"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A body is the expiry of its first payment as a uvarint, then for each payment:
//
//	payer, payee  uvarint: the account index plus 1, or 0 followed by the 32-byte key
//	sequence      uvarint
//	amount        uvarint, at least 1
//	expires_at    varint: the difference from the first expiry, modulo 2^64
//	reference     16 bytes
//	signature     64 bytes
//
// An amount of 0 marks a void. The other fields are then those of its target, and appendVoidTail writes the rest.
const (
	minPaymentSize = 5 + 16 + 64
	// MaxPaymentSize is the largest encoded size in bytes of one payment or void in a body.
	MaxPaymentSize = 2*33 + 3*binary.MaxVarintLen64 + 16 + 64 + maxVoidTailSize
	// NoIndex marks an account that a batch names by key. The account can exist all the same.
	NoIndex = math.MaxUint32
)

// Payment is an immutable payment of a batch, with the values that every consumer needs.
// These precede the coin, so that lookups touch only the first 88 bytes.
type Payment struct {
	PayerHash              uint64 // HashAddress of the payer
	PayerIndex, PayeeIndex uint32 // account index or NoIndex
	ID                     payment.ID
	payment.Signed
}

// hashSeed keeps payers from choosing keys that collide in hash tables. No behavior depends on its value.
var hashSeed = maphash.MakeSeed()

// HashAddress returns a hash of address for in-memory tables. It differs between processes.
func HashAddress(address *payment.Address) uint64 { return maphash.Bytes(hashSeed, address[:]) }

// NewPayment returns signed with its derived values and without account indexes.
func NewPayment(network payment.NetworkID, signed *payment.Signed) Payment {
	return Payment{
		Signed: *signed, ID: signed.ComputeID(network), PayerIndex: NoIndex, PayeeIndex: NoIndex,
		PayerHash: HashAddress(&signed.Payer),
	}
}

// HashCoin returns a hash of the payment's coin for in-memory tables.
func (p *Payment) HashCoin() uint64 {
	high, low := bits.Mul64(p.PayerHash^p.Sequence, 0x9e3779b97f4a7c15)
	return high ^ low
}

// HasSameCoin reports whether p and other spend one coin.
func (p *Payment) HasSameCoin(other *Payment) bool {
	return p.Sequence == other.Sequence && p.Payer == other.Payer
}

// GetSignatureItem returns the payer's signature in the form that edverify checks.
func (p *Payment) GetSignatureItem() edverify.Item {
	return edverify.Item{PublicKey: p.Payer, Message: p.ID, Signature: p.Signature}
}

// Batch is an immutable decoded batch.
type Batch struct {
	*Sealed
	// Payments holds every entry. That of a void is the payment.Payment.GetVoidEntry of its target, without a signature.
	Payments []Payment
	Voids    []Void // by ascending Index
}

// KeySource resolves account indexes.
type KeySource interface {
	GetKey(index uint32) payment.Address
}

// IndexSource resolves account keys.
type IndexSource interface {
	FindIndex(key *payment.Address) (uint32, bool)
}

// ResolveIndexes sets the indexes of the payer and the payee, where they are below accountCount.
func (p *Payment) ResolveIndexes(indexes IndexSource, accountCount uint32) {
	findIndex := func(key *payment.Address) uint32 {
		if index, exists := indexes.FindIndex(key); exists && index < accountCount {
			return index
		}
		return NoIndex
	}
	p.PayerIndex, p.PayeeIndex = findIndex(&p.Payer), findIndex(&p.Payee)
}

// Seal encodes and signs a batch. It sets the BodyHash and PaymentCount of header, and retains payments.
// An account index in payments must be NoIndex or below the account count of snapshot header.Epoch-2.
func Seal(network payment.NetworkID, keyring protocol.Keyring, header Header, payments []Payment) *Batch {
	var firstExpiry uint64
	if len(payments) > 0 {
		firstExpiry = payments[0].ExpiresAt
	}
	body := binary.AppendUvarint(make([]byte, 0, 16+100*len(payments)), firstExpiry)
	for index := range payments {
		body = appendPayment(body, &payments[index], firstExpiry)
	}
	return &Batch{Sealed: sealBody(network, keyring, header, body, len(payments)), Payments: payments}
}

func appendPayment(body []byte, packed *Payment, firstExpiry uint64) []byte {
	body = appendAccount(body, packed.PayerIndex, &packed.Payer)
	body = appendAccount(body, packed.PayeeIndex, &packed.Payee)
	body = binary.AppendUvarint(body, packed.Sequence)
	body = binary.AppendUvarint(body, packed.Amount)
	body = binary.AppendVarint(body, int64(packed.ExpiresAt-firstExpiry))
	return append(append(body, packed.Reference[:]...), packed.Signature[:]...)
}

func sealBody(network payment.NetworkID, keyring protocol.Keyring, header Header, body []byte, paymentCount int) *Sealed {
	header.BodyHash, header.PaymentCount = sha256.Sum256(body), paymentCount
	sealed := &Sealed{Hash: header.ComputeHash(network)}
	sealed.SignedHeader = SignedHeader{Header: header, Signature: keyring.Sign(sealed.Hash)}
	sealed.Encoded = append(sealed.Append(make([]byte, 0, 160+len(body))), body...)
	sealed.body = sealed.Encoded[len(sealed.Encoded)-len(body):]
	return sealed
}

func appendAccount(body []byte, index uint32, key *payment.Address) []byte {
	if index == NoIndex {
		return append(append(body, 0), key[:]...)
	}
	return wire.AppendUvarint(body, index+1)
}

// Decode decodes the body. Every account index must be below accountCount. It verifies no signature.
func (s *Sealed) Decode(network payment.NetworkID, keys KeySource, accountCount uint32) (*Batch, error) {
	if s.PaymentCount > len(s.body)/minPaymentSize {
		return nil, wire.ErrMalformed
	}
	reader := wire.NewReader(s.body)
	firstExpiry := reader.ReadUvarint()
	payments := make([]Payment, s.PaymentCount)
	var voids []Void
	for index := range payments {
		decoded := &payments[index]
		decoded.PayerIndex = readAccount(&reader, accountCount, &decoded.Payer)
		decoded.PayeeIndex = readAccount(&reader, accountCount, &decoded.Payee)
		decoded.Sequence, decoded.Amount = reader.ReadUvarint(), reader.ReadUvarint()
		zigzag := reader.ReadUvarint()
		decoded.ExpiresAt = firstExpiry + (zigzag>>1 ^ -(zigzag & 1))
		reader.ReadInto(decoded.Reference[:])
		reader.ReadInto(decoded.Signature[:])
		if decoded.IsVoid() {
			voids = append(voids, readVoidTail(&reader, index))
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	// The key reads have a loop of their own so that their cache misses overlap.
	for index := range payments {
		decoded := &payments[index]
		if decoded.PayerIndex != NoIndex {
			decoded.Payer = keys.GetKey(decoded.PayerIndex)
		}
		if decoded.PayeeIndex != NoIndex {
			decoded.Payee = keys.GetKey(decoded.PayeeIndex)
		}
	}
	for index := range voids {
		if err := voids[index].takeTarget(network, &payments[voids[index].Index]); err != nil {
			return nil, wire.ErrMalformed
		}
	}
	for index := range payments {
		decoded := &payments[index]
		decoded.PayerHash = HashAddress(&decoded.Payer)
	}
	computeIDs(network, payments)
	return &Batch{Sealed: s, Payments: payments, Voids: voids}, nil
}

var idHasherPool = sync.Pool{New: func() any {
	return sha256batch.New(len(payment.Domain) + len(payment.NetworkID{}) + payment.FieldsSize)
}}

// computeIDs sets the ID of each payment to the result of ComputeID.
func computeIDs(network payment.NetworkID, payments []Payment) {
	hasher := idHasherPool.Get().(*sha256batch.Hasher)
	defer idHasherPool.Put(hasher)
	for group := range slices.Chunk(payments, sha256batch.LaneCount) {
		for index := range group {
			group[index].AppendFields(append(append(hasher.GetMessage(index)[:0], payment.Domain...), network[:]...))
		}
		for index, digest := range hasher.ComputeDigests(len(group)) {
			group[index].ID = digest
		}
	}
}

func readAccount(reader *wire.Reader, accountCount uint32, key *payment.Address) uint32 {
	index := uint32(reader.ReadInt(int(accountCount))) - 1
	if index == NoIndex {
		reader.ReadInto(key[:])
	}
	return index
}
