package fastpath

import (
	"maps"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// R21. Beyond the fault bound, liars can name a batch with an invalid signature of a payment, which is *forged*.
// No vote or attestation may follow its failed verification, whether that precedes or follows their statuses.

type forgeryState struct {
	// epochs holds the epoch of each forged batch by its hash. The lanes' budgets bound its size.
	epochs map[protocol.Hash]uint64
	// adopted is a forged batch that was adopted while a job verified it.
	adopted *lane.Sealed
}

func (e *Engine) recordForgery(live *liveLane, sealed *lane.Sealed) {
	state := &e.lanes.forgeries
	if state.epochs == nil {
		state.epochs = map[protocol.Hash]uint64{}
	}
	maps.DeleteFunc(state.epochs, func(_ protocol.Hash, epoch uint64) bool { return epoch < e.epochs[0].number })
	state.epochs[sealed.Hash] = sealed.Epoch
	if held := live.chain.Find(sealed.Height); held != nil && held.Hash == sealed.Hash {
		state.adopted = sealed
	}
}

// IsForged reports whether this validator has found an invalid signature of a payment in the batch of a live epoch with hash.
func (e *Engine) IsForged(hash protocol.Hash) bool {
	_, isForged := e.lanes.forgeries.epochs[hash]
	return isForged
}

// GetAdoptedForgery returns nil unless the completion of a job has found an adopted batch forged. The caller must then stop the Engine.
func (e *Engine) GetAdoptedForgery() *lane.Sealed { return e.lanes.forgeries.adopted }
