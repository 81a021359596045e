package governance

import (
	"fmt"

	"voltra.dev/voltra/internal/membership"
)

// Each validator declares the highest wire version of its binary, and a configuration activates the next version once enough seats support it.
const (
	// promptUpgradePercent of the seats activate a version at once.
	promptUpgradePercent = 95
	// UpgradeWaitEpochs is the time for which a smaller majority waits for the other seats.
	UpgradeWaitEpochs = 14 * EpochsPerDay
)

// Declaration is what the voting key of a seat has declared by KindDeclareVersion.
type Declaration struct {
	// MaxVersion is 0 before the first declaration.
	MaxVersion uint8
	// DeclarationCount is the Operation.Counter of the next one.
	DeclarationCount uint64
}

// GetMaxVersion returns the highest wire version that seat is known to support, which is at least the active one.
func (s *State) GetMaxVersion(seat *Seat) int {
	return max(int(seat.MaxVersion), s.Current.ProtocolVersion)
}

// NewVersionDeclaration returns the unsigned operation by which seat declares maxVersion.
func NewVersionDeclaration(seat *Seat, maxVersion uint8, lastEpoch uint64) Operation {
	return Operation{Kind: KindDeclareVersion, SeatID: seat.SeatID, Counter: seat.DeclarationCount, LastEpoch: lastEpoch, Body: []byte{maxVersion}}
}

func (s *State) declareVersion(operation *Operation) (*State, error) {
	seat := s.FindSeat(operation.SeatID)
	if seat == nil {
		return nil, fmt.Errorf("configuration %d has no seat %d", s.Current.Number, operation.SeatID)
	}
	if len(operation.Body) != 1 {
		return nil, fmt.Errorf("wire version has %d bytes, expected 1", len(operation.Body))
	}
	if err := s.authenticateOperation(operation, seat.PublicKey, seat.DeclarationCount); err != nil {
		return nil, err
	}
	s = s.cloneState()
	s.FindSeat(operation.SeatID).Declaration = Declaration{operation.Body[0], seat.DeclarationCount + 1}
	return s, nil
}

// CountUpgradedSeats returns the number of seats that support the wire version after the active one.
func (s *State) CountUpgradedSeats() (count int) {
	for index := range s.Seats {
		if int(s.Seats[index].MaxVersion) > s.Current.ProtocolVersion {
			count++
		}
	}
	return count
}

// GetUpgradeThresholds returns the upgraded seats that activate a version after UpgradeWaitEpochs, and those that do so at once.
// Both include a quorum of honest validators, so faulty ones that declare a version and then stop cannot halt the network.
func GetUpgradeThresholds(members *membership.Configuration) (minCount, promptCount int) {
	minCount = members.Parameters.Quorum + members.Parameters.FaultyCount
	return minCount, max(minCount, (len(members.Validators)*promptUpgradePercent+99)/100)
}

// updateUpgradableSince follows the declarations and the change of configuration of checkpoint number.
func (s *State) updateUpgradableSince(number uint64) *State {
	minCount, _ := GetUpgradeThresholds(s.Current)
	if isUpgradable := s.CountUpgradedSeats() >= minCount; isUpgradable == (s.UpgradableSince != 0) {
		return s
	} else if s = s.cloneState(); isUpgradable {
		s.UpgradableSince = number
	} else {
		s.UpgradableSince = 0
	}
	return s
}

func (s *State) isUpgradeDue(checkpoint Checkpoint) bool {
	if s.UpgradableSince == 0 {
		return false
	}
	_, promptCount := GetUpgradeThresholds(s.Current)
	if s.CountUpgradedSeats() >= promptCount {
		return s.canDrain(checkpoint, s.UpgradableSince)
	}
	return s.hasElapsed(s.UpgradableSince, UpgradeWaitEpochs, checkpoint) && s.canDrain(checkpoint, s.UpgradableSince+UpgradeWaitEpochs)
}
