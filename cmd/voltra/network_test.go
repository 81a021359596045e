package main

import (
	"bytes"
	"math"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

const openingBalance = genesis.TestWalletBalance

func TestBadPaymentsGetTheirErrorAndChangeNothing(t *testing.T) {
	t.Parallel()
	const payer, payee, unknownWallet = 0, 1, 1000
	f := startNetworkFixture(t, devnet.Options{WalletCount: 10, Genesis: genesis.Options{MinFirstDeposit: 100}})
	signEdited := func(payerIndex int, edit func(*payment.Payment)) []byte {
		fields := newTestPayment(0, payee, 350)
		edit(&fields)
		body, _ := f.signPayment(payerIndex, fields)
		return body
	}
	valid := signEdited(payer, func(*payment.Payment) {})
	otherNetwork, _ := deriveWalletKey(payer).Sign(payment.NetworkID{1}, newTestPayment(0, payee, 350))
	var requests sync.WaitGroup
	for index, test := range []struct {
		name   string
		body   []byte
		status int
		code   string
	}{
		{"truncated", valid[:len(valid)-9], 400, "malformed_payment"},
		{"oversized", append(bytes.Repeat([]byte(" "), 100_000), valid...), 413, "body_too_large"},
		{"zero amount", signEdited(payer, func(p *payment.Payment) { p.Amount = 0 }), 400, "malformed_payment"},
		{"amount over 64 bits", bytes.Replace(valid, []byte(`"350"`), []byte(`"18446744073709551616"`), 1), 400, "malformed_payment"},
		{"changed amount", bytes.Replace(valid, []byte(`"350"`), []byte(`"351"`), 1), 400, "invalid_signature"},
		{"other network", otherNetwork.AppendJSON(nil), 400, "invalid_signature"},
		{"overflowing", signEdited(payer, func(p *payment.Payment) { p.Amount = math.MaxUint64 }), 422, "amount_too_large"},
		{"unfunded", signEdited(payer, func(p *payment.Payment) { p.Amount = openingBalance + 1 }), 422, "insufficient_funds"},
		{"unknown payer", signEdited(unknownWallet, func(*payment.Payment) {}), 422, "insufficient_funds"},
		{"distant sequence", signEdited(payer, func(p *payment.Payment) { p.Sequence = math.MaxUint64 }), 422, "sequence_too_far"},
		{"small deposit", signEdited(payer, func(p *payment.Payment) { *p = newTestPayment(0, unknownWallet, 99) }), 422, "deposit_too_small"},
	} {
		requests.Go(func() {
			if answer := f.postPayment(index%len(f.urls), test.body, 0); answer.httpStatus != test.status || answer.Code != test.code {
				t.Errorf("%s: answer is %+v, expected %d %s", test.name, answer, test.status, test.code)
			}
		})
	}
	requests.Wait()

	// R6: an expired payment is declined until a checkpoint's cutoff reaches expires_at, and refused from then on.
	expiry := time.Now().Truncate(time.Second).Add(time.Second)
	expired := signEdited(payer, func(p *payment.Payment) { p.ExpiresAt = uint64(expiry.Unix()) })
	isDeclined := func() bool {
		answer := f.postPayment(1, expired, 0)
		if answer.httpStatus == http.StatusUnprocessableEntity && answer.Code == "expired" {
			return true
		}
		if answer.httpStatus != http.StatusOK || answer.Status != "refused" || answer.Reason != "expired" {
			t.Fatalf("expired: answer is %+v, expected 422 expired or a refusal", answer)
		}
		if cutoff := f.expectSameSnapshot(answer.Epoch).Cutoff; cutoff.Before(expiry) {
			t.Fatalf("checkpoint %d refuses the payment with cutoff %v, before expires_at %v", answer.Epoch, cutoff, expiry)
		}
		return false
	}
	time.Sleep(time.Until(expiry))
	waitUntil(t, "the expired payment is refused", func() bool { return !isDeclined() })

	_, _, epoch := f.finalizePayment(0, 2, newTestPayment(0, 3, 1))
	f.expectSameSnapshot(epoch)
	for validator := range f.urls {
		f.expectAccount(validator, payer, openingBalance, 0)
		f.expectAccount(validator, payee, openingBalance, 0)
		f.expectAccount(validator, unknownWallet, 0, 0)
	}
	f.finalizePayment(1, payer, newTestPayment(0, payee, openingBalance)) // No bad payment holds the coin or the funds.
}

func TestEveryValidatorGivesTheSameOutcome(t *testing.T) {
	t.Parallel()
	f := startNetworkFixture(t, devnet.Options{WalletCount: 10})
	body, id, epoch := f.finalizePayment(0, 0, newTestPayment(0, 1, 350))
	rival, _ := f.signPayment(0, newTestPayment(0, 2, 350))
	expectOutcomes := func() {
		for validator := range f.urls {
			if posted, fetched := f.postPayment(validator, body, 30000), f.getPayment(validator, id, 30000); !posted.isFinal() || !fetched.isFinal() {
				t.Errorf("validator %d answered %+v to POST and %+v to GET, expected final", validator, posted, fetched)
			}
			if answer := f.postPayment(validator, rival, 30000); answer.Status != "refused" || answer.Reason != "conflict" {
				t.Errorf("validator %d answered %+v for the rival, expected a conflict", validator, answer)
			}
			f.expectAccount(validator, 0, openingBalance-350, 1)
			f.expectAccount(validator, 1, openingBalance+350, 0)
		}
	}
	expectOutcomes()

	// A double spend without wait_ms: each shop learns its outcome by a lookup.
	var ids [2]payment.ID
	for shop := range ids {
		body, id := f.signPayment(3, newTestPayment(0, 4+shop, openingBalance))
		if ids[shop] = id; f.postPayment(shop, body, 0).httpStatus/100 != 2 {
			t.Fatalf("rival %d was not admitted", shop)
		}
	}
	first, second := f.getPayment(0, ids[0], 30000), f.getPayment(1, ids[1], 30000)
	if first.isFinal() == second.isFinal() || first.Reason+second.Reason != "conflict" {
		t.Errorf("the rivals ended as %+v and %+v, expected one final and one conflict", first, second)
	}

	f.expectSameSnapshot(epoch)
	expectOutcomes() // The answers now come from the checkpoint.
	var receipt payment.Receipt
	if status := sendWithRetries(f.retryTimeout, "GET", f.urls[2]+"/v1/payments/"+id.String()+"/receipt", nil, &receipt); status != http.StatusOK || receipt.PaymentID != id {
		t.Errorf("receipt is %d %+v", status, receipt)
	}
}

func TestFinalPaymentsSurviveKillOfAllValidators(t *testing.T) {
	t.Parallel()
	const payerCount, payee = 40, 40
	f := startNetworkFixture(t, devnet.Options{WalletCount: payerCount + 1})
	finalIDs := make([][]payment.ID, payerCount)
	lastBodies := make([][]byte, payerCount)
	var finalCount atomic.Int64
	var payers sync.WaitGroup
	for payer := range payerCount {
		payers.Go(func() {
			for sequence := uint64(0); ; sequence++ {
				body, id := f.signPayment(payer, newTestPayment(sequence, payee, 1))
				if lastBodies[payer] = body; !f.postPayment(payer%len(f.urls), body, 30000).isFinal() {
					return
				}
				finalIDs[payer] = append(finalIDs[payer], id)
				finalCount.Add(1)
			}
		})
	}
	waitUntil(t, "the load spans a checkpoint", func() bool { return finalCount.Load() > 3*payerCount && f.getStatus(0).Checkpoint >= 2 })
	all := []int{0, 1, 2, 3, 4}
	f.KillValidators(all...)
	payers.Wait()
	f.restartValidators(all...)

	// No payment is submitted again before this check, so only the disks can have kept them.
	for payer, ids := range finalIDs {
		for _, id := range ids {
			for validator := range f.urls {
				if answer := f.getPayment(validator, id, 30000); !answer.isFinal() {
					t.Fatalf("payment %s of wallet %d was final, and validator %d now answers %+v", id, payer, validator, answer)
				}
			}
		}
	}
	var lastEpoch uint64
	for payer, body := range lastBodies { // The outcome of these was unknown.
		answer := f.postPayment((payer+1)%len(f.urls), body, 30000)
		if lastEpoch = max(lastEpoch, answer.Epoch); !answer.isFinal() {
			t.Fatalf("the interrupted payment of wallet %d ended as %+v, expected final", payer, answer)
		}
	}
	f.expectSameSnapshot(lastEpoch)
	for validator := range f.urls {
		f.expectAccount(validator, payee, openingBalance+uint64(finalCount.Load())+payerCount, 0)
	}
}

func TestValidatorWithErasedDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	const erased, newWallet = 4, 1000
	f := startNetworkFixture(t, devnet.Options{WalletCount: 10})
	_, id, epoch := f.finalizePayment(erased, 0, newTestPayment(0, newWallet, 350))
	f.expectSameSnapshot(epoch)
	f.KillValidators(erased)
	if err := os.RemoveAll(f.GetManifest().Validators[erased].DataDirectory); err != nil {
		t.Fatal(err)
	}
	f.finalizePayment(0, 1, newTestPayment(0, 2, 1))
	if err := f.StartValidators(erased); err != nil {
		t.Fatal(err)
	}
	var answer paymentAnswer
	waitUntil(t, "the validator answers terminals", func() bool {
		answer = f.getPayment(erased, id, 0)
		return answer.httpStatus != 0 && answer.httpStatus != http.StatusServiceUnavailable
	})
	if !answer.isFinal() {
		t.Errorf("the first answer is %+v, expected final", answer)
	}
	f.expectAccount(erased, newWallet, 350, 0)
	_, _, epoch = f.finalizePayment(erased, newWallet, newTestPayment(0, 3, 350))
	f.expectSameSnapshot(epoch)
}
