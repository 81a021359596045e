package walletstate

import (
	"fmt"
	"testing"

	"voltra.dev/voltra/payment"
)

// BenchmarkPurchase measures the steps of one Send, including its signature, beside pendingCount others.
func BenchmarkPurchase(b *testing.B) {
	for _, lastEpoch := range []uint64{0, 200} {
		for _, pendingCount := range []int{1, 1000, MaxPendingCount - 1} {
			b.Run(fmt.Sprintf("last_epoch=%d/pending=%d", lastEpoch, pendingCount), func(b *testing.B) {
				m := New(Config{Network: network, Key: payerKey}, Content{Counters: Counters{SpentCount: 1, ExplainedCount: 1}})
				m.Step(startTime, AccountReadEnded{IsConnected: true})
				var tasks []Task
				var lastCallID CallID
				startPurchase := func() {
					lastCallID++
					tasks = append(tasks, m.Step(startTime, StartPurchase{Call: lastCallID, Request: payment.Request{Amount: 1, ExpiresAt: 4e9, LastEpoch: lastEpoch}}).Tasks...)
				}
				for range pendingCount {
					startPurchase()
				}
				for b.Loop() {
					m.Step(startTime, PaymentTaskEnded{Task: tasks[0].ID, Status: payment.StatusFinal, IsVerified: true})
					m.Step(startTime, PollCall{Call: tasks[0].Call})
					tasks = tasks[1:]
					startPurchase()
				}
			})
		}
	}
}
