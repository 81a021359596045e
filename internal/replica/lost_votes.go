package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R16. Validators with lost votes can be a quorum without a survivor, whose veto would then have no effect.
// So each signs a prepare vote only with the *approval* of every running validator that holds a lock or a final payment.
//
//	approval request: epoch
//	approval:         epoch, is required, can expire, the hash of the approved proposal or zero
const (
	// The interval between requests to a validator whose approval is missing grows with the validator count.
	baseApprovalInterval, approvalIntervalPerValidator = 100 * time.Millisecond, 400 * time.Microsecond
	// maxLockRetentionViews is the number of views with a proposal in which an approval also requires the locks that are not final here.
	// Their entries can have been final on the lost disks, but R15 can forbid to keep them.
	maxLockRetentionViews = 12
	// statusOmissionDelay is the time without a checkpoint after which omitsStatuses can hold. The view timeout is still short then.
	statusOmissionDelay = 20 * time.Second
)

type lostVoteState struct {
	// remainingCount is the number of checkpoints that must form before lost votes no longer bind this validator.
	remainingCount int
	approvals      map[protocol.ValidatorIndex]approval
	// quorumTime is when a quorum had answered, or zero.
	quorumTime                  time.Time
	requestedAt, requestedAllAt time.Time

	// requestedEpochs holds the requests of other validators since the last tick.
	requestedEpochs map[protocol.ValidatorIndex]uint64
}

// approval is the latest answer of one validator.
type approval struct {
	isRequired, canExpire bool
	receivedAt            time.Time
	proposalHash          protocol.Hash
}

func (r *Replica) initializeLostVotes() {
	r.restart.lostVotes = lostVoteState{approvals: map[protocol.ValidatorIndex]approval{r.config.Self: {}}, requestedEpochs: map[protocol.ValidatorIndex]uint64{}}
	if r.config.HasLostVotes {
		r.restart.lostVotes.remainingCount, r.lanes.firstOwnEpoch = bindingEpochs, r.epochs[1].number+1
	}
}

func (r *Replica) hasLostVotes() bool { return r.restart.lostVotes.remainingCount > 0 }

// advanceLostVotes runs for each applied checkpoint, with its coordinator. One that was only downloaded can precede the loss.
func (r *Replica) advanceLostVotes() {
	state := &r.restart.lostVotes
	switch {
	case !r.hasLostVotes():
	case r.coordinator.GetLockRank() > 0:
		if state.remainingCount--; state.remainingCount == 0 {
			r.clearLostVotes()
		}
	case state.remainingCount == bindingEpochs: // The lost disk can have sealed batches in the epochs that are now live.
		r.lanes.firstOwnEpoch = r.epochs[1].number + 1
	}
}

func (r *Replica) clearLostVotes() {
	store := r.config.Store
	r.output.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		err := store.ClearLostVotes()
		return func(time.Time) {
			if err != nil {
				r.output.Fatal = fmt.Errorf("clear the mark of lost votes: %w", err)
			}
		}
	})
}

func (r *Replica) getApprovalInterval() time.Duration {
	return baseApprovalInterval + time.Duration(len(r.peers))*approvalIntervalPerValidator
}

// requestApprovals also repeats the request to the validators that need give none, because they can restart on another disk.
func (r *Replica) requestApprovals(now time.Time) {
	state := &r.restart.lostVotes
	if !r.hasLostVotes() || now.Sub(state.requestedAt) < r.getApprovalInterval() {
		return
	}
	if state.requestedAt = now; now.Sub(state.requestedAllAt) >= maxQueryInterval {
		state.requestedAllAt = now
	}
	var targets []protocol.ValidatorIndex
	for peer := range protocol.ValidatorIndex(len(r.peers)) {
		if answer, hasAnswered := state.approvals[peer]; peer != r.config.Self && (!hasAnswered || answer.isRequired || state.requestedAllAt.Equal(now)) {
			targets = append(targets, peer)
		}
	}
	if len(targets) > 0 {
		r.output.Send(wire.NewMessage(checkpoint.KindApprovalRequest, r.epochs[0].number), targets...)
	}
}

func (r *Replica) handleApprovalRequest(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	if epoch := reader.ReadUvarint(); reader.Finish() == nil {
		r.restart.lostVotes.requestedEpochs[from] = epoch
	}
}

