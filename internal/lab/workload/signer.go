package workload

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/payment"
)

// Lifetime is the time from the schedule of a payment to its expiry.
const Lifetime = 60 * time.Second

// keyCacheSize covers the busiest shops and payers. Deriving a key costs as much as a signature.
const keyCacheSize = 1 << 16

// Signer turns items into payments, and derives the keys of test wallets on demand. It is safe for concurrent use.
type Signer struct {
	network    payment.NetworkID
	start      time.Time
	deriveSeed func(wallet uint64) [32]byte
	getAddress func(wallet uint32) payment.Address
	// ReferencePrefix starts each reference. With a random one, the sales of different runs differ.
	ReferencePrefix uint64
	addresses       [keyCacheSize]atomic.Pointer[cachedAddress] // direct-mapped

	checkpoint atomic.Uint64
	// requestCheckpoints maps a second of the run to the checkpoint from which the last epochs of its requests count.
	requestCheckpoints sync.Map
}

type cachedAddress struct {
	wallet  uint32
	address payment.Address
}

// NewSigner returns a signer for a run whose offset 0 is at start. deriveSeed is genesis.DeriveTestWalletSeed.
func NewSigner(network payment.NetworkID, start time.Time, deriveSeed func(wallet uint64) [32]byte) *Signer {
	s := &Signer{network: network, start: start, deriveSeed: deriveSeed}
	s.getAddress = s.deriveAddress
	return s
}

// UseAddresses makes the signer read addresses from a table instead of deriving them. Call it before any other method.
func (s *Signer) UseAddresses(getAddress func(wallet uint32) payment.Address) {
	s.getAddress = getAddress
}

func (s *Signer) deriveAddress(wallet uint32) payment.Address {
	slot := &s.addresses[wallet%keyCacheSize]
	if cached := slot.Load(); cached != nil && cached.wallet == wallet {
		return cached.address
	}
	address := payment.NewKey(s.deriveSeed(uint64(wallet))).GetAddress()
	slot.Store(&cachedAddress{wallet: wallet, address: address})
	return address
}

// GetAddress returns the address of a test wallet.
func (s *Signer) GetAddress(wallet uint32) payment.Address {
	if wallet >= FirstNewWallet {
		return s.deriveAddress(wallet)
	}
	return s.getAddress(wallet)
}

// RaiseCheckpoint tells the signer a checkpoint number that the network has reached, for the last epochs of new requests.
func (s *Signer) RaiseCheckpoint(number uint64) {
	for known := s.checkpoint.Load(); number > known && !s.checkpoint.CompareAndSwap(known, number); {
		known = s.checkpoint.Load()
	}
}

// getLastEpoch returns the same value in every call for one request.
func (s *Signer) getLastEpoch(request Request) uint64 {
	second := request.Offset.Round(time.Second)
	checkpoint, isKnown := s.requestCheckpoints.Load(second)
	if !isKnown {
		checkpoint, _ = s.requestCheckpoints.LoadOrStore(second, s.checkpoint.Load())
	}
	if request.EpochCount > 0 {
		return checkpoint.(uint64) + request.EpochCount
	}
	return payment.ComputeLastEpoch(checkpoint.(uint64), Lifetime)
}

// BuildPayment returns the fields of an item's payment. Its reference is the index of the item or its request, so rivals always differ.
func (s *Signer) BuildPayment(item Item) payment.Payment {
	if item.IsRanged {
		item.Index, item.Offset = item.Request.Index, item.Request.Offset
	}
	fields := payment.Payment{
		Payer: s.GetAddress(item.Payer), Sequence: item.Sequence, Payee: s.GetAddress(item.Payee), Amount: item.Amount,
		ExpiresAt: uint64(s.start.Add(item.Offset + Lifetime).Unix()),
	}
	binary.BigEndian.PutUint64(fields.Reference[:], s.ReferencePrefix)
	binary.BigEndian.PutUint32(fields.Reference[12:], item.Index)
	if item.IsRanged {
		fields.Kind, fields.Nonce, fields.LastEpoch = payment.KindTransfer, item.Nonce, s.getLastEpoch(item.Request)
	}
	if item.Replaced != nil {
		fields.Replaced = payment.NewReplacedRequests(new(s.BuildPayment(*item.Replaced)).GetRequestKey())
	}
	return fields
}

// Sign returns the signed payment of an item.
func (s *Signer) Sign(item Item) (signed payment.Signed, id payment.ID) {
	s.SignAll([]Item{item}, func(_ int, result payment.Signed, resultID payment.ID) { signed, id = result, resultID })
	return signed, id
}

// SignAll passes the signed payment of each item to store. It is several times faster than Sign for many items.
func (s *Signer) SignAll(items []Item, store func(index int, signed payment.Signed, id payment.ID)) {
	payments, signatures, seeds := make([]payment.Payment, len(items)), make([]edverify.Item, len(items)), make([][32]byte, len(items))
	for index, item := range items {
		payments[index], seeds[index] = s.BuildPayment(item), s.deriveSeed(uint64(item.Payer))
		signatures[index] = edverify.Item{PublicKey: payments[index].Payer, Message: payments[index].ComputeID(s.network)}
	}
	edverify.SignWithPublicSeeds(signatures, seeds)
	for index := range items {
		store(index, payment.Signed{Payment: payments[index], Signature: signatures[index].Signature}, signatures[index].Message)
	}
}
