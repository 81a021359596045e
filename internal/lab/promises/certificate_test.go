package promises

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

func TestCertificateNeedsAQuorumForTheRoot(t *testing.T) {
	v := &verifier{members: &membership.Configuration{Parameters: params.Parameters{Quorum: 4}}}
	root := [32]byte{1}
	certificate := agreement.Certificate{Epoch: 8, View: 300, PreviousRoot: root, ProposalHash: [32]byte{2}}
	digest := certificate.ComputeDigest(v.members.NetworkID, agreement.PhaseCommit)
	for signer := range uint16(5) {
		seed := [32]byte{byte(signer)}
		key := ed25519.NewKeyFromSeed(seed[:])
		v.members.Validators = append(v.members.Validators, membership.Validator{Validator: genesis.Validator{PublicKey: [32]byte(key[32:])}})
		certificate.Signers = append(certificate.Signers, signer)
		certificate.Signatures = append(certificate.Signatures, payment.Signature(ed25519.Sign(key, digest[:])))
		require.Equal(t, signer >= 3, v.isCertified(7, root, certificate.Encode()), "%d signers", signer+1)
	}
	require.False(t, v.isCertified(8, root, certificate.Encode()))
	require.False(t, v.isCertified(7, [32]byte{3}, certificate.Encode()))
	certificate.Signatures[4][0]++
	require.False(t, v.isCertified(7, root, certificate.Encode()))
}
