package replica

import (
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// This file connects the fastpath.Engine.

func (r *Replica) newFastPath(now time.Time, activity *payerchain.Activity) *fastpath.Engine {
	config, actions := &r.config, &r.output.Actions
	payments := batcher.New(batcher.Config{
		Members: r.members, Actions: actions, Ledger: config.Ledger, Accounts: r.tracker, Entries: r.voter, Activity: activity,
	})
	return fastpath.New(now, fastpath.Config{
		Members: r.members, Self: config.Self, Keyring: config.Keyring, Cache: config.Cache, Ledger: config.Ledger, Actions: actions,
		Egress: config.Egress, Random: r.random, MaxMessageBytes: config.MaxMessageBytes, Voter: r.voter, Leases: r.leases,
		Batcher: payments, VoidBatcher: batcher.NewVoidBatcher(payments, r.voidGuard), Gateway: r.gateway, Attestor: outcomeSigners{r},
	}, fastpath.Env{
		GetTime:            r.getTime,
		GetNextTickTime:    func() time.Time { return r.idle.regularTick },
		GetVotingStartTime: func() time.Time { return r.votingSince },
		GetTiming: func() fastpath.Timing {
			return fastpath.Timing{
				Tick: config.Timing.Tick, BatchInterval: config.Timing.BatchInterval, EpochInterval: config.Timing.EpochInterval, HasFixedRounds: config.Timing.HasFixedRounds,
			}
		},
		GetHeader:           r.getHeader,
		GetDrainNumber:      func() uint64 { return max(r.drainNumber, r.retirementNumber) },
		GetPermissions:      r.recovery.GetPermissions,
		IsFaulty:            r.isFaulty,
		MarkFaulty:          r.markFaulty,
		GetProposal:         func() *checkpoint.Proposal { return r.coordinator.GetProposal() },
		GetLockTime:         func() time.Time { return r.coordinator.GetLockTime() },
		CountMembersAt:      r.countMembersAt,
		AreLinksCongested:   r.reads.AreLinksCongested,
		HasQueueDelay:       r.hasQueueDelay,
		HasSaturatedMembers: func() bool { return r.queueDelays.HasSaturatedMembers(r.now) },
		EncodeBroadcast:     r.broadcaster.Encode,
		BuildStatusHeader:   r.buildStatusHeader,
		OmitsStatuses:       r.recovery.OmitsStatuses,
		OnStatus:            r.handleStatusHeader,
		OnBatch: func(batch *lane.Batch) {
			r.output.Batches = append(r.output.Batches, batch)
			r.certifier.AddBatch(batch)
		},
		OnExcludedBatch: r.recordExcluded,
		DriveCheckpoint: r.driveCheckpoint,
	})
}

// outcomeSigners implements fastpath.Attestor.
type outcomeSigners struct{ replica *Replica }

func (s outcomeSigners) Tick(now time.Time) {
	s.replica.certifier.SignBatches()
	s.replica.attestor.Tick(now)
}

func (s outcomeSigners) SendOutcomes() {
	s.replica.certifier.SignBatches()
	s.replica.attestor.SendOutcomes()
}

func (s outcomeSigners) WatchArrivedEntries(now time.Time) {
	s.replica.attestor.WatchArrivedEntries(now)
}

// answerCertified sends the replies that a batch certificate has completed, without waiting for a round.
func (r *Replica) answerCertified(now time.Time) {
	if r.conflict == nil && !r.hasEnded {
		r.fastPath.LogDecisions()
		r.gateway.AnswerSettled(now)
	}
}

func (r *Replica) getClosingEpoch() *fastpath.Epoch { return r.fastPath.GetEpochs()[0] }

func (r *Replica) getOpenEpoch() *fastpath.Epoch { return r.fastPath.GetEpochs()[1] }

func (r *Replica) buildStatusHeader(now time.Time) snow.StatusHeader {
	processorDelay, linkDelay := r.queueDelays.GetStatement()
	return snow.StatusHeader{
		Applied: r.header.Number, HighestCertificate: r.downloader.GetHighestNumber(), View: r.coordinator.GetView(), IsConfirmed: r.reads.HasContact(),
		LockRank: r.coordinator.GetLockRank(), ClockMillis: r.reads.GetClockMillis(now), ProcessorDelay: processorDelay, LinkDelay: linkDelay,
	}
}

func (r *Replica) handleStatusHeader(now time.Time, from protocol.ValidatorIndex, header snow.StatusHeader) {
	r.reads.RecordStatus(now, from, &header)
	r.queueDelays.RecordStatement(now, from, header.ProcessorDelay, header.LinkDelay)
	r.downloader.RecordApplied(from, header.Applied)
	r.peers[from].view = header.View
	r.detectMemberReturn(now, from)
	if header.View > 0 && header.Applied == r.header.Number {
		r.hasHighView = true
	}
	r.downloader.RecordClaim(now, from, header.HighestCertificate)
}

func (r *Replica) authorizeBroadcast(origin protocol.ValidatorIndex, topic broadcast.Topic, payloadSize int) broadcast.Verdict {
	switch closingNumber := r.header.Number + 1; {
	case topic.Kind == broadcast.TopicBatch:
		return r.fastPath.AuthorizeBatch(origin, topic, payloadSize)
	case topic.Epoch < closingNumber || topic.Epoch > closingNumber+fastpath.DeferredEpochCount:
		return broadcast.Reject
	case topic.Epoch > closingNumber:
		return broadcast.Defer
	default:
		return r.coordinator.Authorize(origin, topic, payloadSize)
	}
}

func (r *Replica) deliverBroadcast(now time.Time, origin protocol.ValidatorIndex, topic broadcast.Topic, payload []byte) {
	if topic.Kind == broadcast.TopicBatch {
		r.fastPath.DeliverBatch(now, origin, topic, payload)
	} else if topic.Epoch == r.header.Number+1 {
		r.idle.formingEpoch = topic.Epoch
		r.coordinator.HandleBroadcast(now, origin, topic, payload)
	}
}

// BuildReport returns every lock in the closing epoch (R7), and the votes that fit the budget. It changes nothing.
func (r *Replica) BuildReport(now time.Time) checkpoint.Report { return r.fastPath.BuildReport(now) }

// EncodeBatch returns the first hop of a batch's broadcast.
func (r *Replica) EncodeBatch(batch *lane.Batch) []protocol.Message {
	return r.fastPath.EncodeBatch(batch)
}

// IsBatchingOpenEpoch reports whether an honest batcher in this state has left the closing epoch.
func (r *Replica) IsBatchingOpenEpoch() bool { return r.fastPath.IsBatchingOpenEpoch() }
