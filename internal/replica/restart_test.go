package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// restartScript is validator 0, restarted at checkpoint startNumber. The test plays all other validators.
type restartScript struct {
	*testNetwork
	machine *Replica
	// source holds the checkpoints that the network has formed.
	source *testDisk
	// reservedEpoch is that of sendReplies. By default it shows that the validator has voted all the time.
	reservedEpoch uint64
	// Validators 1 to ackCount ack each reservation.
	ackCount int
}

const scriptStartNumber = 2

func newRestartScript(t *testing.T, validatorCount int) *restartScript {
	n := startTestNetwork(t, validatorCount, scriptStartNumber)
	disk := n.disks[0].copyAfterPowerLoss()
	n.replicas[0] = nil
	n.waitForCheckpoint(1, scriptStartNumber+5)
	clear(n.replicas)
	n.disks[0] = disk
	s := &restartScript{testNetwork: n, machine: n.startValidator(0), source: n.disks[1], reservedEpoch: 1000, ackCount: validatorCount}
	n.isLost = func(next delivery) bool {
		if wire.Kind(next.payload[0]) == wire.KindReservationTableRequest {
			emptyTable := slices.Concat(wire.NewMessage(wire.KindReservationTable), next.payload[1:], make([]byte, 2*validatorCount))
			n.queue = append(n.queue, delivery{from: next.to, payload: emptyTable})
		}
		if wire.Kind(next.payload[0]) == wire.KindReservation && int(next.to) <= s.ackCount {
			reader := wire.NewReader(next.payload[1:])
			n.queue = append(n.queue, delivery{from: next.to, payload: wire.NewMessage(wire.KindReservationAck, reader.ReadUvarint(), 0)})
		}
		return false
	}
	return s
}

// deliverCheckpoints hands over the certified checkpoints up to number, as completed downloads.
func (s *restartScript) deliverCheckpoints(number uint64) {
	for next := s.machine.header.Number + 1; next <= number; next++ {
		bundle, err := checkpoint.DecodeBundle(s.getMembers(), nil, s.source.bundles[next-1])
		require.NoError(s.t, err)
		s.machine.downloader.AddBundle(s.now, bundle)
		s.drainOutput(0)
	}
	s.runFor(100 * time.Millisecond)
}

// deliverCertificate hands over the certificate of checkpoint number without its bundle.
func (s *restartScript) deliverCertificate(number uint64) {
	bundle, err := checkpoint.DecodeBundle(s.getMembers(), nil, s.source.bundles[number-1])
	require.NoError(s.t, err)
	s.machine.downloader.RecordCertificate(s.now, bundle.Certificate)
}

// sendReplies answers the progress request as the validators first to last.
func (s *restartScript) sendReplies(first, last int, number uint64, isVoting bool, disk recovery.DiskState) {
	message := wire.AppendUvarint(wire.AppendBool(wire.NewMessage(wire.KindProgress, s.machine.recovery.GetNonce(), number, number), isVoting), disk)
	message = wire.AppendUvarint(message, s.reservedEpoch)
	for peer := first; peer <= last; peer++ {
		s.machine.HandleMessage(s.now, protocol.ValidatorIndex(peer), message)
	}
	s.runFor(100 * time.Millisecond)
}

// confirmCheckpoint sends a status with the applied checkpoint from every validator, so that contact does not limit readiness.
func (s *restartScript) confirmCheckpoint() {
	number := s.machine.header.Number
	status := snow.Status{StatusHeader: snow.StatusHeader{Applied: number, HighestCertificate: number}}
	for peer := range protocol.ValidatorIndex(len(s.replicas)) {
		s.machine.HandleMessage(s.now, peer, status.Encode())
	}
	s.machine.reads.Tick(s.now)
}

func (s *restartScript) expectState(state State, isStale bool) {
	s.t.Helper()
	s.confirmCheckpoint()
	if status := s.machine.GetStatus(); status.State != state || status.IsStale != isStale || s.disks[0].isStale != isStale || status.IsReady != (state == StateVoting) {
		s.t.Fatalf("status is %+v and the stale mark is %t, expected %v and %t", status, s.disks[0].isStale, state, isStale)
	}
}

func (s *restartScript) expectOpenStaleTest(isOpen bool) {
	s.t.Helper()
	if s.machine.recovery.GetPhase().IsTestOpen() != isOpen {
		s.t.Fatalf("status is %+v, expected an open stale test: %t", s.machine.GetStatus(), isOpen)
	}
}

