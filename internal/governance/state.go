// Package governance decides which validators come next. Its [State] is part of each snapshot, proposals carry its signed
// operations, and [State.ApplyCheckpoint] is a deterministic function of both (R12, R20). It does no I/O and reads no clock.
//
// A quorum of the seats, or its council, admits a candidate. The candidate follows as an observer, and declares itself ready. The next
// checkpoint without a pending configuration then schedules one. docs/formats/membership.md has the encodings.
package governance

import (
	"slices"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/membership"
)

// Candidate is an admitted validator that does not vote yet. If a Seat has its SeatID, it replaces the keys of that seat.
type Candidate struct {
	membership.Validator
	// AdmittedAt is a checkpoint. ReadySince is that of its KindReady, or 0.
	AdmittedAt, ReadySince uint64
	// LeavingSince is the checkpoint that has expelled a newcomer of Pending, or 0.
	LeavingSince uint64
}

// State is immutable. A validator of the genesis has an empty Address in it, because genesis files can differ in their addresses.
type State struct {
	// Current certifies the snapshot of this State. Pending is nil, or its irrevocable successor.
	Current, Pending *membership.Configuration
	// Seats is indexed like Current.Validators.
	Seats []Seat
	// Candidates is in the order of admission, and includes the newcomers of Pending.
	Candidates []Candidate
	// Retired holds the validators that the last change has removed. They can still follow, and so learn of that.
	Retired []membership.Validator
	// Motions holds the open motions, oldest first.
	Motions    []Motion
	Council    Council
	NextSeatID membership.SeatID
	NextPeerID membership.PeerID
	// UpgradableSince is the checkpoint since which enough seats have supported the next wire version, or 0.
	UpgradableSince uint64
	// Timestamps maps the first checkpoint of each running duration to a time after its certificate, in Unix milliseconds.
	Timestamps map[uint64]uint64
}

// NewState returns the State of every snapshot before the first valid operation.
func NewState(network *genesis.Genesis) *State {
	count := len(network.Validators)
	s := &State{Current: membership.NewGenesisConfiguration(network), NextSeatID: membership.SeatID(count), NextPeerID: membership.PeerID(count)}
	for index := range s.Current.Validators {
		s.Current.Validators[index].Address = ""
		s.Seats = append(s.Seats, Seat{Validator: s.Current.Validators[index]})
	}
	return s
}

// cloneState returns a State whose lists and their elements can be modified, except for the slices inside a Motion, Council.PassedAt and Timestamps.
func (s *State) cloneState() *State {
	clone := *s
	clone.Seats, clone.Candidates, clone.Motions = slices.Clone(s.Seats), slices.Clone(s.Candidates), slices.Clone(s.Motions)
	clone.Council.Members = slices.Clone(s.Council.Members)
	return &clone
}

// Checkpoint is what one checkpoint contributes to the next State.
type Checkpoint struct {
	Number uint64
	// PreviousTimeMillis is the time of the previous checkpoint.
	PreviousTimeMillis uint64
	// PreviousPaymentCount is the number of payments that the previous checkpoint has applied.
	PreviousPaymentCount int
	// Operations are encoded. An invalid one has no effect.
	Operations [][]byte
}

// ApplyCheckpoint returns the State of the next snapshot. It returns s itself if nothing changes.
func (s *State) ApplyCheckpoint(checkpoint Checkpoint) *State {
	for _, encoded := range checkpoint.Operations {
		if next, err := s.ApplyOperation(checkpoint.Number, checkpoint.PreviousTimeMillis, encoded); err == nil {
			s = next
		}
	}
	s = s.executeDueMotions(checkpoint).dropExpired(checkpoint).updateTimestamps(checkpoint) // A boundary has the rules of the configuration that it ends.
	return s.activatePending(checkpoint.Number).updateUpgradableSince(checkpoint.Number).scheduleChange(checkpoint)
}

// GetConfiguration returns the configuration of an epoch from 1 to MinNoticeEpochs after the snapshot of s.
func (s *State) GetConfiguration(epoch uint64) *membership.Configuration {
	if s.Pending != nil && epoch >= s.Pending.FirstEpoch {
		return s.Pending
	}
	return s.Current
}

// FindSeat returns nil if no seat has id.
func (s *State) FindSeat(id membership.SeatID) *Seat {
	for index := range s.Seats {
		if s.Seats[index].SeatID == id {
			return &s.Seats[index]
		}
	}
	return nil
}

// FindCandidate returns nil if no candidate has peerID.
func (s *State) FindCandidate(peerID membership.PeerID) *Candidate {
	for index := range s.Candidates {
		if s.Candidates[index].PeerID == peerID {
			return &s.Candidates[index]
		}
	}
	return nil
}

// ListPeers returns the seats, the candidates and the retired validators. Their peer IDs and voting keys are distinct.
func (s *State) ListPeers() []membership.Validator {
	peers := make([]membership.Validator, 0, len(s.Seats)+len(s.Candidates)+len(s.Retired))
	for index := range s.Seats {
		peers = append(peers, s.Seats[index].Validator)
	}
	for index := range s.Candidates {
		peers = append(peers, s.Candidates[index].Validator)
	}
	return append(peers, s.Retired...)
}
