package gateway

import (
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// torsionKeyring adds points of small order to the key and the R of a fixture's validator. ZIP-215 accepts its signatures.
type torsionKeyring struct {
	protocol.Keyring
	secret                        *scalar.Scalar
	keyTorsion, commitmentTorsion int
}

func newTorsionKeyring(validator protocol.ValidatorIndex, keyTorsion, commitmentTorsion int) torsionKeyring {
	seed := [32]byte{byte(validator)}
	expanded := sha512.Sum512(seed[:])
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	secret, _ := scalar.NewFromBytesModOrder(expanded[:32])
	return torsionKeyring{secret: secret, keyTorsion: keyTorsion, commitmentTorsion: commitmentTorsion}
}

func encodeWithTorsion(multiple *scalar.Scalar, torsion int) [32]byte {
	point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiple)
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(point.Add(point, curve.EIGHT_TORSION[torsion]))
}

func (k torsionKeyring) Sign(digest protocol.Hash) (signature payment.Signature) {
	nonce := scalar.NewFromUint64(7)
	key, commitment := encodeWithTorsion(k.secret, k.keyTorsion), encodeWithTorsion(nonce, k.commitmentTorsion)
	challenge := sha512.Sum512(slices.Concat(commitment[:], key[:], digest[:]))
	response, _ := scalar.NewFromBytesModOrderWide(challenge[:])
	copy(signature[:], commitment[:])
	_ = response.Add(response.Mul(response, k.secret), nonce).ToBytes(signature[32:])
	return signature
}

func TestCollectionPassesOnNoSignatureWithTorsion(t *testing.T) {
	const faulty = 9
	for _, torsions := range [][2]int{{0, 0}, {0, 1}, {0, 2}, {0, 4}, {1, 0}, {4, 0}, {4, 4}} {
		f, signer := newFixture(t), newTorsionKeyring(faulty, torsions[0], torsions[1])
		publicKeys := slices.Clone(f.config.Members.GetPublicKeys())
		publicKeys[faulty] = encodeWithTorsion(signer.secret, signer.keyTorsion)
		f.config.Keyring, f.Keyrings[faulty] = keyring.New([32]byte{}, publicKeys), signer
		f.startGateway(f.config) // The collector copies the keyring.
		if !f.config.Keyring.Verify(protocol.SignedDigest{Signer: faulty, Signature: signer.Sign(protocol.Hash{})}) {
			t.Fatalf("torsions %v: the signature fails ZIP-215", torsions)
		}
		signed := f.CreatePayment(1)
		f.submitPayment(signed, testAttestors...)
		f.runFor(validatortest.TickInterval)
		f.expectRequestsAtFirstEntry(signed)
		f.DecidePayment(0, signed)
		for _, attestor := range firstAttestors {
			f.sendAttestation(attestor, attestor, payment.Outcome{ID: signed.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch})
		}
		f.runFor(validatortest.TickInterval)
		attestations := f.takeOnlyReply().Attestations
		isIncluded := slices.ContainsFunc(attestations, func(attestation payment.Attestation) bool { return attestation.Validator == faulty })
		if expected := torsions == [2]int{}; len(attestations) == 0 || isIncluded != expected {
			t.Errorf("torsions %v: %d attestations include the signer: %t, expected %t", torsions, len(attestations), isIncluded, expected)
		}
	}
}
