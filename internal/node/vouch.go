package node

import (
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
)

// pendingVouch keeps an operator's vouch until the validator is ready (R13). The store reports a vouch
// to one Open only, and a state sync opens it again.
type pendingVouch struct{ isPending bool }

// recordOpen reports whether the replica of this Open is vouched for. Damage that the Open has found ends the vouch.
func (v *pendingVouch) recordOpen(recovery *storage.Recovery) bool {
	v.isPending = (v.isPending || recovery.IsVouched) && !recovery.IsStale
	return v.isPending
}

func (v *pendingVouch) recordStatus(status *replica.Status) {
	v.isPending = v.isPending && !status.IsReady
}
