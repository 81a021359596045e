package ledger

import "fmt"

// CheckSuccessor returns an error if no sequence of checkpoints can lead from s to later. A nil result does not prove that one does.
// An account keeps its index, its sequence number never falls unless it holds the grace, and its balance falls only when that number rises (R10).
func (s *State) CheckSuccessor(later *State) error {
	accountCount, laterCount := s.GetHeader().AccountCount, later.GetHeader().AccountCount
	if laterCount < accountCount {
		return fmt.Errorf("the account count falls from %d to %d", accountCount, laterCount)
	}
	for index := range accountCount {
		before, after := s.GetAccount(index), later.GetAccount(index)
		switch {
		case index >= s.opening.CountAccounts() && s.GetKey(index) != later.GetKey(index):
			return fmt.Errorf("the key of account %d changes from %s to %s", index, s.GetKey(index), later.GetKey(index))
		case after.NextSequence < before.NextSequence && s.GetKey(index) != captureGraceAddress:
			return fmt.Errorf("the sequence number of %s falls from %d to %d", s.GetKey(index), before.NextSequence, after.NextSequence)
		case after.NextSequence == before.NextSequence && after.Balance < before.Balance:
			return fmt.Errorf("the balance of %s falls from %d to %d without a payment", s.GetKey(index), before.Balance, after.Balance)
		}
	}
	return nil
}
