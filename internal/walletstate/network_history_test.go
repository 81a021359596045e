package walletstate

// TestWriteTraces adds these scenarios to the traces of the TypeScript wallet.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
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

// restoreLedger keeps the first keptCount spends, and lets a minute pass.
func (m *model) restoreLedger(keptCount int) {
	m.spends, m.now = m.spends[:keptCount], m.now.Add(time.Minute)
	for _, device := range m.devices {
		device.hasLostSpends = device.machine.counters.SpentCount > uint64(keptCount)
	}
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
	m.restoreLedger(m.random.IntN(4))
	m.openFile(device, false)
	hasKeptSpends := len(m.spends) > 0 // The file cannot tell them from those of another file (KB1833).
	m.startPurchase(device, StartPurchase{Request: newRequest(), IsConfirmedUnpaid: hasKeptSpends})
	if task := device.tasks[0]; task.Kind == TaskSubmit { // A ranged purchase reads no account.
		m.applyEvent(device, GapClaimed{task.ID})
	}
	m.runUntilIdle(device)
	require.Equal(m.t, StateFinal, device.lastReply.Record.State)
	require.Empty(m.t, device.machine.ListPending())
	m.startPurchase(device, StartPurchase{Request: newRequest(), IsConfirmedUnpaid: hasKeptSpends})
	m.runUntilIdle(device)
	require.Equal(m.t, StateFinal, device.lastReply.Record.State)
	require.Equal(m.t, hasKeptSpends, device.machine.counters.SkippedAtMillis != 0)
}

// repeatRequestAfterRestore loses 4 spends of the first file, lets the second one pay paidCount requests, and gives the first one the last of them.
func (m *model) repeatRequestAfterRestore(paidCount int) Reply {
	first, second, keptCount := m.devices[0], m.devices[1], m.random.IntN(3)
	for range keptCount + 4 {
		m.sendRequest(first, m.newRequest(2, false))
	}
	m.restoreLedger(keptCount)
	for range paidCount {
		m.startPurchase(second, StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
		m.runUntilIdle(second)
	}
	m.now = m.now.Add(6 * time.Second)
	m.openFile(first, false)
	return m.sendRequest(first, m.requests[len(m.requests)-1])
}

func (m *model) runRestoreWithSecondFile() {
	require.Equal(m.t, FailureUnconfirmed, m.repeatRequestAfterRestore(chooseElement(m.random, 1, 2, 3, 5)).Failure)
}

// runRestoreWithWideGap sends a ranged payment from a file that has lost more than maxFillerCount spends.
func (m *model) runRestoreWithWideGap() {
	const lostCount = maxFillerCount + 8
	device := m.devices[0]
	device.hasLostSpends, device.file.writes = true, []Write{{Counters: Counters{SpentCount: lostCount, BaseCount: lostCount, ExplainedCount: lostCount}}}
	m.openFile(device, false)
	request := m.newRequest(2, true)
	request.LastEpoch = m.getEpoch() + 100
	m.startPurchase(device, StartPurchase{Request: request})
	submission := device.tasks[0]
	m.applyEvent(device, GapClaimed{submission.ID})
	for len(device.tasks) > 1 { // The gateway holds the submission, and ends the other tasks in order.
		task := device.tasks[1]
		if device.tasks = slices.Delete(device.tasks, 1, 2); task.Kind == TaskProveAccount {
			m.applyEvent(device, m.runAccountTask(task))
		} else {
			m.endPaymentTask(device, m.runPaymentTask(task))
		}
		require.LessOrEqual(m.t, len(device.tasks), maxFillerCount+1)
	}
	m.runUntilIdle(device)
	require.Equal(m.t, StateFinal, device.lastReply.Record.State)
}

// runTrustedTime lets a trusted gateway end the retention of a skipped coin with false checkpoint times.
func (m *model) runTrustedTime() {
	first, second, request := m.devices[0], m.devices[1], m.newRequest(2, false)
	request.ExpiresAt = 0
	m.sendRequest(first, request)
	m.now = m.now.Add(time.Minute)
	require.Equal(m.t, FailureUnconfirmed, m.sendRequest(second, request).Failure)
	second.trustsGateways = true
	m.openFile(second, false)
	proof := m.proveAccount(second.machine.counters.ProvenCheckpoint + m.random.Uint64N(2))
	proof.TimeMillis += (40 * day).Milliseconds()
	m.applyEvent(second, proof)
	second.trustsGateways = false
	m.openFile(second, false)
	require.Equal(m.t, FailureUnconfirmed, m.sendRequest(second, request).Failure)
}

// KB1833
func TestFileAsksAfterARestoreHasLostItsSpends(t *testing.T) {
	runScenario(t, (*model).runRestoreWithSecondFile)
}

// The sequence number equals that of the file, so the file asks for no proof. No gateway knows the outcomes of the lost payments any more.
func TestFileAsksAfterAnotherHasRespentAllItsLostCoins(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1833", "the request is paid again") {
		return
	}
	require.Equal(t, FailureUnconfirmed, newModel(t, modelCase{2, false}, 0, nil).repeatRequestAfterRestore(4).Failure, "the request is paid again")
}

