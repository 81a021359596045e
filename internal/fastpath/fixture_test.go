package fastpath

import (
	"math/rand/v2"
	"testing"
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

var testTiming = Timing{Tick: validatortest.TickInterval, BatchInterval: validatortest.TickInterval, EpochInterval: 2 * time.Second}

// fixture is the Engine of validator 0, which votes at the genesis. Validator i is the batcher of lane i in both epochs.
type fixture struct {
	*validatortest.Fixture
	*Engine
	isFaulty map[protocol.ValidatorIndex]bool
	// memberLag is the number of checkpoints by which all other validators are behind.
	memberLag                  uint64
	lockTime                   time.Time
	hasQueueDelay, isFollowing bool
	hasSaturatedMembers        bool
	proposal                   *checkpoint.Proposal
	excludedBatches            []*lane.Batch
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: validatortest.New(t), isFaulty: map[protocol.ValidatorIndex]bool{}}
	header, activity, startTime := *f.Ledger.GetHeader(), &payerchain.Activity{}, f.Now
	header.Schedule.Batchers = [2][]protocol.ValidatorIndex{{0, 1, 2, 3}, {0, 1, 2, 3}}
	payments := batcher.New(batcher.Config{Members: f.Members, Actions: &f.Actions, Ledger: f.Ledger, Accounts: f.Tracker, Entries: f.Voter, Activity: activity})
	f.Engine = New(f.Now, Config{
		Egress:  egress.NewScheduler(),
		Members: f.Members, Keyring: f.Keyrings[0], Ledger: f.Ledger, Actions: &f.Actions, Random: rand.New(rand.NewPCG(1, 1)), MaxMessageBytes: 1400,
		Voter: f.Voter, Leases: snow.NewLeases(f.Now, snow.LeaseConfig{Parameters: &f.Members.Parameters, Keyring: f.Keyrings[0], Actions: &f.Actions}, 0),
		Batcher: payments, VoidBatcher: batcher.NewVoidBatcher(payments, nil),
		Gateway: gateway.New(gateway.Config{
			Certifier: certifier.New(certifier.Config{Members: f.Members}, 0),
			Members:   f.Members, Actions: &f.Actions, Ledger: f.Ledger, Voter: f.Voter, Tracker: f.Tracker, Watcher: f.Watcher, Activity: activity,
		}, nil),
		Attestor: attestation.NewAttestor(attestation.Config{Members: f.Members, Actions: &f.Actions, Watcher: f.Watcher}),
	}, Env{
		GetTime:            func() time.Time { return f.Now },
		GetNextTickTime:    func() time.Time { return f.Now.Add(testTiming.Tick) },
		GetVotingStartTime: func() time.Time { return startTime },
		GetTiming:          func() Timing { return testTiming },
		GetHeader:          func() *ledger.Header { return &header },
		GetDrainNumber:     func() uint64 { return header.BoundaryNumber },
		GetPermissions:     func() recovery.Permissions { return recovery.Permissions{CanVote: !f.isFollowing} },
		IsFaulty:           func(peer protocol.ValidatorIndex) bool { return f.isFaulty[peer] },
		MarkFaulty:         func(peer protocol.ValidatorIndex) { f.isFaulty[peer] = true },
		GetProposal:        func() *checkpoint.Proposal { return f.proposal },
		GetLockTime:        func() time.Time { return f.lockTime },
		CountMembersAt: func(number uint64) int {
			if number+f.memberLag == header.Number {
				return validatortest.ValidatorCount - 1
			}
			return 0
		},
		EncodeBroadcast: func(_ broadcast.Topic, payload []byte) []protocol.Message {
			return []protocol.Message{{Payload: payload}}
		},
		HasQueueDelay:       func() bool { return f.hasQueueDelay },
		HasSaturatedMembers: func() bool { return f.hasSaturatedMembers },
		BuildStatusHeader:   func(time.Time) snow.StatusHeader { return snow.StatusHeader{} },
		OmitsStatuses:       func(_, _ time.Time) bool { return false },
		OnStatus:            func(time.Time, protocol.ValidatorIndex, snow.StatusHeader) {},
		OnBatch:             func(*lane.Batch) {},
		OnExcludedBatch:     func(batch *lane.Batch) { f.excludedBatches = append(f.excludedBatches, batch) },
		DriveCheckpoint:     func(time.Time, bool) {},
	})
	return f
}

// sealNextBatch returns the next batch of a lane of the open epoch, signed by its batcher.
func (f *fixture) sealNextBatch(laneIndex int, payments ...lane.Payment) *lane.Batch {
	return lane.Seal(f.Members.NetworkID, f.Keyrings[laneIndex], f.epochs[1].GetNextHeader(laneIndex), payments)
}

// forwardPayment lets a second pass, and then queues candidate for the next batch.
func (f *fixture) forwardPayment(candidate *lane.Payment) {
	f.Now = f.Now.Add(time.Second)
	f.HandleMessage(f.Now, 0, batcher.EncodeForward(&candidate.Signed))
}
