package client

// A Wallet is the host of a walletstate.Machine: it stores the writes, runs the tasks and reports their ends. It decides nothing.

import (
	"cmp"
	"context"
	"sync"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// The log is rewritten when it has grown by minRewriteWriteCount and by twice its last size.
const minRewriteWriteCount = 1 << 12

// runCall starts a call with the result of newEvent, which runs under the mutex. settlements holds the results of the call's latest tasks.
func (w *Wallet) runCall(ctx context.Context, newEvent func(walletstate.CallID) (walletstate.Event, error)) (reply walletstate.Reply, settlements []Settlement, err error) {
	ctx, cancel := w.config.Client.limitContext(ctx)
	defer cancel()
	defer context.AfterFunc(w.lifetime, cancel)()
	w.mutex.Lock()
	w.lastCallID++
	id := w.lastCallID
	event, err := walletstate.Event(nil), ErrWalletClosed
	if w.lifetime.Err() == nil {
		event, err = newEvent(id)
	}
	if err != nil {
		w.mutex.Unlock()
		return reply, nil, err
	}
	w.running.Add(1)
	defer w.running.Done()
	for {
		reply, tasks := w.applyEvent(event)
		if !reply.IsDone && len(tasks) == 0 && w.taskEnded == nil {
			w.taskEnded = make(chan struct{})
		}
		taskEnded := w.taskEnded
		w.mutex.Unlock()
		switch {
		case reply.IsDone:
			return reply, settlements, w.describeFailure(ctx, &reply)
		case len(tasks) > 0:
			settlements = w.runCallTasks(ctx, tasks)
		default:
			select {
			case <-taskEnded:
			case <-time.After(time.Until(reply.WaitUntil)):
			case <-ctx.Done():
			}
		}
		w.mutex.Lock()
		event = walletstate.PollCall{Call: id, IsInterrupted: cmp.Or(ctx.Err(), w.lifetime.Err()) != nil}
	}
}

func (w *Wallet) runCallTasks(ctx context.Context, tasks []walletstate.Task) []Settlement {
	settlements := make([]Settlement, len(tasks))
	var group sync.WaitGroup
	for index := 1; index < len(tasks); index++ {
		group.Go(func() { settlements[index] = w.runPaymentTask(ctx, &tasks[index]) })
	}
	settlements[0] = w.runPaymentTask(ctx, &tasks[0])
	group.Wait()
	return settlements
}

// applyEvent stores the writes of a step, starts its background tasks, and returns the others. The caller holds the mutex.
func (w *Wallet) applyEvent(event walletstate.Event) (reply walletstate.Reply, callTasks []walletstate.Task) {
	now := time.Now()
	if w.writeCount >= w.rewriteThreshold && w.rewriteLog() != nil {
		w.machine.Step(now, walletstate.WriteFailed{})
	}
	if proof, isProof := event.(walletstate.AccountProofEnded); isProof && w.loadLostSales(&proof) != nil {
		event = walletstate.AccountProofEnded{} // The next lookup reports the damage of the index.
	}
	actions := w.machine.Step(now, event)
	for index := range actions.Writes {
		if w.writeCount++; w.log.Append(&actions.Writes[index]) != nil { // Every later Sync reports the failure.
			w.machine.Step(now, walletstate.WriteFailed{})
		}
	}
	for _, task := range actions.Tasks {
		if task.Call != 0 {
			callTasks = append(callTasks, task)
		} else {
			w.running.Go(func() { w.runBackgroundTask(&task) })
		}
	}
	return actions.Reply, callTasks
}

func (w *Wallet) loadLostSales(proof *walletstate.AccountProofEnded) (err error) {
	w.machine.LoadLostSales(proof, func(yield func(walletstate.Record) bool) { err = cmp.Or(err, w.log.VisitSales(yield)) })
	return err
}

// endTask applies all events before any call advances.
func (w *Wallet) endTask(events ...walletstate.Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, event := range events {
		// After Close, a task without an outcome would only be started again.
		if ended, hasPayment := event.(walletstate.PaymentTaskEnded); hasPayment && ended.Status == payment.StatusPending && !ended.IsForgotten && w.lifetime.Err() != nil {
			return
		}
		w.applyEvent(event)
	}
	if w.taskEnded != nil {
		close(w.taskEnded)
		w.taskEnded = nil
	}
}

func (w *Wallet) rewriteLog() error {
	content, settled := w.machine.SplitSettled()
	w.writeCount, w.rewriteThreshold = len(content.Records), computeRewriteThreshold(len(content.Records))
	if err := w.log.Rewrite(content, settled, w.computeRetentionCutoff()); err != nil {
		return err
	}
	w.machine.DropSettled()
	return nil
}

// computeRetentionCutoff returns the Unix time before which a sale can be forgotten. The clocks of both
// the device and the gateways must have passed it, so that one wrong clock erases nothing.
func (w *Wallet) computeRetentionCutoff() uint64 {
	gatewayTime, isKnown := w.config.Client.checks.getGatewayTime()
	if !isKnown {
		return 0
	}
	return uint64(max(min(time.Now().Unix(), gatewayTime.Unix())-int64(w.config.Retention.Seconds()), 0))
}

func computeRewriteThreshold(retainedCount int) int { return 3*retainedCount + minRewriteWriteCount }
