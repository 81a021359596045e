package lane

import (
	"crypto/sha256"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var testPayee = payment.NewKey([32]byte{4})

func signLargestTarget(reference payment.Reference) payment.Signed {
	target, _ := testPayer.Sign(testNetwork, payment.Payment{
		Sequence: math.MaxUint64, Payee: testPayee.GetAddress(), Amount: math.MaxUint64, ExpiresAt: 101, Reference: reference,
	})
	return target
}

// createVoids returns a void with the largest encoding for each authority, in the order of their values.
// Those of earlier releases follow, which hold the target's signature.
func createVoids(t *testing.T) []payment.Void {
	secret, keySecret := payment.Secret{5}, payment.Secret([]byte(payment.KeySecretPrefix+"seed of a reference key."))
	digest := sha256.Sum256(append([]byte("voltra/reference/1"), secret[:]...))
	target := signLargestTarget(payment.Reference(digest[:]))
	byPayer, payerErr := testPayer.SignVoid(testNetwork, &target)
	byPayee, payeeErr := testPayee.SignVoid(testNetwork, &target)
	bySecret, secretErr := payment.Void{Target: target, Authority: payment.AuthoritySecret, Proof: [96]byte{secret[0]}}.ConcealCredentials(testNetwork)
	byKey, keyErr := keySecret.SignVoid(testNetwork, new(signLargestTarget(payment.DeriveReference(keySecret))))
	require.Equal(t, []error{nil, nil, nil, nil}, []error{payerErr, payeeErr, secretErr, keyErr})
	return []payment.Void{
		payment.NewUnpayableVoid(&target), byPayer, byPayee, bySecret, byKey,
		{Target: target, Authority: payment.AuthorityPayee, Proof: byPayee.Proof}, {Target: target, Authority: payment.AuthoritySecret, Proof: bySecret.Proof},
	}
}

func TestSealVoidsRoundTrips(t *testing.T) {
	witnessed := createVoids(t)[payment.AuthorityUnpayable]
	SetWitness(&witnessed, Witness{1, 31: 2})
	for _, void := range append(createVoids(t), witnessed) {
		sealed := SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{void, void})
		batch, err := verifyEncoded(sealed.Encoded)
		require.NoError(t, err)
		require.Equal(t, sealed.Voids, batch.Voids)
		require.Equal(t, sealed.Payments, batch.Payments)
		require.Equal(t, payment.Payment{Payer: void.Target.Payer, Sequence: math.MaxUint64, Payee: void.Target.Payer, ExpiresAt: 101}, batch.Payments[1].Payment)
		require.LessOrEqual(t, len(sealed.body), 1+2*MaxPaymentSize)
	}
}

func TestFullBatchOfVoidsIsWithinTheSizeLimit(t *testing.T) {
	largest := createVoids(t)[payment.AuthorityReferenceKey]
	for _, maxBatchPayments := range []int{1, 2, 4, 128, 160} {
		rules := Rules{MaxBatchPayments: maxBatchPayments}
		batch := SealVoids(testNetwork, testKeyring, Header{Epoch: 1 << 40, Height: 200}, slices.Repeat([]payment.Void{largest}, rules.GetMaxVoidCount()))
		require.LessOrEqual(t, len(batch.Encoded), rules.GetMaxBatchSize(), "MaxBatchPayments is %d", maxBatchPayments)
	}
}

func TestVerifyRejectsUnauthorizedVoids(t *testing.T) {
	edits := map[string]func(*payment.Void){
		"another payment":  func(void *payment.Void) { void.Target.Amount-- },
		"another coin":     func(void *payment.Void) { void.Target.Sequence-- },
		"signature":        func(void *payment.Void) { void.Target.Signature[0] ^= 1 },
		"signature proof":  func(void *payment.Void) { void.SignatureProof[64] ^= 1 },
		"end of the proof": func(void *payment.Void) { void.Proof[max(void.Authority.GetProofSize(), 32)-2] ^= 1 },
		"authority":        func(void *payment.Void) { void.Authority = witnessedAuthority + 1 },
		"proof":            func(void *payment.Void) { void.Proof[0] ^= 1 },
	}
	for _, valid := range createVoids(t) {
		for name, edit := range edits {
			void := valid
			edit(&void)
			_, err := verifyEncoded(SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{valid, void}).Encoded)
			isWitness := (name == "proof" || name == "end of the proof") && valid.Authority == payment.AuthorityUnpayable
			isOmitted := name == "signature" && valid.HasSignatureProof()
			require.Equal(t, isWitness || isOmitted, err == nil, "%v with an edited %s: %v", valid.Authority, name, err)
		}
	}
}

func TestVerifyRejectsProofsOfAnotherPurpose(t *testing.T) {
	voids := createVoids(t)
	// A cancellation must not become an unpayable void, which a gateway can treat as a submission.
	unpayable := payment.Void{Target: voids[payment.AuthorityPayee].Target, SignatureProof: voids[payment.AuthorityPayee].SignatureProof}
	byOtherKey, otherKey := voids[payment.AuthorityPayee], testPayee.GetAddress()
	byOtherKey.Authority, byOtherKey.Proof = payment.AuthorityReferenceKey, [96]byte(append(otherKey[:], byOtherKey.Proof[:64]...))
	for _, void := range []payment.Void{unpayable, byOtherKey} {
		_, err := verifyEncoded(SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{void}).Encoded)
		require.Error(t, err, "authority %v", void.Authority)
	}
}

// Its encoding would be that of a witness, and so a faulty gateway could make an honest batcher seal a malformed batch.
func TestVoidByReferenceKeyNeedsASignatureProof(t *testing.T) {
	void := createVoids(t)[payment.AuthorityReferenceKey]
	void.Target, _ = testPayer.Sign(testNetwork, void.Target.Payment)
	clear(void.SignatureProof[:])
	require.ErrorContains(t, void.ValidateForBatch(), "signature_proof")
}

// R11: after its expiry the target's coin is free for another payment, which the void must not refuse.
func TestVoidExpiresWithItsTarget(t *testing.T) {
	expired := createPayment(0, 100)
	_, err := verifyEncoded(SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{payment.NewUnpayableVoid(&expired.Signed)}).Encoded)
	require.ErrorContains(t, err, "expires_at")
}
