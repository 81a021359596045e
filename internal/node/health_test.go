package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/transport"
)

func TestReadinessEndsWithTheContactWhileNoTickRuns(t *testing.T) {
	now := time.Now()
	h := newHealth(now, newTestIdentity(&genesis.Genesis{}), slog.New(slog.DiscardHandler))
	h.setStatus(now, replica.Status{IsReady: true, ContactDuration: time.Second})
	require.True(t, h.isReady(now.Add(999*time.Millisecond)))
	require.False(t, h.isReady(now.Add(time.Second)))
}

func TestValidatorThatDeclinesPaymentsIsNotHealthy(t *testing.T) {
	for overload, expectedCode := range map[gateway.Overload]string{
		gateway.OverloadNone: codeHealthy, gateway.OverloadLanes: codeOverloaded, gateway.OverloadProcessors: "saturated",
	} {
		now := time.Now()
		h := newHealth(now, newTestIdentity(&genesis.Genesis{}), slog.New(slog.DiscardHandler))
		h.getReport = func() transport.Report { return transport.Report{Paths: make([]transport.PathReport, 1)} }
		now = now.Add(time.Second)
		h.setStatus(now, replica.Status{State: replica.StateVoting, IsReady: true, ContactDuration: time.Minute})
		h.recordReplies(now, []gateway.Reply{{Decline: gateway.DeclineOverloaded, Overload: overload}})
		require.Equal(t, expectedCode, h.getStatus(now.Add(overloadWindow-1)).Diagnosis.Code)
		require.Equal(t, codeHealthy, h.getStatus(now.Add(overloadWindow)).Diagnosis.Code)
	}
}

func TestValidatorWithSlowPaymentsIsNotHealthy(t *testing.T) {
	for lateCount, expectedCode := range []string{codeHealthy, codeHealthy, codeSlowPayments} {
		now := time.Now()
		h := newHealth(now, newTestIdentity(&genesis.Genesis{}), slog.New(slog.DiscardHandler))
		h.getReport = func() transport.Report { return transport.Report{Paths: make([]transport.PathReport, 1)} }
		h.setStatus(now, replica.Status{
			State: replica.StateVoting, IsReady: true, ContactDuration: time.Minute, Lateness: gateway.Lateness{PaymentCount: 100, LateCount: lateCount},
		})
		require.Equal(t, expectedCode, h.getStatus(now).Diagnosis.Code)
	}
}

// A validator that is far behind gets no statuses, which says nothing about the others.
func TestSyncingValidatorTakesItsFaultMarginFromProbes(t *testing.T) {
	for state, expectedMargin := range map[replica.State]int{replica.StateSyncing: 0, replica.StateFollowing: -4} {
		now := time.Now()
		network := &genesis.Genesis{Parameters: params.Parameters{ValidatorCount: 5, SampleSize: 5, Quorum: 4}}
		h := newHealth(now, newTestIdentity(network), slog.New(slog.DiscardHandler))
		h.getReport = func() transport.Report {
			return transport.Report{Paths: slices.Repeat([]transport.PathReport{{IsAnswering: true}}, 5)}
		}
		h.recordReplicaStart(now.Add(time.Second), &ledger.Header{})
		h.setStatus(now.Add(time.Minute), replica.Status{State: state, ContactDuration: time.Minute})
		require.Equal(t, expectedMargin, h.getStatus(now.Add(time.Minute)).Connectivity.FaultMargin, state)
	}
}

func newTestIdentity(network *genesis.Genesis) *Identity {
	network.Validators = make([]genesis.Validator, max(1, network.Parameters.ValidatorCount))
	return &Identity{Genesis: network, Membership: membership.NewHistory(network)}
}
