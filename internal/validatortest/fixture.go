// Package validatortest gives tests the ledger, voter and finality state of one validator. The test plays the network.
package validatortest

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// These constants describe the network of a Fixture.
const (
	ValidatorCount  = 10
	LaneCount       = 4
	WalletCount     = 16
	MinFirstDeposit = 10
	TickInterval    = 50 * time.Millisecond
	// OpenEpoch is the number of the open epoch before the first checkpoint.
	OpenEpoch = 2
)

// Fixture is the state of validator 0. Validator i is the batcher of lane i.
type Fixture struct {
	Now      time.Time
	Members  *membership.Configuration
	Ledger   *ledger.State
	Voter    *snow.Voter
	Tracker  *finality.Tracker
	Watcher  *finality.Watcher
	Actions  protocol.Actions
	Keyrings []protocol.Keyring
	// OnEntry is called for each new entry.
	OnEntry func(now time.Time, added *lane.Payment)
	// UpgradesHeader is that of each ledger.Input.
	UpgradesHeader bool

	t       *testing.T
	heights [LaneCount]int
}

// New returns a Fixture at the genesis.
func New(t *testing.T) *Fixture {
	f := &Fixture{t: t, Now: time.Unix(1000, 0), OnEntry: func(time.Time, *lane.Payment) {}}
	validators := make([]genesis.Validator, ValidatorCount)
	for index := range validators {
		validators[index].PublicKey = keyring.DerivePublicKey([32]byte{byte(index)})
	}
	network, err := genesis.NewWithTestWallets(genesis.Options{
		Validators: validators, LaneCount: LaneCount, TimeMillis: uint64(f.Now.UnixMilli()), MinFirstDeposit: MinFirstDeposit, PeakRate: 100,
	}, WalletCount)
	require.NoError(t, err)
	for index := range validators {
		f.Keyrings = append(f.Keyrings, keyring.New([32]byte{byte(index)}, network.GetPublicKeys()))
	}
	f.Members, f.Ledger = membership.NewGenesisConfiguration(network), ledger.NewState(network, ledger.NewTestWalletAccounts(WalletCount))
	f.Tracker = finality.NewTracker(f.Ledger, MinFirstDeposit, func(final finality.Finalized) { f.Watcher.HandleFinal(final) })
	f.Watcher = finality.NewWatcher(f.Tracker, f, &f.Actions)
	f.Voter = snow.NewVoter(snow.Config{
		Parameters: &f.Members.Parameters, LaneCount: LaneCount, IsSpent: f.Tracker.IsSpent, OnDecided: f.Tracker.AddDecided,
		GetSample: func(uint64) *snow.Sample { return snow.DrawSample(protocol.Hash{}, ValidatorCount, ValidatorCount) },
	}, 0)
	return f
}

// FindSpend implements a history that has forgotten every payment.
func (*Fixture) FindSpend(payment.Coin) (payment.ID, uint64, bool) { return payment.ID{}, 0, false }

// CreatePayment returns a signed payment of 1 from a test wallet's first coin, after the edits.
func (f *Fixture) CreatePayment(wallet uint64, edits ...func(*payment.Payment)) *lane.Payment {
	key := payment.NewKey(genesis.DeriveTestWalletSeed(wallet))
	fields := payment.Payment{Payer: key.GetAddress(), Payee: f.Ledger.GetKey(0), Amount: 1, ExpiresAt: uint64(f.Now.Unix() + 600)}
	for _, edit := range edits {
		edit(&fields)
	}
	signed, _ := key.Sign(f.Members.NetworkID, fields)
	candidate := lane.NewPayment(f.Members.NetworkID, &signed)
	return &candidate
}

// SetAmount returns an edit for CreatePayment that sets the amount.
func SetAmount(amount uint64) func(*payment.Payment) {
	return func(fields *payment.Payment) { fields.Amount = amount }
}

// SetSequence returns an edit for CreatePayment that sets the sequence number.
func SetSequence(sequence uint64) func(*payment.Payment) {
	return func(fields *payment.Payment) { fields.Sequence = sequence }
}

// RunJobs runs all started jobs and their completions.
func (f *Fixture) RunJobs() {
	for ; len(f.Actions.Jobs) > 0; f.Actions.Jobs = f.Actions.Jobs[1:] {
		if complete := f.Actions.Jobs[0].Run(); complete != nil {
			complete(f.Now)
		}
	}
}

// AddEntry puts a payment in the next batch of a lane of the open epoch, at the given confidence.
func (f *Fixture) AddEntry(laneIndex int, candidate *lane.Payment, confidence snow.Confidence) {
	header := lane.Header{Epoch: f.Ledger.GetHeader().Number + OpenEpoch, Lane: laneIndex, Height: f.heights[laneIndex]}
	f.heights[laneIndex]++
	f.OnEntry(f.Now, candidate)
	f.Voter.RestoreBatch(lane.Seal(f.Members.NetworkID, f.Keyrings[laneIndex], header, []lane.Payment{*candidate}), snow.Claim{Confidence: confidence})
}

// DelayAllLanes gives each lane an undecided entry of one of the last wallets, and runs a round without answers.
func (f *Fixture) DelayAllLanes() {
	for laneIndex := range LaneCount {
		f.AddEntry(laneIndex, f.CreatePayment(uint64(WalletCount-1-laneIndex)), snow.Voted)
	}
	f.Voter.Step()
}

// DecidePayment adds a decided entry of candidate to a lane of the open epoch.
func (f *Fixture) DecidePayment(laneIndex int, candidate *lane.Payment) {
	f.AddEntry(laneIndex, candidate, snow.Confidence(f.Members.Parameters.Beta))
}

// ApplyCheckpoint applies the next checkpoint, with the eligible payments.
func (f *Fixture) ApplyCheckpoint(eligible ...*lane.Payment) {
	header := f.Ledger.GetHeader()
	transition := f.Ledger.Prepare(ledger.Input{
		Key: sha256.Sum256(header.Encode()), TimeMillis: uint64(f.Now.UnixMilli()), UpgradesHeader: f.UpgradesHeader, Schedule: header.Schedule, Eligible: eligible,
	})
	f.Ledger.Commit(transition)
	f.Voter.Advance()
	f.Tracker.Advance()
	f.Watcher.HandleCheckpoint(transition)
	clear(f.heights[:])
}

// TakeRecipients returns the recipients of the messages of the given kinds since the last call, and drops all messages.
func (f *Fixture) TakeRecipients(kinds ...wire.Kind) (recipients []protocol.ValidatorIndex) {
	for _, message := range slices.Concat(f.Actions.Messages, f.Actions.SyncedMessages) {
		if slices.Contains(kinds, wire.Kind(message.Payload[0])) {
			recipients = append(recipients, message.To...)
		}
	}
	f.Actions.Messages, f.Actions.SyncedMessages = nil, nil
	return recipients
}

// SignPayerVoid returns a void of candidate that has the signature of a test wallet.
func (f *Fixture) SignPayerVoid(wallet uint64, candidate *lane.Payment) payment.Void {
	void, err := payment.NewKey(genesis.DeriveTestWalletSeed(wallet)).SignVoid(f.Members.NetworkID, &candidate.Signed)
	require.NoError(f.t, err)
	return void
}

// FindSettlement implements finality.History, which knows no checkpoint.
func (*Fixture) FindSettlement(payment.RequestKey, uint64) (ledger.Settlement, bool) {
	return ledger.Settlement{}, false
}

// SetRanged is an edit for CreatePayment that gives the payment version 2.
func SetRanged(fields *payment.Payment) { fields.Kind, fields.LastEpoch = payment.KindTransfer, 100 }
