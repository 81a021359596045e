package ledger

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

var captureGraceAddress = payment.GetCaptureGraceAddress()

// GetCaptureGrace implements Ledger.
func (s *State) GetCaptureGrace() payment.CaptureGrace {
	return payment.DecodeCaptureGrace(s.GetRegister(&captureGraceAddress))
}

// computeNextGrace returns the grace after a next checkpoint with timeMillis.
func computeNextGrace(state Ledger, timeMillis uint64) payment.CaptureGrace {
	header := state.GetHeader()
	return state.GetCaptureGrace().AdvanceTime(header.GetTimeFloorMillis(1)/1000, header.TimeMillis/1000, timeMillis/1000)
}

// IsExpiredByClock reports whether entry has expired by a validator's own clock (R11). A void gives an expired payment its refusal, and so has not.
// From wire version 10 on, a capture has the grace that a checkpoint at nowMillis would leave (R25).
func IsExpiredByClock(state Ledger, wireVersion int, entry *lane.Payment, nowMillis uint64) bool {
	if entry.Kind == payment.KindCapture && wireVersion >= wire.Version10 && lane.IsExpired(entry.ExpiresAt, nowMillis) {
		return entry.ExpiresAt <= computeNextGrace(state, nowMillis).GetCaptureTime(nowMillis/1000)
	}
	return lane.IsExpired(entry.ExpiresAt, nowMillis) && !entry.IsVoid()
}

// advanceCaptureGrace adds the grace to registers if the checkpoint with timeMillis changes it (R25). The time of snapshot 0 is no checkpoint's.
func (s *State) advanceCaptureGrace(registers registerValues, timeMillis uint64) {
	if s.GetHeader().Number == 0 || s.GetGovernance().Current.ProtocolVersion < wire.Version10 {
		return
	}
	if next := computeNextGrace(s, timeMillis); next != s.GetCaptureGrace() {
		registers[captureGraceAddress] = next.EncodeRegister()
	}
}

// createGraceRegister adds the grace to registers before any reserve can depend on it, because an absent account has no proof (R25).
// registers holds all others that the checkpoint sets. A network that has started before wire version 10 can have reserves already.
func (s *State) createGraceRegister(registers registerValues) {
	canHaveReserve := len(registers) > 0 || s.genesisWireVersion < wire.Version10
	if !canHaveReserve || s.GetGovernance().Current.ProtocolVersion < wire.Version10 {
		return
	}
	_, isSet := registers[captureGraceAddress]
	if _, exists := s.FindIndex(&captureGraceAddress); !exists && !isSet {
		registers[captureGraceAddress] = 0
	}
}
