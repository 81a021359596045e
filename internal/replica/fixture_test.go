package replica

import (
	"crypto/sha256"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const testWalletCount = 8

var (
	testStartTime   = time.UnixMilli(1_800_000_000_000)
	testTiming      = GetDefaultTiming(5)
	getTestAccounts = sync.OnceValue(func() *ledger.GenesisAccounts { return ledger.NewTestWalletAccounts(testWalletCount) })
)

// testDisk implements Store, and holds the write-ahead log.
type testDisk struct {
	transitions []*ledger.Transition
	bundles     [][]byte
	certificate []byte
	records     []protocol.Record
	// syncedCount records precede the last output that had to wait for the log.
	syncedCount           int
	isStale, hasLostVotes bool
	// staleMarkNumber is the number of stored checkpoints when the mark was last set.
	staleMarkNumber int
	recoveredNumber uint64
	reservations    []byte
	// hasSaved tells that the present start has saved reservations.
	hasSaved, hasStoppedCleanly bool
}

func (d *testDisk) AppendCheckpoint(bundle, certificate []byte, transition *ledger.Transition) error {
	d.transitions = append(slices.Clip(d.transitions), transition)
	d.bundles, d.certificate = append(d.bundles, bundle), certificate
	return nil
}

func (d *testDisk) ReadCheckpoint(number uint64) ([]byte, bool) {
	if number == 0 || number > uint64(len(d.bundles)) {
		return nil, false
	}
	return d.bundles[number-1], true
}

func (d *testDisk) SetStale(isStale bool) error {
	if d.isStale = isStale; isStale {
		d.staleMarkNumber = len(d.bundles)
	} else {
		d.recoveredNumber = uint64(len(d.bundles))
	}
	return nil
}

func (d *testDisk) SaveReservations(encoded []byte) error {
	d.reservations, d.hasSaved, d.hasStoppedCleanly = encoded, true, false
	return nil
}

func (d *testDisk) ClearLostVotes() error {
	d.hasLostVotes = false
	return nil
}

func (d *testDisk) FindSettlement(key payment.RequestKey, _ uint64) (ledger.Settlement, bool) {
	for _, transition := range d.transitions {
		for _, applied := range transition.Applied {
			if applied.GetRequestKey() == key {
				return ledger.NewSettlement(applied, transition.Header.Number), true
			}
		}
	}
	return ledger.Settlement{}, false
}

func (*testDisk) FindSpend(payment.Coin) (payment.ID, uint64, bool) { return payment.ID{}, 0, false }

// copyAfterPowerLoss returns a copy without the records that no output has waited for.
func (d *testDisk) copyAfterPowerLoss() *testDisk {
	copied := *d
	copied.hasSaved = false
	copied.bundles, copied.records = slices.Clone(d.bundles), slices.Clone(d.records[:d.syncedCount])
	return &copied
}

type delivery struct {
	from, to protocol.ValidatorIndex
	payload  []byte
}

// testNetwork runs replicas without delay: within one tick, all jobs end and all messages arrive.
type testNetwork struct {
	t        testing.TB
	genesis  *genesis.Genesis
	now      time.Time
	replicas []*Replica // nil while down
	disks    []*testDisk
	queue    []delivery
	replies  []gateway.Reply
	// onFinalized, if set, sees every final payment in the output of a validator.
	onFinalized func(index int, final finality.Finalized)
	// onDelayed, if set, sees each Output.Delayed.
	onDelayed func(index int, ids []payment.ID)
	// isLost, if set, sees every message and drops those for which it returns true.
	isLost     func(delivery) bool
	startCount byte
	// nextTicks holds each replica's last Output.NextTick, which runTick ignores if runsEveryTick is set.
	nextTicks     map[*Replica]time.Time
	runsEveryTick bool
	tickCount     int // of all replicas
	// hasLongReservations gives a small network the reservations of a sampled one.
	hasLongReservations bool
	// hasRegisters is Config.HasRegister of each later start.
	hasRegisters bool
	// blockedJobClasses have a worker that runs no job.
	blockedJobClasses []protocol.JobClass
	// clockOffsets holds the lead of validators' clocks. A change requires a start of the validator.
	clockOffsets map[int]time.Duration
}

func (n *testNetwork) getClock(index int) time.Time { return n.now.Add(n.clockOffsets[index]) }

// hasFailedTest is true once a test with a testNetwork has failed.
var hasFailedTest atomic.Bool

// skipAfterFailure extends -failfast to the tests that wait in t.Parallel, which take most of the package's time.
func skipAfterFailure(t testing.TB) {
	if hasFailedTest.Load() && flag.Lookup("test.failfast").Value.String() == "true" {
		t.Skip("another test has failed, and -failfast is set")
	}
	t.Cleanup(func() { hasFailedTest.CompareAndSwap(false, t.Failed()) })
}

func newTestNetwork(t testing.TB, validatorCount int) *testNetwork {
	t.Helper()
	skipAfterFailure(t)
	validators := make([]genesis.Validator, validatorCount)
	for index := range validators {
		validators[index].PublicKey = sha256.Sum256(wire.AppendUvarint(nil, index))
	}
	network, err := genesis.NewWithTestWallets(genesis.Options{Validators: validators, LaneCount: 2, PeakRate: 100, TimeMillis: uint64(testStartTime.UnixMilli())}, testWalletCount)
	require.NoError(t, err)
	n := &testNetwork{t: t, genesis: network, now: testStartTime, replicas: make([]*Replica, validatorCount), nextTicks: map[*Replica]time.Time{}}
	for range validators {
		n.disks = append(n.disks, &testDisk{})
	}
	return n
}

// startTestNetwork returns a network in which all validators vote and have just applied checkpointNumber.
func startTestNetwork(t testing.TB, validatorCount int, checkpointNumber uint64, edits ...func(*Config)) *testNetwork {
	t.Helper()
	n := newTestNetwork(t, validatorCount)
	for index := range validatorCount {
		n.startValidator(index, edits...)
	}
	n.waitForCheckpoint(0, checkpointNumber)
	return n
}

// restoreReplica returns a new replica on disk, without connecting it.
func (n *testNetwork) restoreReplica(index int, disk *testDisk, edits ...func(*Config)) *Replica {
	state := ledger.NewState(n.genesis, getTestAccounts())
	for _, encoded := range disk.bundles {
		bundle, err := checkpoint.DecodeBundle(n.getMembers(), nil, encoded)
		require.NoError(n.t, err)
		transition, err := checkpoint.Execute(n.getMembers(), state, bundle, nil, nil)
		require.NoError(n.t, err)
		state.Commit(transition)
	}
	n.startCount++
	config := Config{
		Genesis: n.genesis, Membership: membership.NewHistory(n.genesis), Self: protocol.ValidatorIndex(index), Keyring: keyringtest.PlainKeyring(index), Ledger: state, Store: disk,
		Timing: testTiming, MaxMessageBytes: 1400, Seed: [32]byte{n.startCount},
		Certificate: disk.certificate, IsStale: disk.isStale, RecoveredNumber: disk.recoveredNumber, Records: disk.records,
		Reservations: disk.reservations, HasStoppedCleanly: disk.hasStoppedCleanly, HasLostVotes: disk.hasLostVotes, HasRegister: n.hasRegisters,
	}
	if n.hasLongReservations {
		config.Membership.GetConfiguration(0).UsesLongReservations = true
	}
	for _, editConfig := range edits {
		editConfig(&config)
	}
	restored, err := New(n.getClock(index), config)
	require.NoError(n.t, err)
	return restored
}

// startValidator starts a validator, after a power loss if it has run before.
func (n *testNetwork) startValidator(index int, edits ...func(*Config)) *Replica {
	n.disks[index] = n.disks[index].copyAfterPowerLoss()
	n.replicas[index] = n.restoreReplica(index, n.disks[index], edits...)
	return n.replicas[index]
}

// isBinding reports whether a message states a confidence, an outcome, a report or a checkpoint vote.
func isBinding(payload []byte) bool {
	kind := wire.Kind(payload[0])
	return kind == wire.KindStatus || kind == wire.KindAttestations || kind == checkpoint.KindReport || kind == checkpoint.KindVote || kind == checkpoint.KindSignedVotes
}

// drainOutput acts as the host of one replica. It checks the rules that hold for every output.
func (n *testNetwork) drainOutput(index int) {
	machine, disk := n.replicas[index], n.disks[index]
	for hasJobs := true; hasJobs; {
		output := machine.TakeOutput()
		require.NoError(n.t, output.Fatal)
		if !output.NextTick.IsZero() {
			n.nextTicks[machine] = output.NextTick
		}
		disk.records, n.replies = append(disk.records, output.Records...), append(n.replies, output.Replies...)
		if len(output.SyncedMessages)+len(output.Replies)+len(output.Finalized) > 0 {
			disk.syncedCount = len(disk.records)
		}
		if n.onDelayed != nil {
			n.onDelayed(index, output.Delayed)
		}
		for _, final := range output.Finalized {
			if n.onFinalized != nil {
				n.onFinalized(index, final)
			}
		}
		for position, message := range slices.Concat(output.Messages, output.SyncedMessages) {
			isPermitted := machine.isVoting() || (machine.recovery.GetPermissions().CanCosign && wire.Kind(message.Payload[0]) == checkpoint.KindVote)
			if isBinding(message.Payload) && (position < len(output.Messages) || !isPermitted) {
				n.t.Fatalf("validator %d sends kind %d ahead of the log (R4) or while it follows (R13)", index, message.Payload[0])
			}
			if kind := wire.Kind(message.Payload[0]); position < len(output.Messages) && (kind == wire.KindReservation || kind == wire.KindReservationAck) {
				n.t.Fatalf("validator %d sends kind %d ahead of the log (R13)", index, kind)
			}
			for _, to := range message.To {
				n.queue = append(n.queue, delivery{from: protocol.ValidatorIndex(index), to: to, payload: message.Payload})
			}
		}
		jobs := slices.Clone(output.Jobs)
		for _, job := range jobs {
			if slices.Contains(n.blockedJobClasses, job.Class) {
				continue
			}
			if complete := job.Run(); complete != nil {
				complete(n.getClock(index))
			}
		}
		hasJobs = len(jobs) > 0
	}
}

func (n *testNetwork) deliverMessages() {
	for ; len(n.queue) > 0; n.queue = n.queue[1:] {
		next := n.queue[0]
		if (n.isLost == nil || !n.isLost(next)) && n.replicas[next.to] != nil {
			n.replicas[next.to].HandleMessage(n.getClock(int(next.to)), next.from, next.payload)
			n.drainOutput(int(next.to))
		}
	}
}

func (n *testNetwork) runTick() {
	n.now = n.now.Add(testTiming.Tick)
	for index, machine := range n.replicas {
		if machine != nil && (n.runsEveryTick || !n.getClock(index).Before(n.nextTicks[machine])) {
			n.tickCount++
			machine.Tick(n.getClock(index))
			n.drainOutput(index)
		}
	}
	n.deliverMessages()
}

// fixRounds makes the running validators seal one batch and raise one confidence in each tick, for a test that acts between two of them.
func (n *testNetwork) fixRounds() {
	timing := testTiming
	timing.HasFixedRounds = true
	for _, machine := range n.replicas {
		machine.SetTiming(timing)
	}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for end := n.now.Add(duration); n.now.Before(end); {
		n.runTick()
	}
}

func (n *testNetwork) waitUntil(description string, isDone func() bool) {
	n.t.Helper()
	for end := n.now.Add(time.Minute); !isDone(); n.runTick() {
		if n.now.After(end) {
			n.t.Fatalf("timeout of 1m of virtual time: expected %s", description)
		}
	}
}

func (n *testNetwork) waitForCheckpoint(index int, number uint64) {
	n.t.Helper()
	n.waitUntil("a new checkpoint", func() bool { return n.replicas[index].header.Number >= number })
}

// createPayment returns a payment of the first coin of a test wallet. Different amounts give rivals.
func (n *testNetwork) createPayment(wallet, amount uint64) *lane.Payment {
	key := payment.NewKey(genesis.DeriveTestWalletSeed(wallet))
	signed, _ := key.Sign(n.genesis.NetworkID, payment.Payment{
		Payer: key.GetAddress(), Payee: getTestAccounts().GetKey(0), Amount: amount, ExpiresAt: uint64(n.now.Add(time.Minute).Unix()),
	})
	spend := lane.NewPayment(n.genesis.NetworkID, &signed)
	return &spend
}

func (n *testNetwork) submitPayment(index int, spend *lane.Payment) {
	attestors := []protocol.ValidatorIndex{0, 1, 2, 3, 4}[:min(5, max(4, n.genesis.Parameters.FaultyCount+2))]
	n.replicas[index].Submit(n.now, gateway.Submission{Payment: spend, Attestors: attestors, Deadline: n.now.Add(time.Minute)})
	n.drainOutput(index)
}

// sealBatch returns the next batch of a lane of machine's chain, signed by its batcher.
func (n *testNetwork) sealBatch(machine *Replica, epochNumber uint64, laneIndex int, payments ...lane.Payment) *lane.Batch {
	epoch := machine.fastPath.FindEpoch(epochNumber)
	header := epoch.GetNextHeader(laneIndex)
	return lane.Seal(n.genesis.NetworkID, keyringtest.PlainKeyring(epoch.GetBatchers()[laneIndex]), header, payments)
}

// deliverBatch hands a batch to one validator, as the broadcast does.
func (n *testNetwork) deliverBatch(index int, batch *lane.Batch) {
	machine := n.replicas[index]
	machine.deliverBroadcast(n.now, machine.fastPath.FindEpoch(batch.Epoch).GetBatchers()[batch.Lane], fastpath.GetBatchTopic(&batch.Header), batch.Encoded)
	n.drainOutput(index)
}

func (n *testNetwork) getMembers() *membership.Configuration {
	return membership.NewGenesisConfiguration(n.genesis)
}
