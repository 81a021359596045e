package gateway

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/validatortest"
)

// queueModel is a server with a FIFO queue, whose entries appear after a fixed latency. Work that waits for over a tick is a backlog.
type queueModel struct {
	admissionController
	capacityPerTick int
	queuedCount     int
	inLatency       [6]int // by remaining ticks
}

func newQueueModel(capacity int) *queueModel {
	return &queueModel{admissionController: admissionController{limit: maxTrackedPayments}, capacityPerTick: capacity / int(time.Second/validatortest.TickInterval)}
}

func (m *queueModel) runLoad(rate int, duration time.Duration) (finalRate, declinedCount, maxQueuedCount int) {
	const priority = 10
	for range duration / validatortest.TickInterval {
		for range rate / int(time.Second/validatortest.TickInterval) {
			if m.checkLimit(priority) != OverloadNone {
				declinedCount++
				continue
			}
			m.queuedCounts[priority]++
			m.queuedCount++
		}
		queuedCount := m.countQueued(priority)
		servedCount, finalCount := min(m.queuedCount, m.capacityPerTick), m.inLatency[0]
		copy(m.inLatency[:], m.inLatency[1:])
		m.inLatency[len(m.inLatency)-1], m.queuedCount = servedCount, m.queuedCount-servedCount
		m.queuedCounts[priority] -= finalCount
		finalRate, maxQueuedCount, m.hasBacklog = finalRate+finalCount, max(maxQueuedCount, m.queuedCount), m.queuedCount > m.capacityPerTick
		m.adjustLimit(validatortest.TickInterval, queuedCount, false)
	}
	return finalRate / int(duration/time.Second), declinedCount, maxQueuedCount
}

func TestControllerKeepsGoodputAtCapacityAndRecovers(t *testing.T) {
	const capacity = 2000
	for _, factor := range []int{2, 3, 10} {
		m := newQueueModel(capacity)
		m.runLoad(factor*capacity, 10*time.Second)
		if finalRate, _, queuedCount := m.runLoad(factor*capacity, 10*time.Minute); finalRate < capacity*95/100 || queuedCount > capacity/4 {
			t.Errorf("at %d times the capacity of %d/s, %d/s are final and up to %d are queued", factor, capacity, finalRate, queuedCount)
		}
		m.runLoad(capacity*9/10, 2*time.Second)
		if _, declinedCount, _ := m.runLoad(capacity*9/10, time.Minute); declinedCount > 0 {
			t.Errorf("%d payments are declined after an overload of factor %d has ended", declinedCount, factor)
		}
	}
}

func TestPausesAndScatteredBacklogsLowerNoLimit(t *testing.T) {
	controller := admissionController{limit: maxTrackedPayments, hasBacklog: true}
	controller.adjustLimit(time.Second, 0, false)
	for tick := range 1000 {
		controller.hasBacklog = tick%4 == 3
		if controller.adjustLimit(validatortest.TickInterval, 0, false); controller.limit != maxTrackedPayments {
			t.Fatalf("the limit is %g at tick %d, expected %d", controller.limit, tick, maxTrackedPayments)
		}
	}
}

func TestLightLoadPassesOnSaturatedProcessors(t *testing.T) {
	controller := admissionController{limit: maxTrackedPayments}
	controller.queuedCounts[1] = int(minLimits[OverloadProcessors]) - 1
	for range 1000 {
		controller.hasBacklog = true
		controller.adjustLimit(validatortest.TickInterval, controller.queuedCounts[1], false)
	}
	below := controller.checkLimit(1)
	controller.queuedCounts[1]++
	if at := controller.checkLimit(1); below != OverloadNone || at != OverloadProcessors {
		t.Errorf("the overload is %d below the lowest limit and %d at it, expected none and the processors", below, at)
	}
}

func TestOverloadDeclinesOnlyPayersWithLessBalancePerPayment(t *testing.T) {
	f := newFixture(t)
	for wallet := range uint64(validatortest.WalletCount - 1) {
		f.DecidePayment(0, f.CreatePayment(wallet+1, validatortest.SetAmount(genesis.TestWalletBalance-100)))
		f.submitPayment(f.CreatePayment(wallet+1, validatortest.SetSequence(1)))
	}
	f.runWithFullLanes(time.Second)
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(2)))
	if reply := f.takeOnlyReply(); reply.Decline != DeclineOverloaded || reply.Overload != OverloadLanes {
		t.Fatalf("the reply is %+v, expected a decline for the lanes", reply)
	}
	f.submitPayment(f.CreatePayment(0))
	f.expectNoReply()
}
