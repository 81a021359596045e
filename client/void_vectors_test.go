package client

import (
	"testing"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// buildVoidVectors returns a void of each authority for one payment of test wallet 0 to test wallet 1.
func buildVoidVectors(t *testing.T, network payment.NetworkID) (vectors []object) {
	payer, payee := payment.NewKey(genesis.DeriveTestWalletSeed(0)), payment.NewKey(genesis.DeriveTestWalletSeed(1))
	secret := payment.Secret{1, 2, 3}
	target, id := payer.Sign(network, payment.Payment{
		Sequence: 7, Payee: payee.GetAddress(), Amount: 350, ExpiresAt: 1893456000, Reference: payment.DeriveReference(secret),
	})
	for _, void := range []payment.Void{
		payment.NewUnpayableVoid(&target), requireValue(payer.SignVoid(network, &target)),
		requireValue(payee.SignVoid(network, &target)), requireValue(payment.NewSecretVoid(&target, secret)),
	} {
		if err := void.Verify(network); err != nil {
			t.Errorf("authority %v: %v", void.Authority, err)
		}
		vectors = append(vectors, object{
			"authority": void.Authority, "payment": target, "payment_id": id, "payer_test_wallet": 0, "payee_test_wallet": 1,
			"secret": secret, "void_digest": payment.ComputeVoidDigest(id), "body": void,
		})
	}
	return vectors
}
