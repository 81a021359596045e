package promises

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/payment"
)

// The wallets of a recorder are its shops, then its frequent payers, then payers that are used once.
const (
	shopCount          = 32
	frequentPayerCount = 16
	// maxFrequentRate keeps the frequent payers within their balances for an hour.
	maxFrequentRate   = 100
	maxFrequentAmount = 3
	paymentLifetime   = time.Hour
	maxRivalDelay     = 8 * time.Second
	// One in repeatDivisor of the ranged payments is repeated.
	repeatDivisor = 10
)

// deriveKey returns the key of a test wallet.
func deriveKey(wallet uint32) *payment.Key {
	return payment.NewKey(sha256.Sum256(binary.BigEndian.AppendUint64([]byte("voltra-devnet-wallet"), uint64(wallet))))
}

func (r *Recorder) getShop(rank int) uint32 { return uint32(r.config.FirstWallet + rank) }

func (r *Recorder) getFrequentPayer(rank int) uint32 { return r.getShop(shopCount + rank) }

func newShopDistribution(random *rand.Rand) *rand.Zipf {
	return rand.NewZipf(random, 1.2, 1, shopCount-1)
}

func (r *Recorder) drawPayment(random *rand.Rand, shops *rand.Zipf, payer uint32) Payment {
	return Payment{Payer: payer, Payee: r.getShop(int(shops.Uint64())), Amount: 1 + random.Uint64N(2000)}
}

// workload draws the payments. Only the generator goroutine uses it.
type workload struct {
	*Recorder
	random                  *rand.Rand
	shops                   *rand.Zipf
	nextPayer, requestCount uint32
	presigned               []presignedPayment // not yet scheduled
	frequent                [frequentPayerCount]struct{ nextSequence, spentAmount uint64 }
}

// generateLoad schedules payments in an open loop until loadContext ends. Their terminals run until ctx ends.
func (r *Recorder) generateLoad(loadContext, ctx context.Context, presigned []presignedPayment) error {
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(r.config.FirstWallet)))
	w := &workload{Recorder: r, random: random, shops: newShopDistribution(random), nextPayer: r.getFrequentPayer(frequentPayerCount), presigned: presigned}
	for offset := time.Duration(0); ; {
		rate := r.config.Rate + r.config.RivalRate + float64(r.surgeRate.Load())
		offset += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		if !SleepFor(loadContext, offset-time.Since(r.record.Start)) {
			return nil
		}
		if w.nextPayer == r.getFirstPresignedPayer() {
			return fmt.Errorf("all %d wallets are used after %s; a run needs about one per payment", r.config.WalletCount, offset)
		}
		if share := random.Float64() * rate; share < r.config.RivalRate {
			w.scheduleBoundaryRivals(ctx, ConvertToMillis(offset))
		} else {
			w.schedulePayments(ctx, ConvertToMillis(offset), share > r.config.Rate+r.config.RivalRate)
		}
	}
}

// drawPair returns two payments of the next payer, to different shops.
func (w *workload) drawPair(now Millis) (first *Payment, second Payment) {
	first = new(w.drawPayment(w.random, w.shops, w.nextPayer))
	first.ScheduledAt = now
	second = *first
	second.Payee = w.getShop((int(first.Payee) - w.config.FirstWallet + 1) % shopCount)
	w.nextPayer++
	return first, second
}

// scheduleBoundaryRivals starts a double spend that is simultaneous, or else ends with the next change of the validators.
func (w *workload) scheduleBoundaryRivals(ctx context.Context, now Millis) {
	first, second := w.drawPair(now)
	first.Kind, second.Kind = KindRival, KindRival
	submitPair := w.submitRivals
	if w.random.IntN(2) == 0 {
		submitPair = w.submitRivalsAcrossBoundary
	}
	w.terminals.Go(func() { submitPair(ctx, first, &second) })
}

