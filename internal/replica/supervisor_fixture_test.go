package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func getTestSeed(peerID membership.PeerID) [32]byte { return [32]byte{1, byte(peerID)} }

var testOperators = governancetest.Operators(getTestSeed)

// supervisedHost is one validator of a supervisedNetwork. Supervisor is nil while it is down.
type supervisedHost struct {
	*Supervisor
	disk     *testDisk
	history  *membership.History
	versions wire.VersionRange
}

// supervisedNetwork is a testNetwork of supervisors, by peer ID.
type supervisedNetwork struct {
	*testNetwork
	hosts []supervisedHost
	// boundary is that of the last scheduled change.
	boundary uint64
	// usesEd25519 gives later starts keyrings that tell the keys of one index apart.
	usesEd25519 bool
	// permitsConflicts is set by a test that forks the chain.
	permitsConflicts bool
}

func newSupervisedNetwork(t *testing.T, validatorCount int) *supervisedNetwork {
	t.Parallel()
	n := &supervisedNetwork{testNetwork: newTestNetwork(t, validatorCount)}
	for index := range n.genesis.Validators {
		n.genesis.Validators[index].PublicKey = keyring.DerivePublicKey(getTestSeed(membership.PeerID(index)))
	}
	for index := range n.genesis.Validators {
		n.hosts = append(n.hosts, supervisedHost{disk: &testDisk{}, history: membership.NewHistory(n.genesis)})
		n.startHost(index)
	}
	return n
}

// startSupervisedNetwork returns six validators that have scheduled the removal of validator 2, whose index validator 5 then takes.
func startSupervisedNetwork(t *testing.T) *supervisedNetwork {
	n := newSupervisedNetwork(t, 6)
	n.scheduleRemoval()
	return n
}

func (n *supervisedNetwork) scheduleRemoval() {
	n.hosts[0].AddOperation(testOperators.SignOperation(n.hosts[0].config.Ledger.GetGovernance(), 2, governance.KindLeave, nil))
	n.runUntil("a pending configuration", func() bool {
		n.boundary = n.hosts[0].config.Ledger.GetHeader().BoundaryNumber
		return n.boundary != 0
	})
}

// startHost starts a validator after a power loss.
func (n *supervisedNetwork) startHost(index int, edits ...func(*Config)) {
	host, self, state := &n.hosts[index], membership.PeerID(index), ledger.NewState(n.genesis, getTestAccounts())
	host.disk = host.disk.copyAfterPowerLoss()
	for _, encoded := range host.disk.bundles {
		bundle, err := checkpoint.DecodeBundle(state.GetGovernance().Current, nil, encoded)
		require.NoError(n.t, err)
		transition, err := checkpoint.Execute(state.GetGovernance().Current, state, bundle, nil, nil)
		require.NoError(n.t, err)
		state.Commit(transition)
	}
	n.startCount++
	config := SupervisorConfig{
		Config: Config{
			Genesis: n.genesis, Membership: host.history, Self: self, Ledger: state, Store: host.disk, MaxMessageBytes: 1400, Seed: [32]byte{n.startCount},
			Certificate: host.disk.certificate, IsStale: host.disk.isStale, RecoveredNumber: host.disk.recoveredNumber, Records: host.disk.records, Reservations: host.disk.reservations,
			SaveChange: func(change *membership.Change) error {
				require.Less(n.t, uint64(len(host.disk.bundles)), change.Configuration.FirstEpoch-1, "the change must be durable before its boundary")
				return nil
			},
		},
		GetKeyring: func(members *membership.Configuration) protocol.Keyring {
			if n.usesEd25519 {
				return keyring.New(getTestSeed(self), members.GetPublicKeys())
			}
			return keyringtest.PlainKeyring(members.FindIndex(self))
		},
		GetTiming:     func(*membership.Configuration) Timing { return testTiming },
		Versions:      host.versions,
		SignOperation: governancetest.NewSigner(getTestSeed(self)),
	}
	for _, editConfig := range edits {
		editConfig(&config.Config)
	}
	var err error
	host.Supervisor, err = NewSupervisor(n.now, config)
	require.NoError(n.t, err)
}

func (n *supervisedNetwork) drainHost(index int) {
	host := &n.hosts[index]
	output := host.TakeOutput()
	if n.permitsConflicts && host.hasConflict() {
		output.Veto = nil
	}
	require.NoError(n.t, errors.Join(output.Fatal, output.Veto))
	host.disk.records, n.replies = append(host.disk.records, output.Records...), append(n.replies, output.Replies...)
	host.disk.syncedCount = len(host.disk.records)
	for _, message := range slices.Concat(output.Messages, output.SyncedMessages) {
		for _, to := range message.To {
			n.queue = append(n.queue, delivery{from: membership.PeerID(index), to: to, payload: message.Payload})
		}
	}
	for _, job := range slices.Clone(output.Jobs) {
		if complete := job.Run(); complete != nil {
			complete(n.now)
		}
		defer n.drainHost(index)
	}
}

func (n *supervisedNetwork) runUntil(description string, isDone func() bool) {
	n.t.Helper()
	for end := n.now.Add(time.Minute); !isDone(); {
		require.True(n.t, n.now.Before(end), "timeout of 1m of virtual time: expected %s", description)
		n.now = n.now.Add(testTiming.Tick)
		for index, host := range n.hosts {
			if host.Supervisor != nil {
				host.Tick(n.now)
				n.drainHost(index)
			}
		}
		for ; len(n.queue) > 0; n.queue = n.queue[1:] {
			if next := n.queue[0]; (n.isLost == nil || !n.isLost(next)) && n.hosts[next.to].Supervisor != nil {
				n.hosts[next.to].HandleMessage(n.now, next.from, next.payload)
				n.drainHost(int(next.to))
			}
		}
	}
}

func (n *supervisedNetwork) runHostsFor(duration time.Duration) {
	end := n.now.Add(duration)
	n.runUntil("the end of a duration", func() bool { return !n.now.Before(end) })
}

func (n *supervisedNetwork) runUntilCheckpoint(number uint64) {
	n.t.Helper()
	n.runUntil("a new checkpoint", func() bool { return n.hosts[0].GetStatus().Checkpoint >= number })
}

func (n *supervisedNetwork) isVotingInNext(index int) bool {
	machine := n.hosts[index].GetReplica()
	return machine != nil && machine.members.Number == 1 && machine.isVoting()
}

func getInnerKind(payload []byte) wire.Kind {
	_, content, _ := unwrapMessage(payload)
	return wire.Kind(content[0])
}
