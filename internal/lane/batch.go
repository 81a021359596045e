package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A body of version 2 is aggregatedPrefix, a base expiry as a uvarint, the payments, and the 32-byte response
// of their half-aggregated signatures. A payment is:
//
//	payer, payee  uvarint: the account index plus 1, or 0 followed by the 32-byte key
//	sequence      uvarint
//	amount        uvarint, at least 1
//	expires_at    varint: the difference from the base expiry, modulo 2^64
//	reference     16 bytes
//	signature     32 bytes: its commitment R
//
// A body of version 1 has no prefix and no response, and 64 bytes for each signature. Empty batches and voids use it.
// There an amount of 0 marks a void. The other fields are then those of its target, and appendVoidTail writes the rest.
//
// Versions 3 and 4 are versions 2 and 1 for batches with a ranged payment or credentials. Each has its own prefix, a base epoch
// as a uvarint after the base expiry, and the output of appendRangedTail after each signature.
const (
	// aggregatedPrefix is the version as a uvarint with a padding byte, with which no body of version 1 can start.
	aggregatedPrefix  = "\x82\x00"
	rangedPrefix      = "\x83\x00"
	rangedVoidsPrefix = "\x84\x00"
	commitmentSize    = 32
	minPaymentSize    = 5 + 16 + commitmentSize
	// MaxPaymentSize is the largest encoded size in bytes of one payment or void in a body.
	MaxPaymentSize = 2*33 + 3*binary.MaxVarintLen64 + 16 + 64 + maxRangedTailSize + maxVoidTailSize
	// NoIndex marks an account that a batch names by key. The account can exist all the same.
	NoIndex = math.MaxUint32
)

// Payment is an immutable payment of a batch, with the values that every consumer needs.
// Those of all kinds precede the coin, so that lookups touch only the first 88 bytes.
// In a Batch of version 2, Signature holds only the commitment and cannot be forwarded.
type Payment struct {
	PayerHash              uint64 // HashAddress of the payer
	PayerIndex, PayeeIndex uint32 // account index or NoIndex
	ID                     payment.ID
	payment.Signed
	// RequestID is the result of ComputeRequestID.
	RequestID payment.RequestID
}

// hashSeed keeps payers from choosing keys that collide in hash tables. No behavior depends on its value.
var hashSeed = maphash.MakeSeed()

// HashAddress returns a hash of address for in-memory tables. It differs between processes.
func HashAddress(address *payment.Address) uint64 { return maphash.Bytes(hashSeed, address[:]) }