// restoreBelowPendingPayment lets the second file pay a request that the first one has pending from before a restore.
func (m *model) restoreBelowPendingPayment() payment.Request {
	first, second := m.devices[0], m.devices[1]
	for range 4 {
		m.sendRequest(first, m.newRequest(2, false))
	}
	request := m.newRequest(2, false)
	request.ExpiresAt = uint64(m.now.Add(day).Unix())
	m.startPurchase(first, StartPurchase{Request: request})
	m.restoreLedger(0)
	m.sendRequest(second, request)
	m.now = m.now.Add(6 * time.Second)
	m.openFile(first, false)
	m.startPurchase(first, StartPurchase{Request: request})
	m.applyEvent(first, GapClaimed{first.tasks[0].ID})
	m.applyEvent(first, m.runAccountTask(first.tasks[1])) // The gateway holds the submission.
	first.tasks = slices.Delete(first.tasks, 1, 2)
	m.runUntilIdle(first)
	return request
}

func (m *model) runPendingPaymentAfterRestore() {
	device, request := m.devices[0], m.restoreBelowPendingPayment()
	if m.random.IntN(2) == 0 {
		m.openFile(device, false)
	}
	switch m.random.IntN(3) {
	case 0:
		m.startResumption(device)
	case 1:
		m.startPurchase(device, StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
	}
	m.runUntilIdle(device)
	m.startPurchase(device, StartPurchase{Request: request, IsHandOver: m.random.IntN(2) == 0})
	m.runUntilIdle(device)
	m.checkLedger()
	require.Equal(m.t, FailureUnconfirmed, device.lastReply.Failure)
	m.checkRecovery(device)
}

// KB1833
func TestPendingPaymentIsNotPaidAgainAfterARestore(t *testing.T) {
	runScenario(t, (*model).runPendingPaymentAfterRestore)
}

// A gateway or a shop submits the payment after the fillers, and before its void.
func TestHeldPaymentIsNotPaidAgainAfterARestore(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1833", "is paid twice") {
		return
	}
	m := newModel(t, modelCase{2, false}, 0, nil)
	device := m.devices[0]
	m.restoreBelowPendingPayment()
	held := device.machine.ListPending()[0].Signed.Payment
	for m.startResumption(device); len(device.tasks) > 0; m.applyEntry(held) {
		m.runTask(device)
	}
	m.checkLedger()
}

// KB1837
func TestRangedPaymentIsFinalAfterManyLostSpends(t *testing.T) {
	newModel(t, modelCase{1, false}, 0, nil).runRestoreWithWideGap()
}

// KB1839
func TestTrustedTimeEndsNoConfirmationOfAVerifyingWallet(t *testing.T) {
	runScenario(t, (*model).runTrustedTime)
}

// KB1750
func TestWrongClockEndsNoConfirmation(t *testing.T) { runScenario(t, (*model).runWrongClocks) }

// KB1770
func TestWalletPaysAfterTheNetworkHasLostItsSpends(t *testing.T) { runScenario(t, (*model).runRestore) }
