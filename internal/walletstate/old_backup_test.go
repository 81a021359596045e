package walletstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

func TestWalletPaysAfterARestoreFromAnOldBackup(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1770", "state of the purchase after a restore from a backup of an hour ago") {
		return
	}
	// purchaseAfterRestore removes the second of two spends, and returns the chain to its epoch of backupAge ago.
	purchaseAfterRestore := func(backupAge time.Duration) State {
		m := newModel(t, modelCase{2, false}, 0, nil)
		device := m.devices[0]
		require.Equal(t, StateFinal, m.sendRequest(device, m.newRequest(2, false)).Record.State)
		m.now = m.now.Add(2 * time.Hour)
		require.Equal(t, StateFinal, m.sendRequest(device, m.newRequest(2, false)).Record.State)
		// The model derives the epoch from m.now, so the offset keeps the clock of the device monotonic.
		m.spends, m.hasLostSpends, m.now, m.clockOffset = m.spends[:1], true, m.now.Add(time.Minute-backupAge), backupAge
		m.openFile(device, false)
		m.startPurchase(device, StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
		m.runUntilIdle(device)
		return device.lastReply.Record.State
	}
	require.Equal(t, StateFinal, purchaseAfterRestore(0), "control with a current archive")
	require.Equal(t, StateFinal, purchaseAfterRestore(time.Hour), "state of the purchase after a restore from a backup of an hour ago")
}
