package reads

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

// fixture is the Monitor of a voting validator at the genesis. The clock of member 1 shows Unix milliseconds.
type fixture struct {
	*validatortest.Fixture
	*Monitor
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: validatortest.New(t)}
	leases := snow.NewLeases(f.Now, snow.LeaseConfig{Parameters: &f.Members.Parameters, Keyring: f.Keyrings[0], Actions: &f.Actions}, 0)
	f.Monitor = NewMonitor(f.Now, Config{
		Members: f.Members, Actions: &f.Actions, Voter: f.Voter, Leases: leases, Tracker: f.Tracker, Random: rand.New(rand.NewPCG(1, 1)),
	}, Env{
		GetTime:          func() time.Time { return f.Now },
		GetTickInterval:  func() time.Duration { return validatortest.TickInterval },
		GetHeader:        f.Ledger.GetHeader,
		GetDrainNumber:   func() uint64 { return f.Ledger.GetHeader().BoundaryNumber },
		GetHighestNumber: func() uint64 { return 0 },
		GetPermissions:   func() recovery.Permissions { return recovery.Permissions{CanVote: true} },
	})
	f.RecordLeaseAck(f.Now, 1, snow.LeaseAck{RequestedAt: f.Now, ClockMillis: uint32(f.Now.UnixMilli())})
	return f
}

// confirmCheckpoint runs a tick after confirmations from senderCount validators that have applied checkpoint number.
func (f *fixture) confirmCheckpoint(senderCount int, number uint64) {
	for sender := range protocol.ValidatorIndex(senderCount) {
		f.RecordConfirmation(f.Now, sender, number, false)
	}
	f.Tick(f.Now)
}

func TestReadinessNeedsCoveringConfirmationsAndExpires(t *testing.T) {
	f := newFixture(t)
	coveringCount := f.Members.Parameters.CountCoveringReplies()
	f.confirmCheckpoint(coveringCount-1, 0)
	require.False(t, f.IsReady(), "one confirmation too few")
	f.confirmCheckpoint(coveringCount, MaxCertificateLag)
	require.False(t, f.IsReady(), "the last sender can have signed a later certificate")
	f.confirmCheckpoint(coveringCount, MaxCertificateLag-1)
	require.True(t, f.IsReady())
	f.Now = f.Now.Add(ContactTimeout)
	require.False(t, f.IsReady())
}

func TestSuspendDiscardsConfirmationsAndTheClocksOfMembers(t *testing.T) {
	f := newFixture(t)
	f.confirmCheckpoint(validatortest.ValidatorCount, 0)
	require.True(t, f.IsReady())
	require.NotZero(t, f.freshness.members[1])
	f.HandleSuspend()
	require.False(t, f.IsReady())
	require.Equal(t, make([]memberClock, validatortest.ValidatorCount), f.freshness.members)
}
