package receipt

import (
	"fmt"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// VerifyChange checks that a quorum of previous, whose keys keyring has, has certified the boundary to change.Configuration (R20).
func VerifyChange(previous *membership.Configuration, keyring protocol.Keyring, change *membership.Change) error {
	next := change.Configuration
	if err := previous.CheckSuccessor(next); err != nil {
		return err
	}
	header, err := ledger.DecodeHeader(change.Header)
	if err != nil {
		return fmt.Errorf("decode header: %w", err)
	}
	if header.PendingConfigurationRoot != next.Hash || header.Number+2 != next.FirstEpoch {
		return fmt.Errorf("header %d has the pending configuration %x, expected header %d with %x", header.Number, header.PendingConfigurationRoot, next.FirstEpoch-2, next.Hash)
	}
	return VerifyHeader(previous.NetworkID, previous.Parameters.Quorum, keyring, header, change.Certificate)
}
