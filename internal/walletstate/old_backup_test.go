package walletstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// restoreOldBackup removes the second of two spends, and returns the chain to its epoch of backupAge ago.
func (m *model) restoreOldBackup(backupAge time.Duration, knowsLostCheckpoint bool) {
	device := m.devices[0]
	require.Equal(m.t, StateFinal, m.sendRequest(device, m.newRequest(2, false)).Record.State)
	m.now = m.now.Add(2 * time.Hour)
	if knowsLostCheckpoint {
		m.applyEvent(device, m.proveAccount(m.getEpoch()-2))
	}
	require.Equal(m.t, StateFinal, m.sendRequest(device, m.newRequest(2, false)).Record.State)
	m.restoreLedger(1)
	// The model derives the epoch from m.now, so the offset keeps the clock of the device monotonic.
	m.now, m.clockOffset, m.lostDuration = m.now.Add(-backupAge), backupAge, backupAge
}

// sendFromNewProcess returns the state of a new purchase, whose request has no expiry.
func (m *model) sendFromNewProcess() State {
	device, request := m.devices[0], m.newRequest(2, false)
	request.ExpiresAt = 0
	m.openFile(device, false)
	m.startPurchase(device, StartPurchase{Request: request, IsConfirmedUnpaid: true})
	m.runUntilIdle(device)
	return device.lastReply.Record.State
}

func (m *model) runRestoreOfOldBackup() {
	knowsLostCheckpoint := m.random.IntN(2) == 0
	if m.restoreOldBackup(time.Hour, knowsLostCheckpoint); !knowsLostCheckpoint {
		m.sendFromNewProcess()
		m.now = m.now.Add(maxEpochLag * epochDuration)
	}
	require.Equal(m.t, StateFinal, m.sendFromNewProcess())
}

// KB1770
func TestWalletPaysWithin32EpochsAfterARestoreFromAnOldBackup(t *testing.T) {
	runScenario(t, (*model).runRestoreOfOldBackup)
}

func TestWalletPaysAfterARestoreFromAnOldBackup(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1770", "state of the purchase after a restore from a backup of an hour ago") {
		return
	}
	purchaseAfterRestore := func(backupAge time.Duration) State {
		m := newModel(t, modelCase{2, false}, 0, nil)
		m.restoreOldBackup(backupAge, false)
		return m.sendFromNewProcess()
	}
	require.Equal(t, StateFinal, purchaseAfterRestore(0), "control with a current archive")
	require.Equal(t, StateFinal, purchaseAfterRestore(time.Hour), "state of the purchase after a restore from a backup of an hour ago")
}

// To a slow clock, both replayed checkpoints are current. The file has verified no later one.
func TestReplayAfterTheLastVerifiedCheckpointFakesNoRestore(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2080", "the wallet assumes a restore") {
		return
	}
	m := newModel(t, modelCase{1, false}, 0, nil)
	device := m.devices[0]
	m.sendRequest(device, m.newRequest(2, false))
	replayedNumber := m.getEpoch() + 3
	m.now = m.now.Add(3 * maxEpochLag * epochDuration)
	m.sendRequest(device, m.newRequest(2, false))
	for _, number := range []uint64{replayedNumber, replayedNumber + maxEpochLag} {
		proof := m.proveAccount(number)
		proof.IsCurrent, proof.HasLaterPayments = true, false
		device.machine.Step(m.now, proof)
	}
	require.Zero(t, device.machine.GetSkippedTime(), "the wallet assumes a restore")
}
