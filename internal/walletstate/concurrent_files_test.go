package walletstate

// These scenarios run two files or two keys on the same requests. TestWriteTraces adds them to the traces of the TypeScript wallet.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func (l *ledgerModel) findPaidAmount(request payment.Request) uint64 {
	for _, spend := range l.spends {
		if spend.Payee == request.Payee {
			return spend.Amount
		}
	}
	return 0
}

// runAllUntilIdle runs one task of each device in each round, in a random order.
func (m *model) runAllUntilIdle() {
	for stepCount := 0; ; stepCount++ {
		busy := slices.DeleteFunc(slices.Clone(m.devices), func(device *modelDevice) bool { return len(device.tasks)+len(device.calls) == 0 })
		if len(busy) == 0 {
			return
		}
		require.Less(m.t, stepCount, 10_000, "the tasks never end")
		for _, index := range m.random.Perm(len(busy)) {
			m.runTask(busy[index])
		}
		for range 4 {
			m.deliverNextSubmission(chooseElement(m.random, busy...))
		}
	}
}

// deliverNextSubmission lets the device's payment win the next coin before its task ends.
func (m *model) deliverNextSubmission(device *modelDevice) {
	if index := slices.IndexFunc(device.tasks, func(task Task) bool { return task.Kind == TaskSubmit && task.Signed.Sequence == uint64(len(m.spends)) }); index >= 0 {
		m.sendEntry(device.tasks[index].Signed.Payment)
	}
}

// runConcurrentLists starts one list on each device. Each call polls in the order of its start, so the first payments are identical.
func (m *model) runConcurrentLists() {
	for range 2 + m.random.IntN(20) {
		m.newRequest(2, false)
	}
	for _, device := range m.devices {
		m.random.Shuffle(len(m.requests)-1, func(first, second int) {
			m.requests[1+first], m.requests[1+second] = m.requests[1+second], m.requests[1+first]
		})
		for _, request := range m.requests {
			m.startPurchase(device, StartPurchase{Request: request})
		}
	}
	m.runAllUntilIdle()
	m.checkLedger()
}

// runChosenAmounts lets one device pay each request between two calls of the other one, which choose other amounts.
func (m *model) runChosenAmounts() {
	first, second := m.devices[0], m.devices[1]
	for range 8 {
		request := m.newRequest(chooseElement[uint64](m.random, 4, unfundedAmount), true)
		request.MinAmount, request.Reference, request.LastEpoch = 2, payment.Reference{1}, m.getEpoch()+100
		m.startPurchase(first, StartPurchase{Request: request, IsHandOver: m.random.IntN(2) == 0})
		for losesSubmission := m.random.IntN(2) == 0; len(first.calls) > 0; m.runTask(first) {
			if losesSubmission && slices.ContainsFunc(first.tasks, func(task Task) bool { return task.Call != 0 }) {
				m.openFile(first, false)
			}
		}
		request.Amount = 3
		if m.dropsSearches = m.random.IntN(2) == 0; m.dropsSearches { // KB9
			m.startPurchase(second, StartPurchase{Request: request, IsHandOver: m.random.IntN(2) == 0})
			m.runUntilIdle(second)
			require.Equal(m.t, FailureAmountUnconfirmed, second.lastReply.Failure)
		}
		m.dropsSearches = false
		m.startPurchase(second, StartPurchase{Request: request})
		m.runUntilIdle(second)
		m.now = m.now.Add(3 * time.Second)
		for _, pending := range first.machine.ListPending() {
			m.mayCancel[pending.Signed.Payment] = true
		}
		switch request.Amount = chooseElement[uint64](m.random, 4, 5, unfundedAmount); m.random.IntN(3) {
		case 0:
			m.startResumption(first)
		case 1:
			m.startPurchase(first, StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
		default:
			m.startPurchase(first, StartPurchase{Request: request, IsHandOver: m.random.IntN(2) == 0})
			m.runUntilIdle(first)
			require.Equal(m.t, m.findPaidAmount(request), first.lastReply.Record.Signed.Amount)
		}
		m.runUntilIdle(first)
		m.checkLedger()
	}
}

// runKeyReplacement continues a file whose earlier key has left a pending payment.
func (m *model) runKeyReplacement() {
	device, request := m.devices[0], m.newRequest(2, m.random.IntN(2) == 0)
	request.LastEpoch = min(request.LastEpoch, m.getEpoch()+100)
	m.startPurchase(device, StartPurchase{Request: request})
	m.runTask(device)
	earlier := device.machine.ListPending()[0].Signed.Payment
	m.mayCancel[earlier], m.key = true, payment.NewKey([32]byte{3}).WithAccount(payerKey.GetAddress())
	m.now = m.now.Add(time.Second)
	m.openFile(device, false)
	if request.LastEpoch != 0 || m.random.IntN(2) == 0 {
		request = m.newRequest(2, false)
	}
	m.startPurchase(device, StartPurchase{Request: request})
	m.runUntilIdle(device)
	status, _ := m.getStatus(earlier)
	require.Equal(m.t, []any{payment.StatusRefused, StateFinal}, []any{status, device.lastReply.Record.State})
}

func runScenario(t *testing.T, scenario func(*model)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { scenario(newModel(t, modelCase{2, false}, seed, nil)) })
	}
}

// KB1500
func TestFilesThatStartTogetherPayEachRequestOnce(t *testing.T) {
	runScenario(t, (*model).runConcurrentLists)
}

// KB1502
func TestFilesPayOneChosenAmountAfterAnyAttempt(t *testing.T) {
	runScenario(t, (*model).runChosenAmounts)
}

// KB1710
func TestReplacementKeyCancelsThePendingPaymentOfTheEarlierKey(t *testing.T) {
	runScenario(t, (*model).runKeyReplacement)
}

// signForShop leaves a pending payment in the file.
func (m *model) signForShop(device *modelDevice, request payment.Request) payment.Payment {
	m.startPurchase(device, StartPurchase{Request: request, IsHandOver: true})
	m.runUntilIdle(device)
	return device.lastReply.Record.Signed.Payment
}

// runUnansweredSearch repeats the request of a pending chosen amount while no gateway answers a search.
func (m *model) runUnansweredSearch() {
	device, request := m.devices[0], m.newRequest(4, true)
	request.MinAmount, request.Reference, request.LastEpoch = 2, payment.Reference{1}, m.getEpoch()+100
	m.signForShop(device, request)
	m.dropsSearches = true
	m.signForShop(device, request)
	require.Equal(m.t, FailureAmountUnconfirmed, device.lastReply.Failure)
	m.startPurchase(device, StartPurchase{Request: request})
	m.runTask(device)
	require.Equal(m.t, []any{TaskSubmit, true}, []any{device.tasks[0].Kind, device.tasks[0].ChecksAmount})
}

// KB1830
func TestUnansweredSearchDisclosesNoPendingAmount(t *testing.T) {
	runScenario(t, (*model).runUnansweredSearch)
}

func (m *model) runResumptionWithReplacementKey() {
	device := m.devices[0]
	earlier := m.signForShop(device, m.newRequest(2, false))
	m.key = payment.NewKey([32]byte{3}).WithAccount(payerKey.GetAddress())
	m.openFile(device, m.random.IntN(2) == 0)
	m.startResumption(device)
	m.runUntilIdle(device)
	status, _ := m.getStatus(earlier)
	require.Equal(m.t, payment.StatusRefused, status)
}

// KB1838
func TestResumptionSubmitsNoSignatureOfAnEarlierKey(t *testing.T) {
	runScenario(t, (*model).runResumptionWithReplacementKey)
}
