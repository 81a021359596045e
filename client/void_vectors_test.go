package client

import (
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// signWithEdgePoints returns a signature that needs ZIP-215: the key is the base point plus a point of order 8, and commitment has a small order.
func signWithEdgePoints(network payment.NetworkID, fields payment.Payment, commitment []byte) *payment.Signed {
	(*curve.CompressedEdwardsY)(&fields.Payer).SetEdwardsPoint(new(curve.EdwardsPoint).Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[1]))
	id := fields.ComputeID(network)
	challenge := sha512.Sum512(slices.Concat(commitment, fields.Payer[:], id[:]))
	response := requireValue(requireValue(scalar.NewFromBytesModOrderWide(challenge[:])).MarshalBinary())
	return &payment.Signed{Payment: fields, Signature: payment.Signature(slices.Concat(commitment, response))}
}

// buildVoidVectors returns a void of each authority for payments of test wallet 0 to test wallet 1, and the payee's voids of edge cases.
func buildVoidVectors(t *testing.T, network payment.NetworkID) (vectors []object) {
	payer, payee := payment.NewKey(genesis.DeriveTestWalletSeed(0)), payment.NewKey(genesis.DeriveTestWalletSeed(1))
	secret := payment.Secret{1, 2, 3}
	addVector := func(target *payment.Signed, void payment.Void) {
		if err := void.Verify(network); err != nil {
			t.Errorf("authority %v: %v", void.Authority, err)
		}
		id := target.ComputeID(network)
		vectors = append(vectors, object{
			"authority": void.Authority, "payment": *target, "payment_id": id, "payer_test_wallet": 0, "payee_test_wallet": 1,
			"secret": secret, "void_digest": payment.ComputeVoidDigest(id), "body": void,
		})
	}
	fields := payment.Payment{Sequence: 7, Payee: payee.GetAddress(), Amount: 350, ExpiresAt: 1893456000, Reference: payment.DeriveReference(secret)}
	target, _ := payer.Sign(network, fields)
	addVector(&target, payment.NewUnpayableVoid(&target))
	addVector(&target, requireValue(payer.SignVoid(network, &target)))
	addVector(&target, requireValue(payee.SignVoid(network, &target)))
	addVector(&target, requireValue(secret.SignVoid(network, &target)))

	secret = payment.Secret([]byte(payment.KeySecretPrefix + "seed of a reference key."))
	fields.Reference = payment.DeriveReference(secret)
	target, _ = payer.Sign(network, fields)
	addVector(&target, requireValue(secret.SignVoid(network, &target)))

	// R is a point of order 8, the identity with a sign bit, and the identity with y = p + 1.
	orderEight := new(curve.CompressedEdwardsY).SetEdwardsPoint(curve.EIGHT_TORSION[3])
	for _, commitment := range [][]byte{orderEight[:], {1, 31: 0x80}, slices.Concat([]byte{0xee}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f})} {
		edge := signWithEdgePoints(network, fields, commitment)
		addVector(edge, requireValue(payee.SignVoid(network, edge)))
		delete(vectors[len(vectors)-1], "payer_test_wallet")
	}
	return vectors
}
