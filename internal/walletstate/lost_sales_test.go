package walletstate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// repeatRequest makes the calls of a host for a request of the file, and confirms it if it is asked and the ledger lacks it.
func (m *model) repeatRequest(device *modelDevice, request payment.Request) Reply {
	record, _ := device.machine.FindSale(GetSaleKey(request))
	if record.IsVerified {
		m.startCall(device, nil, func(id CallID) Event { return StartComparison{Call: id, Record: record} })
		m.runUntilIdle(device)
	}
	m.mayCancel[record.Signed.Payment] = device.machine.counters.SkippedAtMillis != 0 || m.mayCancel[record.Signed.Payment]
	if m.sendRequest(device, request).Failure == FailureUnconfirmed && m.countPayments(request) == 0 {
		m.startPurchase(device, StartPurchase{Request: request, IsConfirmedUnpaid: true})
		m.runUntilIdle(device)
	}
	return device.lastReply
}

func (m *model) countPayments(request payment.Request) int {
	return len(slices.DeleteFunc(slices.Clone(m.spends), func(spend modelSpend) bool { return spend.Payee != request.Payee || spend.Amount != request.Amount }))
}

// payBeforeRestore returns four paid requests, of which the ledger keeps keptCount.
func (m *model) payBeforeRestore(keptCount int, isRanged bool) (requests []payment.Request) {
	for range 4 {
		request := m.newRequest(2, isRanged)
		request.LastEpoch = min(request.LastEpoch, m.getEpoch()+100)
		m.sendRequest(m.devices[0], request)
		requests, m.now = append(requests, request), m.now.Add(epochDuration)
	}
	for _, lost := range m.spends[keptCount:] {
		delete(m.settlements, lost.ComputeRequestID())
	}
	m.restoreLedger(keptCount)
	m.now = m.now.Add(10 * time.Second)
	m.openFile(m.devices[0], false)
	return requests
}

// runRepeatAfterRestore can first let either file spend a lost coin: the second one on the last request.
func (m *model) runRepeatAfterRestore() {
	isRanged := m.random.IntN(2) == 0
	first, second, requests := m.devices[0], m.devices[1], m.payBeforeRestore(m.random.IntN(3), isRanged)
	switch m.random.IntN(3) {
	case 0:
		m.startPurchase(first, StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
		m.runUntilIdle(first)
	case 1:
		requests = slices.Delete(requests, len(m.spends), len(m.spends)+1) // runRefutedSale has that one.
		m.startPurchase(second, StartPurchase{Request: requests[2], IsConfirmedUnpaid: true})
		m.runUntilIdle(second)
	}
	m.now = m.now.Add(6 * time.Second)
	for _, request := range requests {
		reply := m.repeatRequest(first, request)
		require.True(m.t, reply.Record.GetStatus().IsPaid() || reply.Failure == FailureUnconfirmed, "%+v", reply)
	}
	for _, request := range requests {
		require.Equal(m.t, 1, m.countPayments(request))
	}
}

// KB2022
func TestRepeatPaysOnceWhatARestoreHasLost(t *testing.T) {
	runScenario(t, (*model).runRepeatAfterRestore)
}

// runRefutedSale lets the second file spend the only lost coin. The host of the first one then verifies the refusal of the lost payment.
func (m *model) runRefutedSale() {
	device, request := m.devices[0], m.payBeforeRestore(3, false)[3]
	m.startPurchase(m.devices[1], StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
	m.runUntilIdle(m.devices[1])
	m.now = m.now.Add(6 * time.Second)
	record, _ := device.machine.FindSale(GetSaleKey(request))
	m.applyEvent(device, SaleRefuted{record})
	require.Equal(m.t, StateFinal, m.repeatRequest(device, request).Record.State)
	require.Equal(m.t, 1, m.countPayments(request))
}

// KB2022
func TestRefutedSaleIsPaidOnce(t *testing.T) { runScenario(t, (*model).runRefutedSale) }

// No gateway knows the outcome of the lost payment any more, so the host refutes no record.
func TestRecordIsLostAfterAnotherFileHasRespentItsCoin(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2022", "state of the lost payment") {
		return
	}
	m := newModel(t, modelCase{2, false}, 0, nil)
	device, request := m.devices[0], m.payBeforeRestore(3, false)[3]
	m.startPurchase(m.devices[1], StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
	m.runUntilIdle(m.devices[1])
	m.now = m.now.Add(6 * time.Second)
	record, _ := device.machine.FindSale(GetSaleKey(request))
	m.startCall(device, nil, func(id CallID) Event { return StartComparison{Call: id, Record: record} })
	m.runUntilIdle(device)
	record, _ = device.machine.FindSale(GetSaleKey(request))
	require.NotEqual(t, StateFinal, record.State, "state of the lost payment")
}
