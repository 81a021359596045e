package walletstate

// TestWriteTraces adds these scenarios to the traces of the TypeScript wallet.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const listRowCount = 12

func (m *model) sendList(device *modelDevice) {
	for range listRowCount {
		request := m.newRequest(2, false)
		request.ExpiresAt = uint64(m.now.Add(10 * time.Minute).Unix())
		m.startPurchase(device, StartPurchase{Request: request})
	}
	m.runUntilIdle(device)
}

func (m *model) runListWithSlowClock() {
	m.clockOffset = -2 * DefaultLifetime
	m.sendList(m.devices[0])
	require.Len(m.t, m.spends, listRowCount+1, "expected the rows and one fence")
	require.Equal(m.t, StateFinal, m.devices[0].machine.pipeline.fence.State)
}

func (m *model) runListOfEmptyAccount() {
	device := m.devices[0]
	m.hasZeroBalance = true
	m.sendList(device)
	require.Equal(m.t, FailureUnfunded, device.lastReply.Failure)
	require.Len(m.t, m.spends, 2, "expected the voids of the first row and of one fence")
	m.hasZeroBalance = false
	m.sendList(device)
	require.Len(m.t, m.spends, 2+listRowCount+1)
}

// runDepositAfterUnfundedFence starts a call after a deposit, while the refusal of a fence has not reached the wallet.
func (m *model) runDepositAfterUnfundedFence() {
	device := m.devices[0]
	m.hasZeroBalance = true
	for range listRowCount {
		m.startPurchase(device, StartPurchase{Request: m.newRequest(2, false)})
	}
	for device.machine.pipeline.fence == nil {
		m.runTask(device)
	}
	index := slices.IndexFunc(device.tasks, func(task Task) bool { return task.Signed == device.machine.pipeline.fence.Signed })
	refusal := m.runPaymentTask(device.tasks[index])
	require.True(m.t, refusal.IsUnfunded)
	device.tasks = slices.Delete(device.tasks, index, index+1)
	m.hasZeroBalance = false
	request := m.newRequest(2, false)
	m.startPurchase(device, StartPurchase{Request: request})
	m.endPaymentTask(device, refusal)
	m.runUntilIdle(device)
	sale := device.machine.sales[GetSaleKey(request)]
	require.NotNil(m.t, sale, "the call that started after the deposit has signed no payment")
	require.Equal(m.t, StateFinal, sale.State)
}

// KB1870
func TestUnfundedFenceDeclinesNoLaterCall(t *testing.T) {
	runScenario(t, (*model).runDepositAfterUnfundedFence)
}

// KB1835
func TestFenceOfASlowClockIsFinal(t *testing.T) { runScenario(t, (*model).runListWithSlowClock) }

// KB1836
func TestUnfundedFenceDeclinesTheWaitingCalls(t *testing.T) {
	runScenario(t, (*model).runListOfEmptyAccount)
}
