package replica

import (
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13. A validator cannot tell from its own disk whether that disk is current, so it asks the others.
//
//	progress request: nonce
//	progress:         nonce, highest certificate number, applied checkpoint, is voting, diskState, the last epoch of
//	                  selectReplyBound; optionally its start time, uncertainEpoch, and the requester's reservation if the log has one
const (
	// maxCurrentLag is the most certificates that the log of a disk that is not stale is behind.
	maxCurrentLag = 1
	// bindingEpochs: a quorum's highest number c can be one below a formed certificate, whose holder
	// votes two epochs further. So no vote from before the start is in an epoch above c+3.
	bindingEpochs = 3
	// stalledNetworkTimeout is the time without a new certificate after which a current disk resumes.
	stalledNetworkTimeout = 10 * time.Second

	firstQueryInterval = 200 * time.Millisecond
	maxQueryInterval   = 2 * time.Second
)

// diskState is what a progress message says about the sender's disk.
type diskState uint8

const (
	diskNotStale diskState = iota
	diskStale
	// diskInformed is a stale disk whose validator has had the replies of a stale test since its start.
	// Its number is at most two below that of any certificate that it has signed.
	diskInformed
)

type restartState struct {
	nonce         uint64
	startedAt     time.Time
	startNumber   uint64 // the applied checkpoint at the start
	replies       []progressReply
	hasNewReply   bool
	queriedAt     time.Time
	queryInterval time.Duration
	// evaluatedNumber is the highest certificate number at the last count of the replies.
	evaluatedNumber uint64
	counts          replyCounts

	isStale, isInformed bool
	// hasPassed means that the stale test or the normal path has ended without a stale mark, or that the operator has vouched.
	hasPassed, hasPassedByLag bool
	// canStore means that the disk has passed, or that the stale mark or savedState.openTest is durable.
	canStore      bool
	isWritingMark bool
	// resumeNumber is c+3 of the normal path, or 0 while it is unknown.
	resumeNumber uint64
	isVoting     bool
	// hasVotingQuorum means that a quorum of others has replied as voting. resumeNumber can need fewer.
	hasVotingQuorum bool
	// lastLostVoteEpoch is the last epoch in which a recent image that has taken the stalled path can lack a vote, as can a voter that was behind.
	lastLostVoteEpoch uint64

	reservations reservationState
	lostVotes    lostVoteState
	cosigning    cosigningState
	outageVoids  outageVoidState
}

// progressReply is the latest answer of one validator to this start's nonce.
type progressReply struct {
	number, uncertainEpoch uint64
	reserved               reservationRank
	hasReply, isVoting     bool
	disk                   diskState
}

func (r *Replica) initializeRestart(now time.Time, hasRecords bool) error {
	r.restart = restartState{
		nonce: r.random.Uint64(), startedAt: now, startNumber: r.header.Number, replies: make([]progressReply, len(r.peers)), hasNewReply: true,
		queriedAt: now.Add(-firstQueryInterval), queryInterval: firstQueryInterval,
		isStale: r.config.IsStale, canStore: r.config.IsStale || r.config.IsVouched, hasPassed: r.config.IsVouched, cosigning: newCosigningState(),
		reservations: reservationState{
			logged: make([]reservation, len(r.peers)), ackedEpochs: make([]uint64, len(r.peers)), ackCounts: map[uint64]int{},
			recoveredNumber: r.config.RecoveredNumber, tableBudget: peerbudget.New(tableLimits), earlyNonces: map[protocol.ValidatorIndex]uint64{},
		},
	}
	// A batch leaves before it is durable. So an earlier start can have sealed batches in the live epochs
	// that the log lacks, and another batch at such a height would be a fork.
	r.lanes.firstOwnEpoch = r.epochs[1].number + 1
	if r.header.Number == 0 && !hasRecords {
		r.lanes.firstOwnEpoch = firstBatchEpoch
	}
	r.initializeLostVotes()
	if !r.members.Parameters.IsSampleComplete() {
		return r.initializeLongReservations()
	}
	return r.restoreSavedState()
}

func (r *Replica) handleProgressRequest(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	nonce := reader.ReadUvarint()
	if reader.Finish() != nil {
		return
	}
	reply := wire.NewMessage(wire.KindProgress, nonce, r.catchUp.highestNumber, r.header.Number)
	reply = wire.AppendUvarint(wire.AppendBool(reply, r.restart.isVoting), r.restart.getDiskState())
	reply = wire.AppendUvarint(r.selectReplyBound(from, nonce).appendTo(reply), r.restart.reservations.saved.uncertainEpoch)
	if logged := &r.restart.reservations.logged[from]; logged.lastEpoch > 0 {
		reply = logged.appendTo(reply)
	}
	r.output.Send(reply, from)
	if peer := &r.peers[from]; peer.nonce != nonce {
		peer.nonce, r.freshness.members[from].anchorTime = nonce, 0 // A clock can step at a restart.
		r.coordinator.HandleValidatorReturn(r.now)
		r.leases.Renew(r.now, from)
	}
}

func (s *restartState) getDiskState() diskState {
	switch {
	case !s.isStale:
		return diskNotStale
	case s.isInformed:
		return diskInformed
	default:
		return diskStale
	}
}

func (r *Replica) handleProgress(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	nonce, number, applied := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	reply := progressReply{number: number, hasReply: true, isVoting: reader.ReadBool(), disk: diskState(reader.ReadInt(int(diskInformed)))}
	if reply.reserved.lastEpoch = reader.ReadUvarint(); reader.CountRemaining() > 0 {
		reply.reserved.startMillis, reply.uncertainEpoch = reader.ReadUvarint(), reader.ReadUvarint()
	}
	var shown reservation
	if reader.CountRemaining() > 0 {
		shown = readReservation(&reader)
	}
	if reader.Finish() != nil || nonce != r.restart.nonce {
		return
	}
	if reply.isVoting {
		r.recordConfirmation(now, from, applied, false)
	}
	if from == r.config.Self {
		return
	}
	if !r.restart.isVoting {
		r.applyEarlierReply(from, &reply)
		r.restart.replies[from], r.restart.hasNewReply = reply, true
		if !r.restart.isStale && !r.ignoresRollbackProofs() && r.provesRollback(from, shown) {
			r.writeStaleMark(true)
		}
	}
	if sender := r.findOwnProvider(from); sender != nil {
		sender.heardAt = now
	}
	r.peers[from].applied = applied
	r.recordCertificateClaim(now, from, number)
}

func (r *Replica) tickRestart(now time.Time) {
	r.recordOutageVoids(now)
	if !r.restart.isVoting {
		r.tickFollower(now)
	}
	r.tickReservation(now)
}

func (r *Replica) tickFollower(now time.Time) {
	state := &r.restart
	r.queryProgress(now)
	if state.hasNewReply || state.evaluatedNumber != r.catchUp.highestNumber {
		state.hasNewReply, state.evaluatedNumber = false, r.catchUp.highestNumber
		state.counts = r.countReplies()
	}
	state.isInformed = state.isInformed || state.counts.currentCount >= r.countStaleTestReplies()
	if state.isWritingMark {
		return
	}
	if state.isTestOpen() {
		r.tickStaleTest()
	}
	if !state.canStore || state.isWritingMark {
		return
	}
	r.tickCosigning(now)
	if state.resumeNumber == 0 && state.counts.votingCount >= r.countNormalPathReplies() {
		state.resumeNumber = state.counts.highestVoting + bindingEpochs
	}
	state.hasVotingQuorum = state.hasVotingQuorum || state.counts.votingCount >= r.members.Parameters.Quorum
	isNormalPathDone := state.resumeNumber != 0 && r.header.Number >= state.resumeNumber
	switch {
	case isNormalPathDone && state.isStale:
		if r.resetSavedState(); !state.reservations.saved.isWritePending() {
			r.writeStaleMark(false)
		}
	case isNormalPathDone && !state.hasPassed:
		r.resetSavedState()
		r.recordRecovery(now) // The disk can be an image.
		state.reservations.saved.recoveredNumber = r.header.Number
		state.reservations.saved.requestUrgentWrite()
		state.hasPassed = true
	case state.reservations.saved.canRestoreOpenTest() || r.isAwaitingTables(now):
	case !r.isReserved(r.catchUp.highestNumber):
	case isNormalPathDone || r.header.Number == r.catchUp.highestNumber && (!state.isStale && r.isNetworkStalled(now)):
		r.resolveLostAcks(!isNormalPathDone && state.hasPassedByLag)
		if !isNormalPathDone {
			state.lastLostVoteEpoch = r.header.Number + bindingEpochs
		}
		r.startVoting(now)
	}
}

// countNormalPathReplies returns how many replies from voting validators the normal path needs.
// While checkpoints form there is no other path, so it must not depend on a faulty validator's reply, as a quorum does
// at n = 5. The lower count includes an honest signer of every certificate, as in the stale test.
func (r *Replica) countNormalPathReplies() int {
	parameters := &r.members.Parameters
	if r.restart.isCosigning() && r.restart.cosigning.lastEpoch > 0 {
		return countCoveringReplies(parameters)
	}
	return min(parameters.Quorum, max(parameters.CountHonest()-1, 1))
}

// isNetworkStalled reports whether the normal path cannot be expected to complete.
func (r *Replica) isNetworkStalled(now time.Time) bool {
	state, parameters := &r.restart, &r.members.Parameters
	isQuorumImpossible := !state.hasVotingQuorum && state.counts.followingCount+1 > parameters.ValidatorCount-parameters.Quorum
	return r.catchUp.highestNumber == 0 || isQuorumImpossible || r.isCertificateOverdue(now)
}

// queryProgress asks the validators whose answer can still change the result. Once c is known it asks
// a few, which is how a follower without statuses learns of new certificates.
func (r *Replica) queryProgress(now time.Time) {
	state := &r.restart
	if now.Sub(state.queriedAt) < state.queryInterval {
		return
	}
	state.queriedAt, state.queryInterval = now, min(2*state.queryInterval, maxQueryInterval)
	var targets []protocol.ValidatorIndex
	for index, reply := range state.replies {
		isOpen := (!reply.isVoting || reply.number > r.catchUp.highestNumber) && (!state.hasVotingQuorum || !state.canStore)
		if peer := protocol.ValidatorIndex(index); peer != r.config.Self && (isOpen || state.isCosigning() || state.isTestOpen() && r.isCertificateOverdue(now)) {
			targets = append(targets, peer)
		}
	}
	if peer := protocol.ValidatorIndex(r.random.IntN(len(r.peers))); peer != r.config.Self && !slices.Contains(targets, peer) {
		targets = append(targets, peer)
	}
	r.output.Send(wire.NewMessage(wire.KindProgressRequest, state.nonce), targets...)
}

func (r *Replica) writeStaleMark(isStale bool) {
	r.restart.isWritingMark, r.restart.isStale, r.restart.canStore = true, true, !isStale // until the write has ended
	store := r.config.Store
	r.output.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		err := store.SetStale(isStale)
		return func(now time.Time) {
			if err != nil {
				r.output.Fatal = fmt.Errorf("set the stale mark to %t: %w", isStale, err)
				return
			}
			r.restart.isWritingMark, r.restart.isStale, r.restart.canStore = false, isStale, true
			if r.restart.hasPassed = !isStale; !isStale {
				r.recordRecovery(now)
			}
			r.applyNextBundle()
		}
	})
}

