package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/payment"
)

var (
	testNetwork = payment.NetworkID{1}
	testKeyring = keyring.New([32]byte{2}, nil)
	testRules   = Rules{NetworkID: testNetwork, MaxBatchPayments: 2, MaxEpochBatches: 3, AccountCount: 1, TimeMillis: 100_999, TimeFloorMillis: 100_999, MaxBatchRecords: 6, AllowsSecretVoids: true}
	testPayer   = payment.NewKey([32]byte{3})
)

type payerKeySource struct{}

func (payerKeySource) GetKey(uint32) payment.Address { return keyring.DerivePublicKey([32]byte{3}) }

func (payerKeySource) IsSigner(account *payment.Address, _ uint32, key *payment.Address, _ uint32) bool {
	return *key == *account
}

func (payerKeySource) CanCreateKeyRecord(*Payment, uint32) bool { return false }

func createPayment(sequence, expiresAt uint64) Payment {
	signed, _ := testPayer.Sign(testNetwork, payment.Payment{
		Payer: payerKeySource{}.GetKey(0), Sequence: sequence, Payee: payment.Address{9}, Amount: 5, ExpiresAt: expiresAt,
	})
	packed := NewPayment(testNetwork, &signed)
	packed.PayerIndex = 0
	return packed
}

func verifyEncoded(encoded []byte) (*Batch, error) {
	sealed, err := ParseSealed(testNetwork, encoded)
	if err != nil {
		return nil, err
	}
	batch, err := testRules.DecodeBatch(sealed, payerKeySource{})
	if err == nil && !batch.VerifySignatures() {
		return nil, errors.New("a payer's signature is invalid")
	}
	return batch, err
}

func TestSealRoundTripsExtremeFields(t *testing.T) {
	payments := []Payment{createPayment(math.MaxUint64, math.MaxUint64), createPayment(0, 101)}
	sealed := Seal(testNetwork, testKeyring, Header{Epoch: 7, Lane: 1, Height: 2}, payments)
	parsed, err := ParseSealed(testNetwork, sealed.Encoded)
	if err != nil {
		t.Fatal(err)
	}
	batch, err := parsed.Decode(testNetwork, payerKeySource{}, testRules.AccountCount) // A stored checkpoint can hold any expiry.
	if err != nil || !batch.VerifySignatures() {
		t.Fatalf("the error is %v, expected a batch with valid signatures", err)
	}
	for index := range payments {
		clear(payments[index].Signature[commitmentSize:])
	}
	if batch.Hash != sealed.Hash || !slices.Equal(batch.Payments, payments) || !slices.Equal(sealed.Payments, payments) {
		t.Fatalf("decoded %+v, expected %+v", batch.Payments, payments)
	}
}

func TestVerifyRejectsInvalidBatches(t *testing.T) {
	valid := createPayment(0, 101)
	forged, unknownIndex := valid, valid
	forged.Amount++
	unknownIndex.PayerIndex = 1
	for name, batch := range map[string]*Batch{
		"bad signature":     Seal(testNetwork, testKeyring, Header{}, []Payment{valid, forged}),
		"expired (R11)":     Seal(testNetwork, testKeyring, Header{}, []Payment{createPayment(0, 100)}),
		"expiry after 9999": Seal(testNetwork, testKeyring, Header{}, []Payment{createPayment(0, payment.MaxExpiresAt+1)}),
		"too many payments": Seal(testNetwork, testKeyring, Header{}, []Payment{valid, valid, valid}),
		"too many batches":  Seal(testNetwork, testKeyring, Header{Height: 3}, []Payment{valid}),
		"unknown account":   Seal(testNetwork, testKeyring, Header{}, []Payment{unknownIndex}),
	} {
		if _, err := verifyEncoded(batch.Encoded); err == nil {
			t.Errorf("%s: the batch is accepted", name)
		}
	}
}

// A checkpoint fetches eligible batches only up to MaxPaymentSize, so a larger valid batch would stall it.
func TestValidBatchIsWithinItsSizeLimit(t *testing.T) {
	appendPadded := func(body []byte, value uint64) []byte {
		for range binary.MaxVarintLen64 - 1 {
			body, value = append(body, byte(value)|0x80), value>>7
		}
		return append(body, byte(value))
	}
	spend := createPayment(0, 101)
	body := binary.AppendUvarint(nil, spend.ExpiresAt)
	body = append(appendPadded(body, 0), spend.Payer[:]...)
	body = append(appendPadded(body, 0), spend.Payee[:]...)
	body = appendPadded(appendPadded(appendPadded(body, spend.Sequence), spend.Amount), 0)
	body = slices.Concat(body, spend.Reference[:], spend.Signature[:])
	header := SignedHeader{Header: Header{BodyHash: sha256.Sum256(body), PaymentCount: 1}}
	if _, err := verifyEncoded(append(header.Append(nil), body...)); err == nil {
		t.Fatalf("a payment of %d bytes is accepted, expected at most %d", len(body)-1, MaxPaymentSize)
	}
}

func TestChainLinksOutOfOrderAndKeepsTheFirstFork(t *testing.T) {
	first := Seal(testNetwork, testKeyring, Header{}, nil)
	second := Seal(testNetwork, testKeyring, Header{Height: 1, PreviousHash: first.Hash}, nil)
	fork := Seal(testNetwork, testKeyring, Header{Height: 1, PreviousHash: first.Hash}, []Payment{createPayment(0, 101)})
	afterFork := Seal(testNetwork, testKeyring, Header{Height: 2, PreviousHash: fork.Hash}, nil)
	var chain Chain
	if linked := chain.Add(second); len(linked) != 0 {
		t.Fatal("a batch is linked without its predecessor")
	}
	if linked := chain.Add(first); !slices.Equal(linked, []*Batch{first, second}) {
		t.Fatalf("linked %d batches, expected 2", len(linked))
	}
	if len(chain.Add(second))+len(chain.Add(afterFork)) != 0 || chain.GetForkProof() != nil {
		t.Fatal("a duplicate or a successor of another chain changed the chain")
	}
	if len(chain.Add(fork)) != 0 || chain.GetHash() != second.Hash || chain.GetForkProof() == nil {
		t.Fatal("expected the first chain to stay, with a fork proof")
	}
}

func FuzzDecodeBody(f *testing.F) {
	f.Add(Seal(testNetwork, testKeyring, Header{}, []Payment{createPayment(1, 200)}).body, 1)
	replacing := createRanged(replaceRequests(2, 5))
	f.Add(Seal(testNetwork, testKeyring, Header{}, []Payment{createPayment(1, 200), createRanged(nil), replacing}).body, 3)
	f.Add(SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{payment.NewUnpayableVoid(&replacing.Signed)}).body, 1)
	f.Fuzz(func(t *testing.T, body []byte, paymentCount int) {
		_, _ = ParseSealed(testNetwork, body)
		sealed := &Sealed{SignedHeader: SignedHeader{Header: Header{PaymentCount: paymentCount & MaxPaymentCount}}, body: body}
		batch, err := sealed.Decode(testNetwork, payerKeySource{}, 1)
		if err != nil || len(batch.Voids) > 0 {
			return
		}
		again, err := Seal(testNetwork, testKeyring, Header{}, batch.Payments).Decode(testNetwork, payerKeySource{}, 1)
		for index := range batch.Payments {
			clear(batch.Payments[index].Signature[commitmentSize:])
		}
		if err != nil || !slices.Equal(again.Payments, batch.Payments) {
			t.Fatalf("the decoded payments do not round-trip: %v", err)
		}
	})
}
