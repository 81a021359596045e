package walletstate

// TestWriteTraces adds these scenarios to the traces of the TypeScript wallet.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

const day = 24 * time.Hour

func (m *model) sendRequest(device *modelDevice, request payment.Request) Reply {
	m.startPurchase(device, StartPurchase{Request: request})
	m.runUntilIdle(device)
	return device.lastReply
}

// runWrongClocks gives a second file a paid request, each time with another error of its clock.
func (m *model) runWrongClocks() {
	first, second, request := m.devices[0], m.devices[1], m.newRequest(2, false)
	request.ExpiresAt = 0
	m.sendRequest(first, request)
	for range 4 {
		m.now, m.clockOffset = m.now.Add(7*day), chooseElement(m.random, -40*day, 0, 40*day, 4000*day)
		m.openFile(second, false)
		require.Equal(m.t, FailureUnconfirmed, m.sendRequest(second, request).Failure)
	}
	m.now, m.clockOffset = m.now.Add(11*day), 0
	require.Equal(m.t, StateFinal, m.sendRequest(second, m.newRequest(2, false)).Record.State)
}

// runRestore removes the last spends from the ledger.
func (m *model) runRestore() {
	device := m.devices[0]
	newRequest := func() payment.Request {
		request := m.newRequest(2, m.random.IntN(2) == 0)
		request.LastEpoch = min(request.LastEpoch, m.getEpoch()+100)
		return request
	}
	for range 4 {
		m.sendRequest(device, newRequest())
	}
	m.spends, m.hasLostSpends, m.now = m.spends[:m.random.IntN(4)], true, m.now.Add(time.Minute)
	m.openFile(device, false)
	m.startPurchase(device, StartPurchase{Request: newRequest()})
	if task := device.tasks[0]; task.Kind == TaskSubmit { // A ranged purchase reads no account.
		m.applyEvent(device, GapClaimed{task.ID})
	}
	m.runUntilIdle(device)
	require.Equal(m.t, StateFinal, device.lastReply.Record.State)
	require.Empty(m.t, device.machine.ListPending())
	require.Equal(m.t, StateFinal, m.sendRequest(device, newRequest()).Record.State)
	require.Zero(m.t, device.machine.counters.SkippedAtMillis)
}

// KB1750
func TestWrongClockEndsNoConfirmation(t *testing.T) { runScenario(t, (*model).runWrongClocks) }

// KB1770
func TestWalletPaysAfterTheNetworkHasLostItsSpends(t *testing.T) { runScenario(t, (*model).runRestore) }
