package ledger

import (
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

var captureGraceAddress = payment.GetCaptureGraceAddress()

// GetCaptureGrace implements Ledger.
func (s *State) GetCaptureGrace() payment.CaptureGrace {
	return payment.DecodeCaptureGrace(s.GetRegister(&captureGraceAddress))
}

// advanceCaptureGrace adds the grace to registers if the checkpoint with timeMillis changes it (R25). The time of snapshot 0 is no checkpoint's.
func (s *State) advanceCaptureGrace(registers registerValues, timeMillis uint64) {
	previous := s.GetHeader()
	if previous.Number == 0 || s.GetGovernance().Current.ProtocolVersion < wire.Version10 {
		return
	}
	grace := s.GetCaptureGrace()
	if next := grace.AdvanceTime(previous.TimeMillis/1000, timeMillis/1000); next != grace {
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
