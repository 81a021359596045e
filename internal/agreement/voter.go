// Package agreement decides one proposal per epoch (R9) with the two-phase locking rules of HotStuff-2.
//
// The leader of a view collects prepare votes into a lock, then commit votes into the certificate.
// Safety rests on three rules, all in Voter:
//
//  1. A validator votes only in its current view, which never decreases.
//  2. It signs one prepare vote per view, and only for the proposal of its highest lock, if it has one.
//  3. It signs a commit vote only for a lock of the current view, and that lock is durable first.
//
// Two quorums share an honest validator, so a view has at most one lock, and after a certificate
// every later lock is for the same proposal.
//
// The timer view is separate from the current view. A timeout raises only the timer view, which selects
// the leader that receives this validator's view-change vote. The current view rises only on a quorum
// certificate. A validator whose timer ran ahead in a partition can therefore still vote with the others.
package agreement

import (
	"fmt"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	stateVersion = 1
	// The timeout grows by the base timeout every viewsPerTimeoutStep views, up to maxTimeoutSteps times.
	viewsPerTimeoutStep = 4
	maxTimeoutSteps     = 32
	// A view also gets measuredTimeoutFactor times the duration of the last view with a valid proposal.
	// A faulty leader can lengthen that duration, so the result is at most maxMeasuredSteps base timeouts.
	measuredTimeoutFactor = 2
	maxMeasuredSteps      = 3
)

// Config is the fixed input of a Voter.
type Config struct {
	NetworkID    payment.NetworkID
	Epoch        uint64
	PreviousRoot protocol.Hash
	Keyring      protocol.Keyring
	Actions      *protocol.Actions
	RecordKind   wire.RecordKind // of the records that hold the Voter's state
	BaseTimeout  time.Duration   // of view 0
	// PreviousViewDuration is the result of MeasureView for the certificate of the previous epoch, or 0.
	PreviousViewDuration time.Duration
}

// Vote is a signed vote. The Voter has appended the state behind it to Actions.Records,
// so the caller sends it with SendAfterSync (R4).
type Vote struct {
	Phase     Phase
	View      uint32
	Signature payment.Signature
}

// Voter is one validator's agreement state for one epoch.
type Voter struct {
	config Config

	// Durable state. A zero hash means none in the current view.
	view, timerView            uint32
	preparedHash, proposedHash protocol.Hash
	lock                       *Certificate // the verified prepare certificate of the highest view

	isDirty  bool      // the durable state changed after the last record
	deadline time.Time // of the timer view; zero until StartTimer
	// The timeout grows only with the views from baseView on. The earlier ones do not show that it is too short:
	// they precede this start or ResetTimeout, or the timer has skipped them.
	baseView uint32
	// viewDuration is that of the last view with a valid proposal, which can be of the previous epoch.
	viewDuration time.Duration
	// startTimes holds the times at which the timer began the view before the timer view, and the timer view. Each can be zero.
	startTimes  [2]time.Time
	hasProposal bool // of the timer view
	// hasFailedProposal means that a view with a valid proposal has timed out. One faulty leader can cause that.
	hasFailedProposal bool
}

// NewVoter returns a Voter in view 0.
func NewVoter(config Config) *Voter {
	return &Voter{config: config, viewDuration: config.PreviousViewDuration}
}

// GetView returns the current view: the highest that a verified quorum certificate backs.
func (v *Voter) GetView() uint32 { return v.view }

// GetTimerView returns the view that the timer has reached. It is at least the current view.
func (v *Voter) GetTimerView() uint32 { return v.timerView }

// GetLock returns the prepare certificate of the highest view, or nil.
func (v *Voter) GetLock() *Certificate { return v.lock }

// GetPreparedHash returns the proposal hash of the prepare vote in the current view, or zero.
func (v *Voter) GetPreparedHash() protocol.Hash { return v.preparedHash }

// GetTimeout returns the duration of view.
func (v *Voter) GetTimeout(view uint32) time.Duration {
	base := v.config.BaseTimeout
	growth := base * time.Duration(min(view-min(view, v.baseView), maxTimeoutSteps*viewsPerTimeoutStep)) / viewsPerTimeoutStep
	return max(base+growth, min(measuredTimeoutFactor*v.viewDuration, maxMeasuredSteps*base))
}

// RecordProposal tells that view has a valid proposal. From the second such view that times out, the next view gets more time.
func (v *Voter) RecordProposal(view uint32) { v.hasProposal = v.hasProposal || view == v.timerView }

// MeasureView returns the time since the timer began view, or 0 unless that is one of its last two.
func (v *Voter) MeasureView(now time.Time, view uint32) time.Duration {
	if index := view + 1 - v.timerView; index < uint32(len(v.startTimes)) && !v.startTimes[index].IsZero() {
		return now.Sub(v.startTimes[index])
	}
	return 0
}

// StartTimer starts the view timer, unless it is running.
func (v *Voter) StartTimer(now time.Time) {
	if v.deadline.IsZero() {
		v.deadline, v.startTimes[1] = now.Add(v.GetTimeout(v.timerView)), now
	}
}

// ResetTimeout gives the timer view the base timeout, from now at the latest.
func (v *Voter) ResetTimeout(now time.Time) {
	v.baseView, v.viewDuration, v.startTimes = v.timerView, 0, [2]time.Time{}
	if deadline := now.Add(v.config.BaseTimeout); v.deadline.After(deadline) {
		v.deadline = deadline
	}
}

