package attestation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// attestRivalAfterChange returns the attested outcomes of a rival. The first quorum of the validators has certified
// its spender, of which countKept then keep their keys. The change also reverses the indexes.
func attestRivalAfterChange(t *testing.T, countKept func(*membership.Configuration) int, editProofs ...func(*SpendProof)) []payment.Status {
	f := newFixture(t)
	rival := f.CreatePayment(1, validatortest.SetAmount(2))
	proof, present := f.applyWithProof(f.CreatePayment(1), f.Members.Parameters.Quorum), *f.Members
	for _, editProof := range editProofs {
		editProof(proof)
	}
	f.ApplyCheckpoint()
	present.Number, present.FirstEpoch, present.Validators = 1, f.Ledger.GetHeader().Number+1, slices.Clone(present.Validators)
	for index := countKept(f.Members); index < f.Members.Parameters.Quorum; index++ {
		present.Validators[index].PublicKey = keyring.DerivePublicKey([32]byte{byte(index), 99})
	}
	slices.Reverse(present.Validators)
	f.config.Keyring = keyring.New([32]byte{}, present.GetPublicKeys())
	attestor := NewAttestor(f.config)
	NewSpendProofVerifier(attestor, func(epoch uint64) *membership.Configuration {
		if epoch < present.FirstEpoch {
			return f.Members
		}
		return &present
	}).HandleProof(f.Now, 5, proof.Encode(&rival.Payment))
	return f.takeAttestedStatuses(attestor)
}

func countWithMargin(members *membership.Configuration) int {
	return members.Parameters.FaultyCount + 2
}

func TestSpendProofRefusesARivalAfterAChangeOfTheValidators(t *testing.T) {
	expected := []payment.Status{payment.StatusRefused}
	require.Equal(t, expected, attestRivalAfterChange(t, func(members *membership.Configuration) int { return members.Parameters.Quorum - 1 }), "one replaced key")
	require.Equal(t, expected, attestRivalAfterChange(t, countWithMargin), "f+2 remaining signers")
}

// KB821: the replaced keys can have leaked, and one more key besides the faulty ones.
func TestReplacedKeysProveNoSpend(t *testing.T) {
	require.Empty(t, attestRivalAfterChange(t, func(members *membership.Configuration) int { return members.Parameters.FaultyCount + 1 }))
	require.Empty(t, attestRivalAfterChange(t, countWithMargin, func(proof *SpendProof) {
		certificate, err := agreement.DecodeCertificate(proof.Receipt.Certificate)
		require.NoError(t, err)
		certificate.Signatures[0] = certificate.Signatures[1]
		proof.Receipt.Certificate = certificate.Encode()
	}), "a forged signature of a present member")
}

func TestSpendProofRefusesARivalAfterAllSignersHaveLeft(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB710", "attested outcomes") {
		return
	}
	require.Equal(t, []payment.Status{payment.StatusRefused}, attestRivalAfterChange(t, func(*membership.Configuration) int { return 0 }), "attested outcomes")
}
