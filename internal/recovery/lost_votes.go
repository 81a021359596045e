package recovery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R16. Validators with lost votes can be a quorum without a survivor, whose veto would then have no effect.
// So each signs a prepare vote only with the *approval* of every running validator that holds a lock or a final payment.
//
//	approval request: epoch
//	approval:         epoch, is required, can expire, the hash of the approved proposal, zero, or withheldHash
const (
	// The interval between requests to a validator whose approval is missing grows with the validator count.
	baseApprovalInterval, approvalIntervalPerValidator = 100 * time.Millisecond, 400 * time.Microsecond
	// statusOmissionDelay is the time without a checkpoint after which OmitsStatuses can hold. The view timeout is still short then.
	statusOmissionDelay = 20 * time.Second
)

type lostVoteState struct {
	// remainingCount is the number of checkpoints that must form before lost votes no longer bind this validator.
	remainingCount int
	approvals      map[protocol.ValidatorIndex]Approval
	// quorumTime is when a quorum had answered, or zero.
	quorumTime                  time.Time
	requestedAt, requestedAllAt time.Time

	// requestedEpochs holds the requests of other validators since the last tick.
	requestedEpochs map[protocol.ValidatorIndex]uint64
}

// Approval is the latest answer of one validator.
type Approval struct {
	IsRequired, CanExpire bool
	receivedAt            time.Time
	ProposalHash          protocol.Hash
	// isBinding means that the last answer of the validator's replica, as opposed to its host, was required and could not expire.
	isBinding bool
}

// Review is this validator's judgment of the latest proposal, for the validators that need approvals.
type Review struct {
	// IsSurvivor means that this validator holds a final payment or a lock, so its approval is required.
	IsSurvivor bool
	// HasVetoed means that this validator has vetoed a proposal for the closing epoch.
	HasVetoed bool
	// ApprovedHash is the hash of the latest proposal if this validator approves it, and otherwise zero.
	ApprovedHash protocol.Hash
}

// GetApproval returns the latest answer of peer, or the zero value if it has not answered.
func (m *Machine) GetApproval(peer protocol.ValidatorIndex) Approval {
	return m.lostVotes.approvals[peer]
}

func (m *Machine) initializeLostVotes() {
	m.lostVotes = lostVoteState{approvals: map[protocol.ValidatorIndex]Approval{m.config.Self: {}}, requestedEpochs: map[protocol.ValidatorIndex]uint64{}}
	if m.config.HasLostVotes {
		m.lostVotes.remainingCount, m.firstOwnEpoch = BindingEpochCount, m.getOpenEpoch()+1
	}
}

func (m *Machine) hasLostVotes() bool { return m.lostVotes.remainingCount > 0 }

// RecordAppliedCheckpoint runs for each applied checkpoint, while Env.GetLockRank still describes it. One that was only downloaded can precede the loss.
func (m *Machine) RecordAppliedCheckpoint() {
	state := &m.lostVotes
	switch {
	case !m.hasLostVotes():
	case m.env.GetLockRank() > 0:
		if state.remainingCount--; state.remainingCount == 0 {
			m.clearLostVotes()
		}
	case state.remainingCount == BindingEpochCount: // The lost disk can have sealed batches in the epochs that are now live.
		m.firstOwnEpoch = m.getOpenEpoch() + 1
	}
}

func (m *Machine) clearLostVotes() {
	store := m.config.Store
	m.config.Actions.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		err := store.ClearLostVotes()
		return func(time.Time) {
			if err != nil {
				m.env.ReportFatalError(fmt.Errorf("clear the mark of lost votes: %w", err))
			}
		}
	})
}

// GetApprovalInterval returns the least time between two requests that go to all validators.
func (m *Machine) GetApprovalInterval() time.Duration {
	return baseApprovalInterval + time.Duration(m.validatorCount)*approvalIntervalPerValidator
}

// requestApprovals also repeats the request to the validators that need give none, because they can restart on another disk.
func (m *Machine) requestApprovals(now time.Time) {
	state := &m.lostVotes
	if !m.hasLostVotes() || now.Sub(state.requestedAt) < m.GetApprovalInterval() {
		return
	}
	if state.requestedAt = now; now.Sub(state.requestedAllAt) >= maxQueryInterval {
		state.requestedAllAt = now
	}
	var targets []protocol.ValidatorIndex
	for peer := range protocol.ValidatorIndex(m.validatorCount) {
		if answer, hasAnswered := state.approvals[peer]; peer != m.config.Self && (!hasAnswered || answer.IsRequired || state.requestedAllAt.Equal(now)) {
			targets = append(targets, peer)
		}
	}
	if len(targets) > 0 {
		m.config.Actions.Send(wire.NewMessage(checkpoint.KindApprovalRequest, m.getClosingEpoch()), targets...)
	}
}

func decodeApprovalRequest(message []byte) (epoch uint64, isValid bool) {
	reader := wire.NewReader(message)
	kind, epoch := wire.Kind(reader.ReadUint8()), reader.ReadUvarint()
	return epoch, kind == checkpoint.KindApprovalRequest && reader.Finish() == nil
}

func encodeApproval(epoch uint64, answer Approval) []byte {
	message := wire.AppendBool(wire.AppendBool(wire.NewMessage(checkpoint.KindApproval, epoch), answer.IsRequired), answer.CanExpire)
	return append(message, answer.ProposalHash[:]...)
}