func TestStaleTestReplyCount(t *testing.T) {
	for _, testCase := range []struct{ validatorCount, firstCount, laterCount int }{{5, 3, 3}, {6, 4, 4}, {7, 5, 4}, {10, 7, 6}} {
		for _, isLater := range []bool{false, true} {
			t.Run(fmt.Sprint(testCase.validatorCount, isLater), func(t *testing.T) {
				s, count := newRestartScript(t, testCase.validatorCount), testCase.firstCount
				if isLater {
					s.runFor(recovery.StalledNetworkTimeout)
					count = testCase.laterCount
				}
				s.sendReplies(1, count-1, scriptStartNumber, true, recovery.DiskNotStale)
				s.expectOpenStaleTest(true)
				s.sendReplies(count, count, scriptStartNumber, true, recovery.DiskNotStale)
				s.expectOpenStaleTest(false)
			})
		}
	}
}

func TestStaleTestIgnoresInvalidReplies(t *testing.T) {
	s := newRestartScript(t, 5)
	s.sendReplies(0, 2, scriptStartNumber, true, recovery.DiskNotStale) // includes the validator itself
	s.sendReplies(3, 3, scriptStartNumber, false, recovery.DiskStale)
	s.sendReplies(4, 4, scriptStartNumber+1, true, recovery.DiskNotStale) // no certificate backs the number
	s.expectOpenStaleTest(true)
	s.machine.HandleMessage(s.now, 3, wire.NewMessage(wire.KindProgress, s.machine.recovery.GetNonce()+1, scriptStartNumber, scriptStartNumber, 1, 0, 0))
	s.runFor(2 * recovery.StalledNetworkTimeout)
	s.expectState(StateSyncing, false)
}

func TestLagAlonePassesUpToOneCertificate(t *testing.T) {
	for lag := range uint64(3) {
		s := newRestartScript(t, 7)
		s.deliverCheckpoints(scriptStartNumber + lag)
		if storedCount := len(s.disks[0].bundles); storedCount != scriptStartNumber {
			t.Fatalf("%d checkpoints are stored before the stale test, expected %d", storedCount, scriptStartNumber)
		}
		s.sendReplies(1, 4, scriptStartNumber, true, recovery.DiskNotStale)
		s.sendReplies(5, 5, scriptStartNumber+lag, true, recovery.DiskNotStale)
		s.expectState(StateFollowing, false)
		s.expectOpenStaleTest(lag == 2)

		// The stored checkpoints do not let the next start pass.
		require.Len(t, s.disks[0].bundles, int(scriptStartNumber+lag))
		s.machine = s.startValidator(0)
		s.sendReplies(1, 6, scriptStartNumber+lag, true, recovery.DiskNotStale)
		s.expectOpenStaleTest(lag == 2)
	}
}

func TestNormalPathResumesThreeCheckpointsLater(t *testing.T) {
	for _, lag := range []uint64{0, 2} {
		s, number := newRestartScript(t, 7), scriptStartNumber+lag
		s.deliverCheckpoints(number)
		s.sendReplies(1, 4, scriptStartNumber, true, recovery.DiskNotStale)
		s.sendReplies(5, 5, number, true, recovery.DiskNotStale)
		s.deliverCheckpoints(number + 2)
		s.runFor(2 * startSaveInterval)
		s.expectState(StateFollowing, false)
		s.deliverCheckpoints(number + 3)
		s.runFor(2 * startSaveInterval)
		s.expectState(StateVoting, false)
	}
}

func TestNormalPathReplyCount(t *testing.T) {
	for _, testCase := range []struct {
		validatorCount, count int
		isStale               bool
	}{{7, 5, false}, {7, 5, true}, {5, 3, true}} {
		s := newRestartScript(t, testCase.validatorCount)
		s.disks[0].isStale = testCase.isStale
		s.machine = s.startValidator(0)
		s.sendReplies(1, testCase.count-1, scriptStartNumber, true, recovery.DiskNotStale)
		s.sendReplies(testCase.count, testCase.count, scriptStartNumber, false, recovery.DiskNotStale)
		s.deliverCheckpoints(scriptStartNumber + 3)
		s.runFor(2 * startSaveInterval)
		s.expectState(StateFollowing, testCase.isStale)
		s.sendReplies(testCase.count, testCase.count, scriptStartNumber, true, recovery.DiskNotStale)
		s.runFor(2 * startSaveInterval)
		s.expectState(StateVoting, false)
	}
}

func TestStalledPathAfterTimeout(t *testing.T) {
	for _, lag := range []uint64{1, 2} {
		s := newRestartScript(t, 7)
		s.runFor(3 * time.Second)
		s.deliverCheckpoints(scriptStartNumber + lag)
		s.sendReplies(1, 6, scriptStartNumber+lag, true, recovery.DiskNotStale)
		s.runFor(9 * time.Second)
		s.expectState(StateFollowing, false)
		s.runFor(time.Second)
		s.expectState(map[uint64]State{1: StateVoting, 2: StateFollowing}[lag], false)
	}
}