// ShortenTimeout removes the growth of the timeout beyond about limit, and ends the timer view after limit at the latest.
func (v *Voter) ShortenTimeout(now time.Time, limit time.Duration) {
	for v.baseView+1 < v.timerView && v.GetTimeout(v.timerView-1) >= limit {
		v.baseView++
	}
	if deadline := now.Add(limit); v.deadline.After(deadline) {
		v.deadline = deadline
	}
}

// Tick raises the timer view by one if at most earlyBy of its timeout remains.
func (v *Voter) Tick(now time.Time, earlyBy time.Duration) {
	if !v.deadline.IsZero() && v.deadline.Sub(now) <= earlyBy {
		v.AdvanceTimer(now, v.timerView+1)
	}
}

// AdvanceTimer raises the timer view to view, and restarts a running timer.
func (v *Voter) AdvanceTimer(now time.Time, view uint32) {
	if view <= v.timerView || view > MaxView {
		return
	}
	if v.hasProposal && v.hasFailedProposal {
		v.viewDuration = max(v.viewDuration, v.MeasureView(now, v.timerView))
	}
	v.hasFailedProposal = v.hasFailedProposal || v.hasProposal
	var previousStart time.Time
	if view == v.timerView+1 {
		previousStart = v.startTimes[1]
	}
	v.baseView += view - v.timerView - 1
	v.timerView, v.isDirty, v.hasProposal = view, true, false
	if !v.deadline.IsZero() {
		v.deadline, v.startTimes = now.Add(v.GetTimeout(view)), [2]time.Time{previousStart, now}
	}
}

// EnterView raises the current view. The caller has verified a quorum certificate of view.
func (v *Voter) EnterView(now time.Time, view uint32) {
	if view <= v.view {
		return
	}
	v.view, v.preparedHash, v.proposedHash, v.isDirty = view, protocol.Hash{}, protocol.Hash{}, true
	v.AdvanceTimer(now, view)
}

// ObserveLock adopts a verified prepare certificate if its view is above that of the held lock.
func (v *Voter) ObserveLock(now time.Time, lock *Certificate) {
	if v.lock == nil || lock.View > v.lock.View {
		v.lock, v.isDirty = lock, true
		v.EnterView(now, lock.View)
	}
}

// BeginProposal reports whether the leader can propose proposalHash in view, and records that it does.
// It permits one proposal per view, also across a restart.
func (v *Voter) BeginProposal(view uint32, proposalHash protocol.Hash) bool {
	if view != v.view || !v.assignOnce(&v.proposedHash, proposalHash) {
		return false
	}
	v.appendState()
	return true
}

// SignViewChange returns a view-change vote, if the timer has reached view.
func (v *Voter) SignViewChange(view uint32) (Vote, bool) {
	if view > v.timerView {
		return Vote{}, false
	}
	return v.signVote(PhaseViewChange, view, protocol.Hash{}), true
}

// SignPrepare returns a prepare vote for a valid proposal of view, if rules 1 and 2 of R9 allow it.
func (v *Voter) SignPrepare(view uint32, proposalHash protocol.Hash) (Vote, bool) {
	if view != v.view || (v.lock != nil && v.lock.ProposalHash != proposalHash) || !v.assignOnce(&v.preparedHash, proposalHash) {
		return Vote{}, false
	}
	return v.signVote(PhasePrepare, view, proposalHash), true
}

// SignCommit returns a commit vote for the lock, if rules 1 and 3 of R9 allow it.
func (v *Voter) SignCommit() (Vote, bool) {
	if v.lock == nil || v.lock.View != v.view {
		return Vote{}, false
	}
	return v.signVote(PhaseCommit, v.view, v.lock.ProposalHash), true
}

// assignOnce sets field to hash if it is zero, and reports whether it then equals hash.
func (v *Voter) assignOnce(field *protocol.Hash, hash protocol.Hash) bool {
	if *field == (protocol.Hash{}) {
		*field, v.isDirty = hash, true
	}
	return *field == hash
}

func (v *Voter) signVote(phase Phase, view uint32, proposalHash protocol.Hash) Vote {
	v.appendState() // R4
	subject := Certificate{Epoch: v.config.Epoch, View: view, PreviousRoot: v.config.PreviousRoot, ProposalHash: proposalHash}
	return Vote{Phase: phase, View: view, Signature: v.config.Keyring.Sign(subject.ComputeDigest(v.config.NetworkID, phase))}
}

func (v *Voter) appendState() {
	if !v.isDirty {
		return
	}
	v.isDirty = false
	payload := wire.AppendUvarint(wire.AppendUvarint([]byte{stateVersion}, v.view), v.timerView)
	payload = append(append(payload, v.preparedHash[:]...), v.proposedHash[:]...)
	v.config.Actions.AppendRecord(v.config.Epoch, v.config.RecordKind, AppendOptional(payload, v.lock))
}

// Restore replaces the durable state with that of a record. The caller passes records in log order.
func (v *Voter) Restore(payload []byte) error {
	reader := wire.NewReader(payload)
	if version := reader.ReadUint8(); version != stateVersion {
		return fmt.Errorf("agreement state version is %d, expected %d", version, stateVersion)
	}
	restored := Voter{config: v.config, view: uint32(reader.ReadInt(MaxView)), timerView: uint32(reader.ReadInt(MaxView))}
	reader.ReadInto(restored.preparedHash[:])
	reader.ReadInto(restored.proposedHash[:])
	restored.lock = ReadOptional(&reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode agreement state: %w", err)
	}
	restored.baseView = restored.timerView
	*v = restored
	return nil
}
