package replica

import "voltra.dev/voltra/internal/membership"

// R16 and R20. A certified change whose boundary the ledger has passed without it proves a fork. It is of a chain that
// a restore has discarded, or this validator follows leaked keys. No checkpoint of the other history would ever be compared.

// isBoundaryPassed reports whether a ledger at checkpoint number, whose configuration precedes change, is of another history.
func isBoundaryPassed(number uint64, change *membership.Change) bool {
	return number+1 >= change.Configuration.FirstEpoch
}

// recordContradiction stops this validator once over f peers have sent such a change. One peer's word would let any liar halt a restored network.
func (s *Supervisor) recordContradiction(from membership.PeerID, change *membership.Change) {
	state := &s.changes
	if state.contradictingPeers == nil {
		state.contradictingPeers = map[membership.PeerID]bool{}
	}
	if state.contradictingPeers[from] = true; len(state.contradictingPeers) > s.scope.members.Parameters.FaultyCount {
		s.stopWithChangeConflict(change)
	}
}

// compareStoredChange covers the changes that the host has stored, after which this validator could only wait.
func (s *Supervisor) compareStoredChange() {
	history, number := s.config.Membership, s.config.Ledger.GetGovernance().Current.Number
	if latestNumber := history.GetLatest().Number; latestNumber != s.changes.comparedNumber {
		s.changes.comparedNumber, s.changes.contradictingPeers = latestNumber, nil
		if number < latestNumber && isBoundaryPassed(s.config.Ledger.GetHeader().Number, history.GetChange(number+1)) {
			s.stopWithChangeConflict(history.GetChange(number + 1))
		}
	}
}

func (s *Supervisor) stopWithChangeConflict(change *membership.Change) {
	if s.hasConflict() {
		return
	}
	s.config.Conflict = &Conflict{Checkpoint: change.Configuration.FirstEpoch - 1, Certificate: change.Certificate, Configuration: change.Configuration.Number}
	if s.member != nil {
		s.member.replica.stopWithConflict(s.config.Conflict)
	}
}
