package gateway

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	testValidatorCount = 10
	testLaneCount      = 4
	testWalletCount    = 16
	testFirstDeposit   = 10
	testTick           = 50 * time.Millisecond
	openEpoch          = 2
)

// fixture is the gateway of validator 0. Validator i is the batcher of lane i, and the test plays the network.
type fixture struct {
	*Gateway
	t        *testing.T
	now      time.Time
	state    *ledger.State
	actions  protocol.Actions
	keyrings []protocol.Keyring
	heights  [testLaneCount]int
	replies  []Reply
	// interims holds the interim replies, which are not in replies.
	interims []Reply
	// outdatedAddress is the one account that is not current.
	outdatedAddress payment.Address
	lateShare       float64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Unix(1000, 0)}
	validators := make([]genesis.Validator, testValidatorCount)
	for index := range validators {
		validators[index].PublicKey = keyring.DerivePublicKey([32]byte{byte(index)})
	}
	network, err := genesis.NewWithTestWallets(genesis.Options{
		Validators: validators, LaneCount: testLaneCount, TimeMillis: uint64(f.now.UnixMilli()), MinFirstDeposit: testFirstDeposit, PeakRate: 100,
	}, testWalletCount)
	if err != nil {
		t.Fatal(err)
	}
	for index := range validators {
		f.keyrings = append(f.keyrings, keyring.New([32]byte{byte(index)}, network.GetPublicKeys()))
	}
	f.state = ledger.NewState(network, ledger.NewTestWalletAccounts(testWalletCount))
	members := membership.NewGenesisConfiguration(network)
	config := Config{Members: members, Keyring: f.keyrings[0], Actions: &f.actions, Ledger: f.state, MaxMessageBytes: 1400}
	config.IsAccountCurrent = func(_ time.Time, address payment.Address) bool { return address != f.outdatedAddress }
	config.MeasureLateShare = func(time.Time) float64 { return f.lateShare }
	config.Activity = &PayerActivity{}
	config.Tracker = finality.NewTracker(f.state, testFirstDeposit, func(final finality.Finalized) { config.Watcher.HandleFinal(final) })
	config.Watcher = finality.NewWatcher(config.Tracker, f, &f.actions)
	config.Voter = snow.NewVoter(snow.Config{
		Parameters: &members.Parameters, LaneCount: testLaneCount, IsSpent: config.Tracker.IsSpent, OnDecided: config.Tracker.AddDecided,
		GetSample: func(uint64) *snow.Sample {
			return snow.DrawSample(protocol.Hash{}, testValidatorCount, testValidatorCount)
		},
	}, 0)
	f.Gateway = New(config, func(reply Reply) {
		if reply.IsInterim {
			f.interims = append(f.interims, reply)
		} else {
			f.replies = append(f.replies, reply)
		}
	})
	f.SetBatchers([]protocol.ValidatorIndex{0, 1, 2, 3})
	return f
}

// FindSpend implements a history that has forgotten every payment.
func (*fixture) FindSpend(payment.Coin) (payment.ID, uint64, bool) { return payment.ID{}, 0, false }

// createPayment returns a signed payment of 1 from a test wallet's first coin, after the edits.
func (f *fixture) createPayment(wallet uint64, edits ...func(*payment.Payment)) *lane.Payment {
	key := payment.NewKey(genesis.DeriveTestWalletSeed(wallet))
	fields := payment.Payment{Payer: key.GetAddress(), Payee: f.state.GetKey(0), Amount: 1, ExpiresAt: uint64(f.now.Unix() + 600)}
	for _, edit := range edits {
		edit(&fields)
	}
	signed, _ := key.Sign(f.config.Members.NetworkID, fields)
	spend := lane.NewPayment(f.config.Members.NetworkID, &signed)
	return &spend
}

func setAmount(amount uint64) func(*payment.Payment) {
	return func(fields *payment.Payment) { fields.Amount = amount }
}

func setSequence(sequence uint64) func(*payment.Payment) {
	return func(fields *payment.Payment) { fields.Sequence = sequence }
}

func (f *fixture) submitPayment(spend *lane.Payment, attestors ...protocol.ValidatorIndex) {
	f.Submit(f.now, Submission{Payment: spend, Attestors: attestors, Deadline: f.now.Add(10 * time.Second)})
}

func (f *fixture) runJobs() {
	for ; len(f.actions.Jobs) > 0; f.actions.Jobs = f.actions.Jobs[1:] {
		f.actions.Jobs[0].Run()(f.now)
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / testTick {
		f.now = f.now.Add(testTick)
		f.runJobs()
		f.Tick(f.now, false)
	}
}

// addEntry puts a payment in the next batch of a lane of the open epoch, at the given confidence.
func (f *fixture) addEntry(laneIndex int, spend *lane.Payment, confidence snow.Confidence) {
	header := lane.Header{Epoch: f.state.GetHeader().Number + openEpoch, Lane: laneIndex, Height: f.heights[laneIndex]}
	f.heights[laneIndex]++
	f.config.Activity.recordEntry(f.now, spend)
	f.config.Voter.RestoreBatch(lane.Seal(f.config.Members.NetworkID, f.keyrings[laneIndex], header, []lane.Payment{*spend}), snow.Claim{Confidence: confidence})
}

func (f *fixture) decidePayment(laneIndex int, spend *lane.Payment) {
	f.addEntry(laneIndex, spend, snow.Confidence(f.config.Members.Parameters.Beta))
}

func (f *fixture) applyCheckpoint(eligible ...*lane.Payment) {
	header := f.state.GetHeader()
	transition := f.state.Prepare(ledger.Input{Key: sha256.Sum256(header.Encode()), TimeMillis: uint64(f.now.UnixMilli()), Schedule: header.Schedule, Eligible: eligible})
	f.state.Commit(transition)
	f.config.Voter.Advance()
	f.config.Tracker.Advance()
	f.config.Watcher.HandleCheckpoint(transition)
	clear(f.heights[:])
}

// takeRecipients returns the recipients of the messages of the given kinds since the last call, and drops all messages.
func (f *fixture) takeRecipients(kinds ...wire.Kind) (recipients []protocol.ValidatorIndex) {
	for _, message := range slices.Concat(f.actions.Messages, f.actions.SyncedMessages) {
		if slices.Contains(kinds, wire.Kind(message.Payload[0])) {
			recipients = append(recipients, message.To...)
		}
	}
	f.actions.Messages, f.actions.SyncedMessages = nil, nil
	return recipients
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
