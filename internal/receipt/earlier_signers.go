package receipt

import (
	"fmt"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// VerifyEarlierHeader is VerifyHeader for a certificate of the configuration earlier. It relies on no key that present lacks, because that
// can have leaked: over f+1 members of present must have signed. One of them is honest, and has applied the checkpoint of header (R12).
// keyring has the keys of present.
func VerifyEarlierHeader(earlier, present *membership.Configuration, keyring protocol.Keyring, header *ledger.Header, encodedCertificate []byte) error {
	certificate, err := agreement.DecodeCertificate(encodedCertificate)
	if err != nil {
		return fmt.Errorf("certificate %d: %w", header.Number+1, err)
	}
	positions := make(map[[32]byte]int, len(certificate.Signers))
	for position, signer := range certificate.Signers {
		if int(signer) < len(earlier.Validators) {
			positions[earlier.Validators[signer].PublicKey] = position
		}
	}
	remaining := *certificate
	remaining.Signers, remaining.Signatures = nil, nil
	for index := range present.Validators {
		if position, hasSigned := positions[present.Validators[index].PublicKey]; hasSigned {
			remaining.Signers = append(remaining.Signers, protocol.ValidatorIndex(index))
			remaining.Signatures = append(remaining.Signatures, certificate.Signatures[position])
		}
	}
	requiredCount := min(present.Parameters.FaultyCount+2, present.Parameters.Quorum)
	return VerifyHeader(present.NetworkID, requiredCount, keyring, header, remaining.Encode())
}
