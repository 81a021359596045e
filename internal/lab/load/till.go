package load

import (
	"context"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
)

// startTill waits for a payment through the gateways of another terminal. The returned function blocks until that wait has ended.
func (g *generator) startTill(current *submission) (recordWait func(*history.Payment)) {
	scheduledTime, fields := g.Start.Add(current.item.Offset), &current.signed.Payment
	till := g.tills[(int(current.item.Terminal)+1)%len(g.tills)]
	var startTime, endTime time.Time
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = monitor.SleepUntil(context.Background(), current.dueTime.Add(g.Tills.Start))
		ctx, cancel := context.WithTimeout(context.Background(), g.Timeout)
		defer cancel()
		startTime = time.Now()
		if received, err := till.WaitForPayments(ctx, client.ExpectRequest(fields.GetRequest())); err == nil && received[0].PaymentID == current.id {
			endTime = time.Now()
		}
	}()
	return func(record *history.Payment) {
		<-ended
		record.SetTillWait(startTime.Sub(scheduledTime), endTime.Sub(scheduledTime), !endTime.IsZero())
	}
}
