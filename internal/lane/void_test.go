package lane

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var testPayee = payment.NewKey([32]byte{4})

// createVoids returns a void of one target with the largest encoding for each authority, in the order of their values.
func createVoids(t *testing.T) []payment.Void {
	secret := payment.Secret{5}
	target, _ := testPayer.Sign(testNetwork, payment.Payment{
		Sequence: math.MaxUint64, Payee: testPayee.GetAddress(), Amount: math.MaxUint64, ExpiresAt: 101, Reference: payment.DeriveReference(secret),
	})
	byPayer, payerErr := testPayer.SignVoid(testNetwork, &target)
	byPayee, payeeErr := testPayee.SignVoid(testNetwork, &target)
	bySecret, secretErr := payment.NewSecretVoid(&target, secret)
	require.Equal(t, []error{nil, nil, nil}, []error{payerErr, payeeErr, secretErr})
	return []payment.Void{payment.NewUnpayableVoid(&target), byPayer, byPayee, bySecret}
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

func TestVerifyRejectsUnauthorizedVoids(t *testing.T) {
	edits := map[string]func(*payment.Void){
		"another payment": func(void *payment.Void) { void.Target.Amount-- },
		"another coin":    func(void *payment.Void) { void.Target.Sequence-- },
		"signature":       func(void *payment.Void) { void.Target.Signature[0] ^= 1 },
		"authority":       func(void *payment.Void) { void.Authority = witnessedAuthority + 1 },
		"proof":           func(void *payment.Void) { void.Proof[0] ^= 1 },
	}
	for _, valid := range createVoids(t) {
		for name, edit := range edits {
			void := valid
			edit(&void)
			_, err := verifyEncoded(SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{valid, void}).Encoded)
			require.Equal(t, name == "proof" && valid.Authority == payment.AuthorityUnpayable, err == nil, "%v with an edited %s: %v", valid.Authority, name, err)
		}
	}
}

// R11: after its expiry the target's coin is free for another payment, which the void must not refuse.
func TestVoidExpiresWithItsTarget(t *testing.T) {
	expired := createPayment(0, 100)
	_, err := verifyEncoded(SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{payment.NewUnpayableVoid(&expired.Signed)}).Encoded)
	require.ErrorContains(t, err, "expires_at")
}
