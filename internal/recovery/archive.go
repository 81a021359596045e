package recovery

import (
	"fmt"
	"math"

	"voltra.dev/voltra/internal/protocol"
)

// R16. A validator's archive can outlast its data directory. The host restores the archived checkpoints, so no recovery may form others.

// These results of Env.GetArchivedNumber stand for an archive that can hold any checkpoint.
const (
	ArchiveOpening uint64 = math.MaxUint64 - 1
	ArchiveFailed  uint64 = math.MaxUint64
)

// isArchived reports whether this validator's archive can have the checkpoint of epoch.
func (m *Machine) isArchived(epoch uint64) bool {
	return epoch <= m.env.GetArchivedNumber()
}

// isBehindArchive reports whether the start must wait for the archive, also after a vouch.
// A failed archive blocks only a recovery with lost votes, because its failure can be permanent.
// The disk of an opening archive can hang, so without a vouch that archive counts as failed after StalledNetworkTimeout.
func (m *Machine) isBehindArchive() bool {
	number := m.env.GetArchivedNumber()
	if number == ArchiveOpening && !m.config.IsVouched {
		return m.env.GetTime().Sub(m.startedAt) < StalledNetworkTimeout
	}
	return number > m.getAppliedNumber() && number != ArchiveFailed
}

func (m *Machine) describeArchiveWait() string {
	number := m.env.GetArchivedNumber()
	if number >= ArchiveOpening {
		return "the archive is opening, and can hold checkpoints that the data directory lacks"
	}
	description := fmt.Sprintf("the archive has checkpoint %d and the data directory only %d, so the validator first catches up or restores the directory", number, m.getAppliedNumber())
	if m.config.IsVouched {
		description = "the vouch is refused for this checkpoint: " + description + "; vouch again after a restore"
	}
	return description + `; see "Restore from an archive" in docs/operations.md`
}

// withheldHash marks the answer of a host that runs no replica. It is the hash of no proposal, so wire version 9 reads a plain denial.
var withheldHash = protocol.Hash{0: 1, 31: 0xff}

// WithholdApproval returns the answer of a validator that runs no replica, or nil unless message requests an approval.
func WithholdApproval(message []byte) []byte {
	epoch, isValid := decodeApprovalRequest(message)
	if !isValid {
		return nil
	}
	return encodeApproval(epoch, Approval{IsRequired: true, ProposalHash: withheldHash})
}

// AnnounceExit returns the last answer of a process that has answered request with WithholdApproval.
// A requester that skips offline validators then skips this one too, unless a replica has given a binding answer.
func AnnounceExit(request []byte) []byte {
	epoch, _ := decodeApprovalRequest(request)
	return encodeApproval(epoch, Approval{IsRequired: true, CanExpire: true})
}

// WaiveApproval returns the answer of a validator whose state ends with lastKnownEpoch, or nil unless message requests an approval for a later epoch.
func WaiveApproval(message []byte, lastKnownEpoch uint64) []byte {
	epoch, isValid := decodeApprovalRequest(message)
	if !isValid || epoch <= lastKnownEpoch {
		return nil
	}
	return encodeApproval(epoch, Approval{})
}