// schedulePayments starts the terminals of one arrival.
func (w *workload) schedulePayments(ctx context.Context, now Millis, isSurge bool) {
	if isSurge && len(w.presigned) > 0 {
		next := &w.presigned[0]
		next.spend.ScheduledAt, w.presigned = now, w.presigned[1:]
		w.addPayment(&next.spend)
		w.terminals.Go(func() { w.submitPayment(ctx, &next.spend, next.signed) })
		return
	}
	first, second := w.drawPair(now)
	switch percentile := w.random.Float64() * 100; {
	case isSurge:
		first.Kind = KindSurge
	case percentile < 2:
		first.Kind, second.Kind = KindRival, KindRival
		if percentile < 1 { // A late rival succeeds if a fault has made the network forget the first payment.
			second.ScheduledAt += Millis(w.random.Int64N(maxRivalDelay.Milliseconds()))
		}
		w.terminals.Go(func() { w.submitRivals(ctx, first, &second) })
		return
	case percentile < 2.5:
		first.Kind, first.Amount = KindOverdraft, openingBalance*3/5
		second.Kind, second.Amount, second.Sequence = KindOverdraft, first.Amount, 1
		w.terminals.Go(func() { w.submitPayment(ctx, &second, w.signPayment(&second)) })
	case percentile < 3.5:
		first.Kind = KindExpiring
	case percentile < 5.5: // The payment creates an account, which spends all of it as soon as it is final.
		first.Payee = first.Payer | newWalletFlag
		second.Payer = first.Payee
		w.terminals.Go(func() {
			if w.submitPayment(ctx, first, w.signPayment(first)) == payment.StatusFinal {
				second.ScheduledAt = w.GetElapsed()
				w.submitPayment(ctx, &second, w.signPayment(&second))
			}
		})
		return
	case percentile > 100-min(20, 100*maxFrequentRate/w.config.Rate):
		w.assignFrequentPayer(first)
	}
	if first.Kind == KindValid && isRangedPayer(first.Payer) {
		if w.assignRequest(first); w.random.IntN(repeatDivisor) == 0 {
			w.scheduleRepeats(ctx, first)
			return
		}
	}
	w.terminals.Go(func() { w.submitPayment(ctx, first, w.signPayment(first)) })
}

// assignFrequentPayer gives the payment to a payer that does not wait for its earlier payments.
func (w *workload) assignFrequentPayer(spend *Payment) {
	rank, amount := w.random.IntN(frequentPayerCount), 1+w.random.Uint64N(maxFrequentAmount)
	if isRangedPayer(w.getFrequentPayer(rank)) {
		amount = maxFrequentAmount
	}
	if payer := &w.frequent[rank]; payer.spentAmount+amount <= openingBalance {
		spend.Payer, spend.Sequence, spend.Amount = w.getFrequentPayer(rank), payer.nextSequence, amount
		payer.nextSequence, payer.spentAmount = payer.nextSequence+1, payer.spentAmount+amount
	}
}

func (r *Recorder) submitRivals(ctx context.Context, first, second *Payment) {
	pair := [2]payment.Signed{r.signPayment(first), r.signPayment(second)}
	delay := time.Duration(second.ScheduledAt-first.ScheduledAt) * time.Millisecond
	if delay == 0 && r.config.OnRivals != nil {
		r.config.OnRivals(ctx, pair)
	}
	r.terminals.Go(func() { r.submitPayment(ctx, first, pair[0]) })
	SleepFor(ctx, delay)
	r.submitPayment(ctx, second, pair[1])
}

// signPayment adds the payment to the record and signs it.
func (r *Recorder) signPayment(spend *Payment) payment.Signed {
	lifetime := paymentLifetime
	if spend.Kind == KindExpiring {
		lifetime = 1500 * time.Millisecond
	}
	signed := r.signWithLifetime(spend, lifetime)
	r.addPayment(spend)
	return signed
}

func (r *Recorder) addPayment(spend *Payment) {
	r.editRecord(func(record *Record) { record.Payments = append(record.Payments, spend) })
}

// signWithLifetime also sets the ID of spend.
func (r *Recorder) signWithLifetime(spend *Payment, lifetime time.Duration) (signed payment.Signed) {
	spend.expiresAt = cmp.Or(spend.expiresAt, uint64(time.Now().Add(lifetime).Unix()))
	fields := payment.Payment{Sequence: spend.Sequence, Payee: deriveKey(spend.Payee).GetAddress(), Amount: spend.Amount, ExpiresAt: spend.expiresAt}
	spend.setRangedFields(&fields)
	signed, spend.id = deriveKey(spend.Payer).Sign(r.config.Genesis.NetworkID, fields)
	return signed
}
