package gateway

import (
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// fixture is the gateway of validator 0. Validator i is the batcher of lane i, and the test plays the network.
type fixture struct {
	*Gateway
	*validatortest.Fixture
	t       *testing.T
	replies []Reply
	// interims holds the interim replies, which are not in replies.
	interims []Reply
	// outdatedAddress is the one account that is not current.
	outdatedAddress payment.Address
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: validatortest.New(t), t: t}
	config := Config{
		Members: f.Members, Keyring: f.Keyrings[0], Actions: &f.Actions, Ledger: f.Ledger,
		Voter: f.Voter, Tracker: f.Tracker, Watcher: f.Watcher, Activity: &payerchain.Activity{},
	}
	config.IsAccountCurrent = func(_ time.Time, address payment.Address) bool { return address != f.outdatedAddress }
	config.ReadClockMillis = func(now time.Time) uint64 { return uint64(now.UnixMilli()) }
	f.OnEntry = config.Activity.RecordEntry
	f.startGateway(config)
	return f
}

func (f *fixture) startGateway(config Config) {
	config.Certifier = certifier.New(certifier.Config{
		Members: config.Members, Keyring: config.Keyring, Actions: config.Actions, MaxMessageBytes: 1400, IsFinal: config.Tracker.IsFinalIn,
	}, config.Ledger.GetHeader().Number)
	f.Gateway = New(config, func(reply Reply) {
		if reply.IsInterim {
			f.interims = append(f.interims, reply)
		} else {
			f.replies = append(f.replies, reply)
		}
	})
	f.SetBatchers([]protocol.ValidatorIndex{0, 1, 2, 3})
}

func (f *fixture) submitPayment(spend *lane.Payment, attestors ...protocol.ValidatorIndex) {
	f.Submit(f.Now, Submission{Payment: spend, Attestors: attestors, Deadline: f.Now.Add(10 * time.Second)})
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / validatortest.TickInterval {
		f.Now = f.Now.Add(validatortest.TickInterval)
		f.RunJobs()
		f.Tick(f.Now, false)
	}
}

func (f *fixture) listUsedLanes() (laneIndexes []int) {
	for laneIndex := range validatortest.LaneCount {
		if !f.router.isAvoided(f.Now, laneIndex) {
			laneIndexes = append(laneIndexes, laneIndex)
		}
	}
	return laneIndexes
}

// takeOnlyReply fails unless exactly one reply has come since the last call.
func (f *fixture) takeOnlyReply() Reply {
	f.t.Helper()
	replies := slices.Clone(f.replies)
	if f.replies = nil; len(replies) != 1 {
		f.t.Fatalf("the replies are %+v, expected one", replies)
	}
	return replies[0]
}

func (f *fixture) expectNoReply() {
	f.t.Helper()
	if len(f.replies) > 0 {
		f.t.Fatalf("the replies are %+v, expected none", f.replies)
	}
}
