package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"voltra.dev/voltra/payment"
)

func TestCancelledRequestEndsAtTheNextTickAndKeepsItsPayment(t *testing.T) {
	f := newFixture(t)
	var isCancelled atomic.Bool
	f.Submit(f.now, Submission{Payment: f.createPayment(1), Deadline: f.now.Add(10 * time.Second), IsCancelled: &isCancelled})
	f.runFor(testTick)
	f.expectNoReply()
	isCancelled.Store(true)
	f.runFor(testTick)
	if reply := f.takeOnlyReply(); reply.Decline != "" || reply.Outcome.Status != payment.StatusPending || f.CountTracked() != 1 {
		t.Errorf("the reply is %+v with %d tracked payments, expected a pending payment that is still tracked", reply, f.CountTracked())
	}
}
