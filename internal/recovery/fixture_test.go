package recovery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

const (
	testStartNumber   = 10
	testEpochInterval = 2 * time.Second
)

// testStore implements Store.
type testStore struct {
	isStale      bool
	reservations []byte
	err          error
}

func (s *testStore) SetStale(isStale bool) error {
	s.isStale = isStale
	return s.err
}

func (s *testStore) SaveReservations(encoded []byte) error {
	s.reservations = encoded
	return s.err
}

func (s *testStore) ClearLostVotes() error { return s.err }

// fixture is the Machine of validator 0. The test plays the other validators and the checkpoints.
type fixture struct {
	*Machine
	t          *testing.T
	members    *membership.Configuration
	now        time.Time
	header     ledger.Header
	highest    HighestCertificate
	store      testStore
	actions    protocol.Actions
	isFaulty   map[protocol.ValidatorIndex]bool
	fatalError error
	// retirementNumber is the result of Env.GetRetirementNumber.
	retirementNumber uint64
}

func newFixture(t *testing.T, validatorCount int, config Config) *fixture {
	parameters, err := params.Compute(validatorCount)
	require.NoError(t, err)
	f := &fixture{
		t: t, members: &membership.Configuration{Validators: make([]membership.Validator, validatorCount), Parameters: parameters},
		now: time.UnixMilli(1_800_000_000_000), isFaulty: map[protocol.ValidatorIndex]bool{},
	}
	for index := range f.members.Validators {
		f.members.Validators[index].SeatID = membership.SeatID(index)
	}
	f.applyCheckpoint(testStartNumber)
	f.startMachine(config)
	return f
}

// startMachine starts the validator on its store and its records. config supplies the remaining state of the disk.
func (f *fixture) startMachine(config Config) {
	config.Members, config.Keyring, config.Store, config.Actions = f.members, keyringtest.PlainKeyring(0), &f.store, &f.actions
	config.Random, config.Reservations = rand.New(rand.NewPCG(uint64(f.now.UnixNano()), 0)), f.store.reservations
	var err error
	f.Machine, err = New(f.now, config, Env{
		GetArchivedNumber:     func() uint64 { return 0 },
		GetRetirementNumber:   func() uint64 { return f.retirementNumber },
		GetTime:               func() time.Time { return f.now },
		GetHeader:             func() *ledger.Header { return &f.header },
		GetHighestCertificate: func() HighestCertificate { return f.highest },
		GetEpochInterval:      func() time.Duration { return testEpochInterval },
		IsFaulty:              func(peer protocol.ValidatorIndex) bool { return f.isFaulty[peer] },
		MarkFaulty:            func(peer protocol.ValidatorIndex) { f.isFaulty[peer] = true },
		ReportFatalError:      func(err error) { f.fatalError = err },
		ApplyNextBundle:       func() {},
		EnableVoting:          func(time.Time) {},
		FollowSampleView:      func(time.Time) {},
	})
	require.NoError(f.t, err)
	for _, record := range f.actions.Records {
		require.NoError(f.t, f.RestoreRecord(record))
	}
}

func (f *fixture) applyCheckpoint(number uint64) {
	f.header = ledger.Header{Number: number, TimeMillis: uint64(f.now.UnixMilli())}
	f.highest = HighestCertificate{Number: number, ReceivedAt: f.now}
}

func (f *fixture) completeJobs() {
	for ; len(f.actions.Jobs) > 0; f.actions.Jobs = f.actions.Jobs[1:] {
		f.actions.Jobs[0].Run()(f.now)
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.completeJobs() {
		f.now = f.now.Add(50 * time.Millisecond)
		f.TickRestart(f.now)
	}
}

// sendReplies delivers progress from the validators first to last.
func (f *fixture) sendReplies(first, last int, progress Progress) {
	progress.Nonce = f.GetNonce()
	for peer := first; peer <= last; peer++ {
		_, isValid := f.HandleProgress(protocol.ValidatorIndex(peer), progress.Encode())
		require.True(f.t, isValid)
	}
}

// ackReservation delivers the acks of all other validators for the present reservation.
func (f *fixture) ackReservation() {
	for peer := 1; peer < f.validatorCount; peer++ {
		f.HandleMessage(f.now, protocol.ValidatorIndex(peer), f.reservations.logged[0].EncodeAck())
	}
}

// deferredNumber is the checkpoint at which deferTest leaves the network.
const deferredNumber = testStartNumber + 3

// deferTest lets votingCount voting validators reply, which cannot confirm the disk, and catches up with them.
func (f *fixture) deferTest(votingCount int) {
	f.highest.Number = deferredNumber
	f.sendReplies(1, votingCount, Progress{HighestNumber: deferredNumber, IsVoting: true, Bound: ReservationRank{LastEpoch: deferredNumber + lostEpochCount}})
	f.runFor(StalledNetworkTimeout + time.Second)
	require.Equal(f.t, PhaseDeferred, f.GetPhase())
	f.applyCheckpoint(deferredNumber)
}
