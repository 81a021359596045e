package checkpoint

import "voltra.dev/voltra/internal/lane"

// testReviewer implements Reviewer for a validator without locks.
type testReviewer struct{ vetoErr error }

func (r *testReviewer) CheckFinalPayments(*Proposal, []*lane.Sealed) error { return r.vetoErr }
func (*testReviewer) CloseRivals(*Proposal, []*lane.Sealed)                {}
func (*testReviewer) GetDecidedEntries() map[EntryKey]bool                 { return nil }
func (*testReviewer) IsRecovering() bool                                   { return false }

func (*testReviewer) CheckProvisional(*Proposal, []*lane.Sealed) ([]EntryKey, error) {
	return nil, nil
}