// answerApprovalRequests runs once a tick, so that no peer can multiply its cost.
func (r *Replica) answerApprovalRequests(now time.Time) {
	requestedEpochs := r.restart.lostVotes.requestedEpochs
	if len(requestedEpochs) == 0 {
		return
	}
	isSurvivor := r.tracker.HasFinalPayments() || (!r.restart.isStale && r.voter.HasLocks())
	var proposalHash protocol.Hash
	if isSurvivor {
		proposalHash = r.findApprovedProposal(now)
	}
	// The recovery needs a stale disk only after its veto. Its operator then stops it in order to vouch.
	canExpire := r.restart.isStale && (r.reviewer.vetoedViewCount == 0 || proposalHash != protocol.Hash{})
	if r.precedesArchiveEnd(r.epochs[0].number) {
		proposalHash, canExpire = protocol.Hash{}, false
	}
	for _, peer := range slices.Sorted(maps.Keys(requestedEpochs)) {
		epoch := requestedEpochs[peer]
		// A second certificate of an epoch would fork the chain.
		isRequired := epoch <= r.catchUp.highestNumber || r.precedesArchiveEnd(epoch) || (isSurvivor && epoch <= r.epochs[1].number)
		answer := wire.AppendBool(wire.AppendBool(wire.NewMessage(checkpoint.KindApproval, epoch), isRequired), canExpire)
		r.output.Send(append(answer, proposalHash[:]...), peer)
	}
	clear(requestedEpochs)
}

// precedesArchiveEnd reports whether this validator's archive, which can outlast its data directory, has the checkpoint after epoch.
// Its last checkpoint does not count: no other validator need have seen that certificate, and their locks form it again.
func (r *Replica) precedesArchiveEnd(epoch uint64) bool {
	return r.config.GetArchivedNumber != nil && epoch < r.config.GetArchivedNumber()
}

// findApprovedProposal returns the hash of the latest proposal if this validator approves it, and otherwise zero. An approval is no vote, so a follower gives it too.
func (r *Replica) findApprovedProposal(now time.Time) protocol.Hash {
	r.followSampleView(now)
	proposal, batches := r.coordinator.FetchViewProposal(now)
	if proposal == nil || r.catchUp.highestNumber >= proposal.Epoch || r.reviewer.CheckFinalPayments(proposal, batches) != nil {
		return protocol.Hash{}
	}
	if !r.restart.isStale && r.coordinator.CountProposedViews() <= maxLockRetentionViews && !r.reviewer.keepsLocks(proposal, batches) {
		return protocol.Hash{}
	}
	return proposal.Hash
}

func (r *Replica) handleApproval(now time.Time, from protocol.ValidatorIndex, message []byte) {
	state, reader := &r.restart.lostVotes, wire.NewReader(message[1:])
	epoch, answer := reader.ReadUvarint(), approval{isRequired: reader.ReadBool(), canExpire: reader.ReadBool(), receivedAt: now}
	reader.ReadInto(answer.proposalHash[:])
	if reader.Finish() != nil || !r.hasLostVotes() || epoch != r.epochs[0].number {
		return
	}
	if previous := state.approvals[from]; previous.isRequired && !previous.canExpire && answer.proposalHash == (protocol.Hash{}) {
		answer.canExpire = false // A restart makes a stale validator forget its veto.
	}
	if state.approvals[from] = answer; state.quorumTime.IsZero() && len(state.approvals) >= r.members.Parameters.Quorum {
		state.quorumTime = now
	}
}

// omitsStatuses reports whether the checkpoint has long waited for the approval of a silent validator. If a quorum needs this one,
// the others then see none. So they reset their view timeouts when that validator answers, as after any outage.
func (r *Replica) omitsStatuses(now time.Time) bool {
	if !r.hasLostVotes() || now.Sub(r.epochs[1].openedAt) < statusOmissionDelay || r.coordinator.GetLockRank() > 0 {
		return false
	}
	for _, answer := range r.restart.lostVotes.approvals {
		if answer.isRequired && !answer.canExpire && now.Sub(answer.receivedAt) >= stalledNetworkTimeout {
			return true
		}
	}
	return false
}

func (p *proposalReviewer) HasLostVotes() bool { return p.replica.hasLostVotes() }

// CheckApprovals takes a surviving disk for offline only if it has never answered this start. One that falls silent can be paused or restarting.
func (p *proposalReviewer) CheckApprovals(proposal *checkpoint.Proposal) error {
	r, state := p.replica, &p.replica.restart.lostVotes
	if !r.hasLostVotes() {
		return nil
	}
	if r.precedesArchiveEnd(proposal.Epoch) {
		return fmt.Errorf("it has lost votes, and its archive can hold another checkpoint %d; see \"Stale disks\" in docs/operations.md", proposal.Epoch)
	}
	hasTimedOut := !state.quorumTime.IsZero() && r.now.Sub(state.quorumTime) >= stalledNetworkTimeout
	var missing []protocol.ValidatorIndex
	for peer := protocol.ValidatorIndex(0); int(peer) < len(r.peers) && len(missing) < maxNamedValidators; peer++ {
		answer, hasAnswered := state.approvals[peer]
		hasExpired := answer.canExpire && r.now.Sub(answer.receivedAt) >= stalledNetworkTimeout
		if (!hasAnswered && !hasTimedOut) || (answer.isRequired && !hasExpired && answer.proposalHash != proposal.Hash) {
			missing = append(missing, peer)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("it has lost votes, and validators %v, which can hold final payments, have not approved the proposal; see \"Stale disks\" in docs/operations.md", missing)
}