func (m *Machine) handleApprovalRequest(from protocol.ValidatorIndex, message []byte) {
	if epoch, isValid := decodeApprovalRequest(message); isValid {
		m.lostVotes.requestedEpochs[from] = epoch
	}
}

// answerApprovalRequests runs once a tick, so that no peer can multiply its cost.
func (m *Machine) answerApprovalRequests(now time.Time) {
	requestedEpochs := m.lostVotes.requestedEpochs
	if len(requestedEpochs) == 0 {
		return
	}
	review := m.env.ReviewProposal(now)
	isSurvivor, proposalHash := review.IsSurvivor, review.ApprovedHash
	// The recovery needs a stale disk only after its veto. Its operator then stops it in order to vouch.
	canExpire := m.isStale() && (!review.HasVetoed || proposalHash != protocol.Hash{})
	if m.isArchived(m.getClosingEpoch()) {
		proposalHash, canExpire = protocol.Hash{}, false
	}
	for _, peer := range slices.Sorted(maps.Keys(requestedEpochs)) {
		epoch := requestedEpochs[peer]
		// A second certificate of an epoch would fork the chain.
		isRequired := epoch <= m.getHighestNumber() || m.isArchived(epoch) || (isSurvivor && epoch <= m.getOpenEpoch())
		m.config.Actions.Send(encodeApproval(epoch, Approval{IsRequired: isRequired, CanExpire: canExpire, ProposalHash: proposalHash}), peer)
	}
	clear(requestedEpochs)
}

func (m *Machine) handleApproval(now time.Time, from protocol.ValidatorIndex, message []byte) {
	state, reader := &m.lostVotes, wire.NewReader(message[1:])
	epoch, answer := reader.ReadUvarint(), Approval{IsRequired: reader.ReadBool(), CanExpire: reader.ReadBool(), receivedAt: now}
	reader.ReadInto(answer.ProposalHash[:])
	if reader.Finish() != nil || !m.hasLostVotes() || epoch != m.getClosingEpoch() {
		return
	}
	wasBinding := state.approvals[from].isBinding
	if wasBinding && answer.ProposalHash == (protocol.Hash{}) {
		answer.CanExpire = false // A restart makes a stale validator forget its veto, and an exit withdraws none.
	}
	if answer.isBinding = answer.IsRequired && !answer.CanExpire; answer.ProposalHash == withheldHash {
		answer.isBinding = wasBinding
	}
	if state.approvals[from] = answer; state.quorumTime.IsZero() && len(state.approvals) >= m.parameters.Quorum {
		state.quorumTime = now
	}
}

// OmitsStatuses reports whether the checkpoint has long waited for the approval of a silent validator. If a quorum needs this one,
// the others then see none. So they reset their view timeouts when that validator answers, as after any outage.
// appliedAt is the time at which this validator applied the last checkpoint.
func (m *Machine) OmitsStatuses(now, appliedAt time.Time) bool {
	if !m.hasLostVotes() || now.Sub(appliedAt) < statusOmissionDelay || m.env.GetLockRank() > 0 {
		return false
	}
	for _, answer := range m.lostVotes.approvals {
		if answer.IsRequired && !m.canExpire(answer) && now.Sub(answer.receivedAt) >= StalledNetworkTimeout {
			return true
		}
	}
	return false
}

// canExpire reports whether answer ends when its sender falls silent. That skips a validator with final payments, which only the operator can accept.
func (m *Machine) canExpire(answer Approval) bool { return answer.CanExpire && !m.config.AwaitsOffline }

// CheckApprovals returns an error if a prepare vote for proposal lacks an approval.
// It skips a validator only without Config.AwaitsOffline, and if that has never answered this start, is stale and has no veto, or has announced its exit
// without a binding answer. One that falls silent can be paused or restarting.
func (m *Machine) CheckApprovals(proposal *checkpoint.Proposal) error {
	state := &m.lostVotes
	if !m.hasLostVotes() {
		return nil
	}
	if m.isArchived(proposal.Epoch) {
		return fmt.Errorf("it has lost votes, and its archive can hold another checkpoint %d; see \"Restore from an archive\" in docs/operations.md", proposal.Epoch)
	}
	hasTimedOut := !m.config.AwaitsOffline && !state.quorumTime.IsZero() && m.env.GetTime().Sub(state.quorumTime) >= StalledNetworkTimeout
	var missing []protocol.ValidatorIndex
	isSkippable := false
	for peer := protocol.ValidatorIndex(0); int(peer) < m.validatorCount && len(missing) < maxNamedValidators; peer++ {
		answer, hasAnswered := state.approvals[peer]
		isSilent := m.env.GetTime().Sub(answer.receivedAt) >= StalledNetworkTimeout
		hasExpired := m.canExpire(answer) && isSilent
		if (!hasAnswered && !hasTimedOut) || (answer.IsRequired && !hasExpired && answer.ProposalHash != proposal.Hash) {
			missing, isSkippable = append(missing, peer), isSkippable || !hasAnswered || answer.CanExpire && isSilent
		}
	}
	if len(missing) == 0 {
		return nil
	}
	advice := ""
	if m.config.AwaitsOffline && isSkippable {
		advice = "; start every validator, also on an empty directory, or vouch again with --skip-offline, which loses the payments that only offline ones hold"
	}
	return fmt.Errorf("it has lost votes, and validators %v, which can hold final payments, have not approved the proposal%s; see \"Stale disks\" in docs/operations.md",
		membership.ListSeatIDs(m.config.Members, missing), advice)
}