// NewPayment returns signed with its derived values and without account indexes.
func NewPayment(network payment.NetworkID, signed *payment.Signed) Payment {
	return Payment{
		Signed: *signed, ID: signed.ComputeID(network), PayerIndex: NoIndex, PayeeIndex: NoIndex,
		PayerHash: HashAddress(&signed.Payer), RequestID: signed.ComputeRequestID(),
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
	return edverify.Item{PublicKey: p.GetSigner(), Message: p.ID, Signature: p.Signature}
}

// Batch is an immutable decoded batch.
type Batch struct {
	*Sealed
	// Payments holds every entry. That of a void is the payment.Payment.GetVoidEntry of its target, without a signature.
	Payments []Payment
	Voids    []Void // by ascending Index
	// response completes the signatures of Payments. It is nil in version 1.
	response *[32]byte
	// vouchers holds the signature of each capture's voucher.
	vouchers []edverify.Item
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

// Seal encodes and signs a batch. It sets the BodyHash and PaymentCount of header, and half-aggregates the signatures.
// An account index in payments must be NoIndex or below the account count of snapshot header.Epoch-2.
func Seal(network payment.NetworkID, keyring protocol.Keyring, header Header, payments []Payment) *Batch {
	if len(payments) == 0 {
		return &Batch{Sealed: sealBody(network, keyring, header, []byte{0}, 0)}
	}
	batch, items := &Batch{Payments: slices.Clone(payments)}, make([]edverify.Item, len(payments))
	format := bodyFormat{isAggregated: true, baseExpiry: findMedianExpiry(payments), baseEpoch: findBaseEpoch(payments)}
	body := format.appendPrefix(make([]byte, 0, 64+budgetBytesPerPayment*len(payments)))
	for index := range batch.Payments {
		packed := &batch.Payments[index]
		items[index], body = packed.GetSignatureItem(), format.appendPayment(body, packed)
		if clear(packed.Signature[commitmentSize:]); packed.Kind == payment.KindCapture {
			batch.vouchers = append(batch.vouchers, packed.GetVoucher().GetSignatureItem(network))
		}
	}
	batch.response = new(edverify.AggregateSignatures(items))
	batch.Sealed = sealBody(network, keyring, header, append(body, batch.response[:]...), len(payments))
	return batch
}

// findMedianExpiry returns a base expiry with which one distant expires_at does not lengthen the others.
func findMedianExpiry(payments []Payment) uint64 {
	expiries := make([]uint64, len(payments))
	for index := range payments {
		expiries[index] = payments[index].ExpiresAt
	}
	slices.Sort(expiries)
	return expiries[len(expiries)/2]
}

// bodyFormat is the content of a body before its first payment.
type bodyFormat struct {
	isAggregated bool
	baseExpiry   uint64
	// baseEpoch is 0 in a body without a ranged payment.
	baseEpoch uint64
}

func (f bodyFormat) getSignatureSize() int {
	if f.isAggregated {
		return commitmentSize
	}
	return len(payment.Signature{})
}

func (f bodyFormat) appendPrefix(body []byte) []byte {
	switch {
	case f.baseEpoch != 0 && f.isAggregated:
		body = append(body, rangedPrefix...)
	case f.baseEpoch != 0:
		body = append(body, rangedVoidsPrefix...)
	case f.isAggregated:
		body = append(body, aggregatedPrefix...)
	}
	if body = binary.AppendUvarint(body, f.baseExpiry); f.baseEpoch != 0 {
		body = binary.AppendUvarint(body, f.baseEpoch)
	}
	return body
}

// readBodyFormat is the inverse of bodyFormat.appendPrefix. The reader is at the first payment.
func readBodyFormat(body []byte) (bodyFormat, wire.Reader) {
	prefix := string(body[:min(len(body), len(aggregatedPrefix))])
	isAggregated, isRanged := prefix == aggregatedPrefix || prefix == rangedPrefix, prefix == rangedPrefix || prefix == rangedVoidsPrefix
	if isAggregated || isRanged {
		body = body[len(prefix):]
	}
	reader := wire.NewReader(body)
	format := bodyFormat{isAggregated: isAggregated, baseExpiry: reader.ReadUvarint()}
	if isRanged {
		if format.baseEpoch = reader.ReadUvarint(); format.baseEpoch == 0 {
			reader.Fail()
		}
	}
	return format, reader
}

func (f bodyFormat) appendPayment(body []byte, packed *Payment) []byte {
	body = appendAccount(body, packed.PayerIndex, &packed.Payer)
	body = appendAccount(body, packed.PayeeIndex, &packed.Payee)
	body = binary.AppendUvarint(body, packed.Sequence)
	body = binary.AppendUvarint(body, packed.Amount)
	body = binary.AppendVarint(body, int64(packed.ExpiresAt-f.baseExpiry))
	body = append(append(body, packed.Reference[:]...), packed.Signature[:f.getSignatureSize()]...)
	if f.baseEpoch != 0 {
		body = appendRangedTail(body, &packed.Signed, f.baseEpoch)
	}
	return body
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
	format, reader := readBodyFormat(s.body)
	payments := make([]Payment, s.PaymentCount)
	var voids []Void
	for index := range payments {
		decoded := &payments[index]
		decoded.PayerIndex = readAccount(&reader, accountCount, &decoded.Payer)
		decoded.PayeeIndex = readAccount(&reader, accountCount, &decoded.Payee)
		decoded.Sequence, decoded.Amount = reader.ReadUvarint(), reader.ReadUvarint()
		decoded.ExpiresAt = format.baseExpiry + decodeZigzag(reader.ReadUvarint())
		reader.ReadInto(decoded.Reference[:])
		reader.ReadInto(decoded.Signature[:format.getSignatureSize()])
		if format.baseEpoch != 0 {
			readRangedTail(&reader, &decoded.Signed, format.baseEpoch)
		}
		if decoded.IsVoid() {
			voids = append(voids, readVoidTail(&reader, index, &decoded.Signature))
		}
	}
	var response *[32]byte
	if format.isAggregated {
		response = new([32]byte)
		if reader.ReadInto(response[:]); len(payments) == 0 || len(voids) > 0 {
			return nil, wire.ErrMalformed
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
	var vouchers []edverify.Item
	for index := range payments {
		decoded := &payments[index]
		if decoded.PayerHash = HashAddress(&decoded.Payer); decoded.ValidateKind() != nil || decoded.ValidateCredentials() != nil { // R25
			return nil, wire.ErrMalformed
		}
		if decoded.Kind == payment.KindCapture {
			vouchers = append(vouchers, decoded.GetVoucher().GetSignatureItem(network))
		}
	}
	computeIDs(network, payments)
	return &Batch{Sealed: s, Payments: payments, Voids: voids, response: response, vouchers: vouchers}, nil
}

func readAccount(reader *wire.Reader, accountCount uint32, key *payment.Address) uint32 {
	index := uint32(reader.ReadInt(int(accountCount))) - 1
	if index == NoIndex {
		reader.ReadInto(key[:])
	}
	return index
}
