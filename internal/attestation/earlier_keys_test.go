package attestation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func TestSpendProofRefusesARivalAfterAChangeOfTheValidators(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB710", "attested outcomes after a signer has replaced its key") {
		return
	}
	// attestRival replaces the key of one validator after the first quorum of them has certified the spender.
	attestRival := func(replacedIndex int) []payment.Status {
		f := newFixture(t)
		rival := f.CreatePayment(1, validatortest.SetAmount(2))
		proof := f.applyWithProof(f.CreatePayment(1), f.Members.Parameters.Quorum)
		publicKeys := f.Members.GetPublicKeys()
		publicKeys[replacedIndex] = keyring.DerivePublicKey([32]byte{validatortest.ValidatorCount})
		f.config.Keyring = keyring.New([32]byte{}, publicKeys)
		attestor := NewAttestor(f.config)
		NewSpendProofVerifier(attestor).HandleProof(f.Now, 5, proof.Encode(&rival.Payment))
		return f.takeAttestedStatuses(attestor)
	}
	expected := []payment.Status{payment.StatusRefused}
	require.Equal(t, expected, attestRival(validatortest.ValidatorCount-1), "control with the key of a validator that has not signed")
	require.Equal(t, expected, attestRival(1), "attested outcomes after a signer has replaced its key")
}
