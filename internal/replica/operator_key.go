package replica

import (
	"slices"

	"voltra.dev/voltra/internal/governance"
)

// setFirstOperatorKey takes a seat of the genesis from its online voting key.
// A later voting key or seat follows a change of the operator key or an expulsion, which can have revoked FirstOperatorKey.
func (s *Supervisor) setFirstOperatorKey() {
	state := s.config.Ledger.GetGovernance()
	index := state.Current.FindIndex(s.config.Self)
	if s.config.FirstOperatorKey == [32]byte{} || index < 0 || s.member == nil || !s.member.replica.isVoting() {
		return
	}
	seat := &state.Seats[index]
	if seat.IsControlledByVotingKey() && slices.Index(s.config.Genesis.GetPublicKeys(), seat.PublicKey) == int(seat.SeatID) {
		operation := governance.Operation{
			Kind: governance.KindSetOperatorKey, SeatID: seat.SeatID, Counter: seat.Counter,
			LastEpoch: s.config.Ledger.GetHeader().Number + pooledEpochCount, Body: s.config.FirstOperatorKey[:],
		}
		s.AddOperation(operation.SignAndEncode(s.config.Genesis.NetworkID, s.config.SignOperation))
	}
}
