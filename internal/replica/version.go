package replica

import (
	"fmt"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/membership"
)

// A Replica runs only a configuration whose wire version this binary supports. A binary that is too old stops.
// One that is too new follows as an observer, because a configuration that it has not heard of can have activated its version.

func (s *Supervisor) checkVersion(latest *membership.Configuration) error {
	if latest.ProtocolVersion > int(s.config.Versions.Max) {
		return fmt.Errorf("the network uses wire version %d from epoch %d on, and this binary supports %s; install a later release",
			latest.ProtocolVersion, latest.FirstEpoch, s.config.Versions)
	}
	return nil
}

// awaitsVersion reports whether this validator is a member of its latest configuration, but cannot run that.
// It then stores no checkpoint, which could hide a rollback of its disk from the stale test of an earlier binary (R13).
func (s *Supervisor) awaitsVersion() bool {
	members := s.scope.members
	return !s.config.Versions.Contains(members.ProtocolVersion) && members.FindIndex(s.config.Self) >= 0
}

// declareVersion keeps the seat's declaration equal to the highest version of this binary, also after a downgrade.
func (s *Supervisor) declareVersion() {
	state := s.config.Ledger.GetGovernance()
	index := state.Current.FindIndex(s.config.Self)
	if index < 0 || s.member == nil || !s.member.replica.isVoting() || state.GetMaxVersion(&state.Seats[index]) == int(s.config.Versions.Max) {
		return
	}
	operation := governance.NewVersionDeclaration(&state.Seats[index], s.config.Versions.Max, s.config.Ledger.GetHeader().Number+pooledEpochCount)
	s.AddOperation(operation.SignAndEncode(s.config.Genesis.NetworkID, s.config.SignOperation))
}

// isUpgradeDue reports whether the network is set to activate a wire version that this binary lacks.
func (s *Supervisor) isUpgradeDue() bool {
	state := s.config.Ledger.GetGovernance()
	return state.UpgradableSince != 0 && int(s.config.Versions.Max) <= state.Current.ProtocolVersion
}
