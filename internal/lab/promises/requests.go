package promises

import (
	"context"
	"encoding/binary"
	"time"

	"voltra.dev/voltra/payment"
)

// requestEpochCount lets no request end within a run. It is below payment.MaxLifetimeEpochs, so that a lagging gateway admits it.
const requestEpochCount = 200

// isRangedPayer selects the wallets whose funded purchases are payments of version 2.
func isRangedPayer(wallet uint32) bool { return wallet%2 == 1 }

// assignRequest makes spend a ranged payment of a new request.
func (w *workload) assignRequest(spend *Payment) {
	w.requestCount++
	spend.Request, spend.Sequence = w.requestCount, 0
	w.editRecord(func(*Record) { spend.lastEpoch = w.highestCheckpoint + requestEpochCount })
}

func (p *Payment) setRangedFields(fields *payment.Payment) {
	if p.Request != 0 {
		fields.Kind, fields.Nonce, fields.LastEpoch = payment.KindTransfer, p.Device, p.lastEpoch
		binary.BigEndian.PutUint32(fields.Reference[:], p.Request)
	}
}

// scheduleRepeats submits first, the same bytes again later, and a second device's signature of its request at once or later.
func (w *workload) scheduleRepeats(ctx context.Context, first *Payment) {
	first.Kind = KindRepeat
	repeatDelay, deviceDelay := time.Duration(w.random.Int64N(int64(maxRivalDelay))), time.Duration(w.random.Int64N(2)*w.random.Int64N(int64(maxRivalDelay)))
	second := *first
	second.Device, second.ScheduledAt = 1, first.ScheduledAt+ConvertToMillis(deviceDelay)
	w.terminals.Go(func() {
		signed := w.signPayment(first)
		second.expiresAt = first.expiresAt
		w.terminals.Go(func() { w.submitPayment(ctx, first, signed) })
		w.terminals.Go(func() {
			if SleepFor(ctx, deviceDelay) {
				w.submitPayment(ctx, &second, w.signPayment(&second))
			}
		})
		SleepFor(ctx, repeatDelay)
		w.submitPayment(ctx, first, signed)
	})
}
