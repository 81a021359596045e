package trust

import (
	"fmt"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// UpdatePath is the route that serves an UpdateResponse. Its parameter after is a configuration number.
	UpdatePath = "/v1/configurations"
	// ConfigurationHeader is the response header with the number of a gateway's latest configuration. It is absent for the genesis.
	ConfigurationHeader = "Voltra-Configuration"

	formatVersion = 1
	// maxStepCount bounds the hashing for one update.
	maxStepCount = 1024
)

// UpdateResponse is the body of UpdatePath.
type UpdateResponse struct {
	NetworkID payment.NetworkID `json:"network_id"`
	Update    []byte            `json:"update,omitempty" doc:"Absent if there is no later configuration. See docs/formats/membership.md"`
}

// update holds the configurations after previousNumber, and the proof of the membership.Change of the last one.
type update struct {
	previousNumber      uint64
	steps               []step
	header, certificate []byte
}

func (u *update) encode() []byte {
	encoded := append(wire.AppendUvarint([]byte{formatVersion}, u.previousNumber), encodeSteps(u.steps)...)
	return wire.AppendBytes(wire.AppendBytes(encoded, u.header), u.certificate)
}

func decodeUpdate(encoded []byte) (*update, error) {
	reader := wire.NewReader(encoded)
	if reader.ReadUint8() != formatVersion {
		reader.Fail()
	}
	u := &update{previousNumber: reader.ReadUvarint(), steps: readSteps(&reader, maxStepCount), header: reader.ReadBytes(), certificate: reader.ReadBytes()}
	return u, reader.Finish()
}

// checkOverlap returns an error unless the signers of a certificate, whose indexes refer to signerKeys, hold over two fifths of trustedKeys (R22).
func checkOverlap(trustedKeys, signerKeys [][32]byte, encodedCertificate []byte) error {
	certificate, err := agreement.DecodeCertificate(encodedCertificate)
	if err != nil {
		return fmt.Errorf("decode certificate: %w", err)
	}
	hasSigned := make(map[[32]byte]bool, len(certificate.Signers))
	for _, signer := range certificate.Signers {
		if int(signer) < len(signerKeys) {
			hasSigned[signerKeys[signer]] = true
		}
	}
	count, requiredCount := 0, 2*len(trustedKeys)/5+1
	for _, key := range trustedKeys {
		if hasSigned[key] {
			count++
		}
	}
	if count < requiredCount {
		return fmt.Errorf("certificate has %d signers with a trusted key, expected at least %d", count, requiredCount)
	}
	return nil
}

// ApplyUpdate verifies an update, and returns c with its configurations and the header that has proven them.
// If c has them all, it returns c and no header.
func (c *Chain) ApplyUpdate(encoded []byte) (*Chain, *ledger.Header, error) {
	u, err := decodeUpdate(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("decode update: %w", err)
	}
	if u.previousNumber > c.latest.Number {
		return nil, nil, fmt.Errorf("update follows configuration %d, expected at most %d", u.previousNumber, c.latest.Number)
	}
	added := u.steps[min(c.latest.Number-u.previousNumber, uint64(len(u.steps))):]
	if len(added) == 0 {
		return c, nil, nil
	}
	header, err := ledger.DecodeHeader(u.header)
	if err != nil {
		return nil, nil, fmt.Errorf("decode header: %w", err)
	}
	if firstEpoch := added[len(added)-1].FirstEpoch; header.Number+2 != firstEpoch || firstEpoch <= c.latest.FirstEpoch {
		return nil, nil, fmt.Errorf("update has the first epoch %d, expected %d and above %d", firstEpoch, header.Number+2, c.latest.FirstEpoch)
	}
	// The certificate comes first, so that a forged update causes no hashing of keys.
	signers := c.latest
	if len(added) > 1 {
		signers = buildConfiguration(c.latest.keys, added[:len(added)-1])
	}
	if err := checkOverlap(c.latest.keys, signers.keys, u.certificate); err != nil {
		return nil, nil, err
	}
	if err := receipt.VerifyHeader(c.NetworkID, signers.Parameters.Quorum, signers.Keyring, header, u.certificate); err != nil {
		return nil, nil, err
	}
	next := c.appendSteps(added)
	if next.latest.Hash != header.PendingConfigurationRoot {
		return nil, nil, fmt.Errorf("configuration %d has the hash %x, expected %x", next.latest.Number, next.latest.Hash, header.PendingConfigurationRoot)
	}
	return next, header, nil
}

// FetchUpdates applies the results of fetchUpdate until one adds nothing. It returns the extended chain and the updates that lead to it.
func (c *Chain) FetchUpdates(fetchUpdate func(previousNumber uint64) ([]byte, error)) (*Chain, [][]byte, error) {
	var updates [][]byte
	for {
		encoded, err := fetchUpdate(c.latest.Number)
		if err != nil || len(encoded) == 0 {
			return c, updates, err
		}
		next, header, err := c.ApplyUpdate(encoded)
		if header == nil {
			return c, updates, err
		}
		c, updates = next, append(updates, encoded)
	}
}
