// Package reads decides whether a validator's state is recent enough to answer terminals (R13). It does no I/O and reads no clock.
//
// Confirmations from other validators bound the age of the applied checkpoint (contact.go). The clocks in statuses
// (freshness.go) or a read poll (read_poll.go) bound the age of an account. The same clocks show congestion (congestion.go),
// and date a final payment (final_age.go).
package reads

import (
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
)

// MaxCertificateLag is the most certificates that a validator can be behind and still answer terminals.
const MaxCertificateLag = 2

// Config holds the dependencies of a Monitor.
type Config struct {
	Members *membership.Configuration
	Self    protocol.ValidatorIndex
	Actions *protocol.Actions
	Voter   *snow.Voter
	Leases  *snow.Leases
	Tracker *finality.Tracker
	// Random and Seed are secret, and new at each start.
	Random *rand.Rand
	Seed   [32]byte
	// Nonce identifies this start in progress requests.
	Nonce uint64
}

// CheckpointLock describes this validator's lock on the forming checkpoint. checkpoint.Coordinator implements it.
type CheckpointLock interface {
	GetLockRank() uint32
	ListLockedBatches() []checkpoint.EligibleBatch
}

// Env holds the functions that a Monitor needs from the rest of the validator.
type Env struct {
	// GetTime returns the time of the current event.
	GetTime         func() time.Time
	GetTickInterval func() time.Duration
	// GetHeader returns the header of the applied checkpoint.
	GetHeader func() *ledger.Header
	// GetDrainNumber returns the boundary of the pending configuration, or 0 if there is none or it is a handover (R20).
	GetDrainNumber func() uint64
	// GetHighestNumber returns the number of the highest verified certificate.
	GetHighestNumber  func() uint64
	GetPermissions    func() recovery.Permissions
	GetCheckpointLock func() CheckpointLock
	// ListFetchedPayments reports whether every eligible batch of the checkpoint lock is here, and returns the payments of those outside the chains.
	ListFetchedPayments func() (payments []*lane.Payment, isHeld bool)
	// CountBatches returns the length of a chain of a live epoch.
	CountBatches func(epoch uint64, laneIndex int) int
	// RequestTicks keeps an idle validator from skipping the ticks after now.
	RequestTicks func(now time.Time)
}

// Monitor collects the evidence that the local state is current. It is not safe for concurrent use.
type Monitor struct {
	config    Config
	env       Env
	contact   contactState
	freshness freshnessState
	hearing   hearingState
	readPolls readPollState
	closing   closingEpochState
	// answerTimes holds the time of the last reply to each validator's poll, on the clock of contactState.
	answerTimes []time.Duration
}

type closingEpochState struct {
	// heldLockRank is the highest rank of a checkpoint lock whose eligible batches are all here.
	heldLockRank uint32
	// fetchedPayments holds the payments of those batches of that lock that were outside the chains.
	fetchedPayments []*lane.Payment
	// eligibleLengths ends, for each lane, at the last eligible batch of the locks up to heldLockRank.
	eligibleLengths []int
}

// NewMonitor returns a Monitor without any confirmation.
func NewMonitor(now time.Time, config Config, env Env) *Monitor {
	validatorCount := len(config.Members.Validators)
	m := &Monitor{
		config: config, env: env, answerTimes: make([]time.Duration, validatorCount),
		contact:   contactState{origin: now.Add(-ContactTimeout), tickedAt: ContactTimeout, peers: make([]confirmationTimes, validatorCount)},
		freshness: freshnessState{members: make([]memberClock, validatorCount)},
	}
	m.AdvanceEpoch()
	m.resetClock()
	m.startHearing()
	return m
}

// AdvanceEpoch must be called as soon as a checkpoint is applied.
func (m *Monitor) AdvanceEpoch() {
	m.closing = closingEpochState{eligibleLengths: make([]int, m.config.Members.LaneCount)}
}

// Tick counts the confirmations, statuses and poll replies, and sends the requests that are due.
func (m *Monitor) Tick(now time.Time) {
	m.tickContact(now)
	m.tickReadPolls(now)
	m.updateFreshness()
	m.tickHearing(now)
}

// RecordStatus processes the header of a status that the voter has counted.
func (m *Monitor) RecordStatus(now time.Time, from protocol.ValidatorIndex, header *snow.StatusHeader) {
	m.RecordConfirmation(now, from, header.Applied, header.IsConfirmed)
	m.recordStatusTime(now, from, header)
	m.recordHearing(now, from, header)
}

// RecordRestart discards the bound of the clock of peer, which can step at a restart.
func (m *Monitor) RecordRestart(peer protocol.ValidatorIndex) {
	m.freshness.members[peer].anchorTime = 0
}

func (m *Monitor) listLiveEpochs() [protocol.LiveEpochCount]uint64 {
	number := m.env.GetHeader().Number
	return [...]uint64{number + 1, number + 2}
}

// canHaveSignedBoundary reports whether a validator with checkpoint applied confirms nothing, because the next configuration can run without it (R20).
func (m *Monitor) canHaveSignedBoundary(applied uint64) bool {
	boundary := m.env.GetDrainNumber()
	return boundary != 0 && applied+1 >= boundary
}