func (r *Replica) startVoting(now time.Time) {
	r.restart.isVoting, r.restart.replies, r.rounds.votingSince = true, nil, now
	r.output.AppendRecord(r.epochs[1].number, wire.RecordStart, nil)
	r.coordinator.EnableVoting(now)
}

// hasAllLiveVotes reports whether this validator votes, and has all its votes of the live epochs whatever disk it has started on.
func (r *Replica) hasAllLiveVotes() bool {
	return r.restart.isVoting && r.header.Number >= r.restart.lastLostVoteEpoch && !r.hasLostVotes()
}

func (r *Replica) describeRestart() string {
	state := &r.restart
	switch {
	case state.isVoting:
		return ""
	case state.isTestOpen() && (state.resumeNumber == 0 || r.isCertificateOverdue(r.now)):
		return r.describeStaleTest()
	case state.hasPassed && !r.isReserved(r.catchUp.highestNumber):
		return fmt.Sprintf("fewer than %d other validators have logged this validator's reservation", r.members.Parameters.Quorum-1)
	case state.resumeNumber != 0 && state.hasPassed && !state.hasVotingQuorum:
		return fmt.Sprintf("voting resumes after checkpoint %d, or %s after the last certificate", state.resumeNumber, stalledNetworkTimeout)
	case state.resumeNumber != 0:
		return fmt.Sprintf("voting resumes after checkpoint %d", state.resumeNumber)
	case state.isStale:
		return fmt.Sprintf("the data directory was erased, damaged, copied or restored, and only %d of the %d voting validators that it needs have replied", state.counts.votingCount, r.countNormalPathReplies())
	default:
		return fmt.Sprintf("%d other validators are voting; without a quorum, voting resumes %s after the last certificate", state.counts.votingCount, stalledNetworkTimeout)
	}
}