func TestStalledPathWhenFollowersPreventQuorum(t *testing.T) {
	s := newRestartScript(t, 7)
	s.sendReplies(1, 4, scriptStartNumber, true, recovery.DiskNotStale)
	s.sendReplies(5, 5, scriptStartNumber, false, recovery.DiskNotStale)
	s.expectState(StateFollowing, false)
	s.sendReplies(6, 6, scriptStartNumber, false, recovery.DiskNotStale)
	s.expectState(StateVoting, false)
}

func TestInformedValidatorsCompleteOnlyABareQuorum(t *testing.T) {
	s := newRestartScript(t, 6)
	s.sendReplies(1, 3, scriptStartNumber, false, recovery.DiskNotStale)
	s.sendReplies(4, 5, scriptStartNumber, false, recovery.DiskStaleWithReplies)
	s.expectOpenStaleTest(true)
	s.sendReplies(3, 3, scriptStartNumber, false, recovery.DiskStaleWithReplies)
	s.runFor(recovery.StalledNetworkTimeout)
	s.expectOpenStaleTest(true)
	s.sendReplies(4, 5, scriptStartNumber, false, recovery.DiskStale)
	s.sendReplies(3, 3, scriptStartNumber, false, recovery.DiskNotStale)
	s.expectOpenStaleTest(true)
	s.deliverCheckpoints(scriptStartNumber + 2)
	s.sendReplies(4, 4, scriptStartNumber+2, false, recovery.DiskStaleWithReplies)
	s.expectOpenStaleTest(true)
	s.sendReplies(4, 4, scriptStartNumber+1, false, recovery.DiskStaleWithReplies)
	s.expectOpenStaleTest(false)
}

func TestStaleValidatorIsInformedByAStaleTestOnly(t *testing.T) {
	s := newRestartScript(t, 6)
	s.disks[0].isStale = true
	s.machine = s.startValidator(0)
	s.sendReplies(1, 3, scriptStartNumber, false, recovery.DiskNotStale)
	s.sendReplies(4, 5, scriptStartNumber, false, recovery.DiskStaleWithReplies)
	before := queryProgress(s.machine, 1).Disk
	s.sendReplies(4, 4, scriptStartNumber, false, recovery.DiskNotStale)
	if after := queryProgress(s.machine, 1).Disk; before != recovery.DiskStale || after != recovery.DiskStaleWithReplies {
		t.Fatalf("disk states are %d with 3 replies and %d with 4, expected %d and %d", before, after, recovery.DiskStale, recovery.DiskStaleWithReplies)
	}
}

func TestBareQuorumOfCurrentDisksResumes(t *testing.T) {
	for validatorCount := 5; validatorCount <= 11; validatorCount++ {
		n := startTestNetwork(t, validatorCount, 3)
		for index := range validatorCount {
			if index >= n.genesis.Parameters.Quorum {
				n.disks[index] = &testDisk{isStale: true}
			}
			n.startValidator(index)
		}
		n.waitUntil(fmt.Sprintf("the last of %d validators to vote", validatorCount), func() bool { return n.replicas[validatorCount-1].isReady() })
	}
}

func TestValidatorThatIsBehindDeclinesTerminals(t *testing.T) {
	s := newRestartScript(t, 5)
	expectDecline := func(expected bool) {
		t.Helper()
		s.replies = nil
		s.confirmCheckpoint()
		s.submitPayment(0, s.createPayment(1, 1))
		if isDeclined := len(s.replies) == 1 && s.replies[0].Decline == gateway.DeclineNotReady; isDeclined != expected {
			t.Fatalf("replies are %+v at status %+v, expected not_ready: %t", s.replies, s.machine.GetStatus(), expected)
		}
	}
	expectDecline(true)
	s.sendReplies(1, 4, scriptStartNumber, false, recovery.DiskNotStale)
	s.deliverCertificate(scriptStartNumber + 2)
	expectDecline(false)
	s.deliverCertificate(scriptStartNumber + 3)
	expectDecline(true)
}

func TestRestartedBatcherSealsNothingInTheLiveEpochs(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	batcher := int(n.replicas[0].getOpenEpoch().GetBatchers()[0])
	for index := range n.replicas {
		n.startValidator(index)
	}
	n.waitForCheckpoint(batcher, 3)
	n.runFor(time.Second)
	if epochs := n.replicas[batcher].fastPath.GetEpochs(); len(epochs[0].GetBatches(0)) > 0 || len(epochs[1].GetBatches(0)) == 0 {
		t.Fatal("expected the first batch after a restart at checkpoint 2 in epoch 5")
	}
}
