package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func TestCancelledRequestEndsAtTheNextTickAndKeepsItsPayment(t *testing.T) {
	f := newFixture(t)
	var isCancelled atomic.Bool
	f.Submit(f.Now, Submission{Payment: f.CreatePayment(1), Deadline: f.Now.Add(10 * time.Second), IsCancelled: &isCancelled})
	f.runFor(validatortest.TickInterval)
	f.expectNoReply()
	isCancelled.Store(true)
	f.runFor(validatortest.TickInterval)
	if reply := f.takeOnlyReply(); reply.Decline != "" || reply.Outcome.Status != payment.StatusPending || f.CountTracked() != 1 {
		t.Errorf("the reply is %+v with %d tracked payments, expected a pending payment that is still tracked", reply, f.CountTracked())
	}
}
