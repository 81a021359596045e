package finality

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	walletCount = 4
	balance     = genesis.TestWalletBalance
)

type fixture struct {
	*Tracker
	*Watcher
	state         *ledger.State
	actions       protocol.Actions
	final         map[payment.ID]uint64
	outcomes      map[payment.ID]payment.Outcome
	history       map[payment.Coin]Finalized
	hasHistoryGap bool
	results       []watchResult
}

type watchResult struct {
	watch   *Watch
	outcome payment.Outcome
}

func newFixture(t *testing.T) *fixture {
	network := createGenesis(t, walletCount)
	f := &fixture{
		state: ledger.NewState(network, ledger.NewTestWalletAccounts(walletCount)),
		final: map[payment.ID]uint64{}, outcomes: map[payment.ID]payment.Outcome{}, history: map[payment.Coin]Finalized{},
	}
	f.Tracker = NewTracker(f.state, network.MinFirstDeposit, func(final Finalized) {
		if _, isRepeated := f.final[final.Payment.ID]; isRepeated {
			t.Fatalf("payment %x is final twice", final.Payment.ID)
		}
		f.final[final.Payment.ID] = final.Epoch
		f.HandleFinal(final)
	})
	f.Watcher = NewWatcher(f.Tracker, f, &f.actions)
	return f
}

func (f *fixture) FindSpend(coin payment.Coin) (payment.ID, uint64, bool) {
	spend, isKnown := f.history[coin]
	if !isKnown {
		return payment.ID{}, 0, false
	}
	return spend.Payment.ID, spend.Epoch, true
}

func (f *fixture) FindSettlement(key payment.RequestKey, lastNumber uint64) (ledger.Settlement, bool) {
	for _, applied := range f.history {
		if applied.Payment.GetRequestKey() == key {
			return ledger.NewSettlement(applied.Payment, applied.Epoch), true
		}
	}
	return ledger.Settlement{}, !f.hasHistoryGap && lastNumber <= f.state.GetHeader().Number
}

func (f *fixture) HandleOutcome(watch *Watch, outcome payment.Outcome) {
	f.outcomes[outcome.ID], f.results = outcome, append(f.results, watchResult{watch, outcome})
}

func (f *fixture) getAddress(wallet int) payment.Address {
	if wallet >= walletCount {
		return payment.Address{byte(wallet)}
	}
	return f.state.GetKey(uint32(wallet))
}

func (f *fixture) createPayment(payer int, sequence uint64, payee int, amount uint64) *lane.Payment {
	fields := payment.Payment{Payer: f.getAddress(payer), Sequence: sequence, Payee: f.getAddress(payee), Amount: amount, ExpiresAt: 50}
	spend := lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: fields})
	if amount%2 == 0 { // A batch can name an existing account by its index or by its key.
		spend.ResolveIndexes(f.state, walletCount)
	}
	return &spend
}

func (f *fixture) applyCheckpoint(timeMillis uint64, eligible ...*lane.Payment) *ledger.Transition {
	transition := f.state.Prepare(ledger.Input{TimeMillis: timeMillis, Schedule: f.state.GetHeader().Schedule, Eligible: eligible})
	f.state.Commit(transition)
	f.Advance()
	f.HandleCheckpoint(transition)
	return transition
}

func (f *fixture) startWatch(spend *lane.Payment) {
	f.Start(&Watch{Payment: spend, Listener: f})
	for len(f.actions.Jobs) > 0 {
		job := f.actions.Jobs[0]
		f.actions.Jobs = f.actions.Jobs[1:]
		job.Run()(time.Time{})
	}
}

// R5 against R10: whatever is final in an epoch is in that epoch's snapshot, and when every
// payment has one entry in one epoch, the two agree exactly.
func TestFinalPaymentsAreInTheirSnapshot(t *testing.T) {
	for seed := range uint64(300) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		epochCount := 1 + seed%2
		var entries []Finalized
		for payer := range walletCount + 1 {
			for sequence := range uint64(4) {
				spend := f.createPayment(payer, sequence, random.IntN(walletCount+1), 10+random.Uint64N(balance*3/4))
				for range 1 + random.IntN(2) {
					entries = append(entries, Finalized{Payment: spend, Epoch: 1 + random.Uint64N(epochCount)})
				}
			}
		}
		random.Shuffle(len(entries), func(a, b int) { entries[a], entries[b] = entries[b], entries[a] })
		var eligible [3][]*lane.Payment
		for _, entry := range entries {
			f.AddDecided(entry.Epoch, entry.Payment)
			eligible[entry.Epoch] = append(eligible[entry.Epoch], entry.Payment)
		}
		applied := map[payment.ID]bool{}
		for epoch := uint64(1); epoch <= 2; epoch++ {
			for _, spend := range f.applyCheckpoint(1000, eligible[epoch]...).Applied {
				applied[spend.ID] = true
			}
			for id, finalEpoch := range f.final {
				if finalEpoch <= epoch && !applied[id] {
					t.Fatalf("seed %d: a payment final in epoch %d is not in snapshot %d", seed, finalEpoch, epoch)
				}
			}
			var supply uint64
			for wallet := range walletCount + 1 {
				address := f.getAddress(wallet)
				account, _ := f.GetAccount(&address)
				if supply += account.Balance; account.Balance > walletCount*balance {
					t.Fatalf("seed %d: wallet %d has balance %d", seed, wallet, account.Balance)
				}
			}
			if supply != walletCount*balance {
				t.Fatalf("seed %d: the supply is %d after checkpoint %d", seed, supply, epoch)
			}
		}
		if epochCount == 1 && len(applied) != len(f.final) {
			t.Fatalf("seed %d: %d payments are final by rounds and %d are applied", seed, len(f.final), len(applied))
		}
	}
}

func TestPaymentCountsOnceWhenAnEarlierCheckpointAppliesIt(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(0, 0, 1, 100)
	f.AddDecided(2, spend)
	f.applyCheckpoint(1000, spend)
	payer, _ := f.GetAccount(&spend.Payer)
	payee, _ := f.GetAccount(&spend.Payee)
	if payer != (ledger.Account{Balance: balance - 100, NextSequence: 1}) || payee.Balance != balance+100 {
		t.Fatalf("payer %+v, payee %+v", payer, payee)
	}
}

func TestSmallFirstDepositIsNotFinal(t *testing.T) {
	f := newFixture(t)
	f.AddDecided(1, f.createPayment(0, 0, walletCount, 9))
	f.AddDecided(1, f.createPayment(1, 0, 2, 9))
	if len(f.final) != 1 {
		t.Fatalf("%d payments are final, expected only the one to an existing account", len(f.final))
	}
}

func TestConflictNeedsAFinalRival(t *testing.T) {
	f := newFixture(t)
	unfunded, rival := f.createPayment(0, 0, 1, balance+1), f.createPayment(0, 0, 2, 5)
	f.startWatch(rival)
	f.AddDecided(1, unfunded)
	if len(f.outcomes) != 0 {
		t.Fatal("a rival that is decided but not final caused a refusal")
	}
	f.AddDecided(1, f.createPayment(3, 0, 0, 1))
	if outcome := f.outcomes[rival.ID]; outcome.Status != payment.StatusRefused || outcome.Reason != payment.ReasonConflict {
		t.Fatalf("outcome %+v, expected a conflict", outcome)
	}
}

func TestExpiryNeedsThePreviousCheckpointTime(t *testing.T) {
	f := newFixture(t)
	expiring, late := f.createPayment(0, 0, 1, 5), f.createPayment(1, 0, 2, 5)
	f.startWatch(expiring)
	f.startWatch(late)
	f.applyCheckpoint(49_999)
	f.applyCheckpoint(50_000)
	if len(f.outcomes) != 0 {
		t.Fatal("a payment is refused while the next checkpoint can still apply it")
	}
	f.applyCheckpoint(60_000, late)
	if f.outcomes[expiring.ID].Reason != payment.ReasonExpired || f.outcomes[late.ID].Status != payment.StatusFinal {
		t.Fatalf("outcomes %+v, expected one expired and one final", f.outcomes)
	}
}

func TestSpentCoinPastRetentionIsNeverRefused(t *testing.T) {
	f := newFixture(t)
	forgotten, retained := f.createPayment(0, 0, 1, 5), f.createPayment(1, 0, 2, 5)
	f.applyCheckpoint(90_000, forgotten, retained)
	f.applyCheckpoint(91_000)
	f.history[retained.GetCoin()] = Finalized{Payment: retained, Epoch: 1}
	f.startWatch(forgotten)
	f.startWatch(retained)
	if outcome, hasResult := f.outcomes[forgotten.ID]; !hasResult || outcome.Status != payment.StatusPending {
		t.Fatalf("outcome %+v, expected pending", outcome)
	}
	if outcome := f.outcomes[retained.ID]; outcome.Status != payment.StatusFinal || outcome.Epoch != 1 {
		t.Fatalf("outcome %+v, expected final in epoch 1", outcome)
	}
}

func TestSpentCoinDoesNotExpireDuringItsLookup(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(0, 0, 1, 5)
	f.applyCheckpoint(90_000, spend)
	f.Start(&Watch{Payment: spend, Listener: f})
	f.applyCheckpoint(91_000)
	if outcome, hasResult := f.outcomes[spend.ID]; hasResult {
		t.Fatalf("an applied payment has the outcome %+v before its lookup ends", outcome)
	}
}

// readCounter counts the reads of accounts.
type readCounter struct {
	ledger.Ledger
	readCount int
}

func (c *readCounter) GetAccount(index uint32) ledger.Account {
	c.readCount++
	return c.Ledger.GetAccount(index)
}

// A faulty batcher packs one unfunded payment many times, and then many small credits to its payer.
func TestDuplicatesOfABlockedPaymentCostLinearWork(t *testing.T) {
	const entryCount = 1000
	f := newFixture(t)
	counter := &readCounter{Ledger: f.state}
	f.Tracker.state = counter
	unfunded := f.createPayment(0, 0, 2, balance+entryCount)
	for range entryCount {
		f.AddDecided(1, unfunded)
	}
	for sequence := range uint64(entryCount) {
		f.AddDecided(1, f.createPayment(1, sequence, 0, 1))
	}
	if f.final[unfunded.ID] != 1 || counter.readCount > 10*entryCount {
		t.Fatalf("the payment is final in epoch %d after %d reads, expected epoch 1 and at most %d", f.final[unfunded.ID], counter.readCount, 10*entryCount)
	}
}

// orderRecorder lists the amounts of the resolved watches.
type orderRecorder struct{ amounts []uint64 }

func (r *orderRecorder) HandleOutcome(watch *Watch, _ payment.Outcome) {
	r.amounts = append(r.amounts, watch.Payment.Amount)
}

func TestWatchesKeepTheirOrderWhileTheTableIsResized(t *testing.T) {
	const coinCount, rivalCount = 300, 4
	f, recorder := newFixture(t), &orderRecorder{}
	for amount := uint64(1); amount <= rivalCount; amount++ {
		for sequence := range uint64(coinCount) {
			watch := &Watch{Payment: f.createPayment(0, sequence, 1, amount), Listener: recorder}
			if f.Start(watch); amount == 2 {
				f.Cancel(watch)
			}
		}
	}
	for sequence := range uint64(coinCount) {
		spend := f.createPayment(0, sequence, 1, 1)
		if f.FindWatch(spend, func(watch *Watch) bool { return watch.Payment.ID == spend.ID }) == nil {
			t.Fatalf("the watch of sequence %d is not found", sequence)
		}
		recorder.amounts = nil
		if f.applyCheckpoint(1000, spend); !slices.Equal(recorder.amounts, []uint64{4, 3, 1}) {
			t.Fatalf("sequence %d resolves the watches of amounts %v, expected 4, 3 and 1", sequence, recorder.amounts)
		}
	}
	if len(f.buckets) > 2*minBucketCount {
		t.Errorf("%d buckets remain without a watch", len(f.buckets))
	}
}

// HandleCheckpoint searches the applied payments by account index, which a new payer gets only in that checkpoint.
func TestCheckpointSettlesTheWatchOfEveryCoinThatItSpends(t *testing.T) {
	const newWalletCount = 3
	for seed := range uint64(50) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var eligible []*lane.Payment
		expected := map[payment.ID]payment.Status{}
		for payer := range walletCount + newWalletCount {
			for sequence := range uint64(2) {
				spend := f.createPayment(payer, sequence, 0, 1+random.Uint64N(2))
				if payer < newWalletCount && sequence == 0 {
					spend = f.createPayment(payer, sequence, walletCount+newWalletCount-1-payer, balance/2)
				}
				eligible = append(eligible, spend)
				switch random.IntN(3) {
				case 0:
					f.startWatch(spend)
					expected[spend.ID] = payment.StatusFinal
				case 1:
					rival := f.createPayment(payer, sequence, 1, 3+random.Uint64N(2))
					f.startWatch(rival)
					expected[rival.ID] = payment.StatusRefused
				}
			}
			f.startWatch(f.createPayment(payer, 2, 0, 1)) // Its coin stays unspent.
		}
		random.Shuffle(len(eligible), func(a, b int) { eligible[a], eligible[b] = eligible[b], eligible[a] })
		if applied := f.applyCheckpoint(1, eligible...).Applied; len(applied) != len(eligible) || len(f.outcomes) != len(expected) {
			t.Fatalf("seed %d: %d payments are applied and %d watches settled, expected %d and %d", seed, len(applied), len(f.outcomes), len(eligible), len(expected))
		}
		for id, status := range expected {
			if outcome := f.outcomes[id]; outcome.Status != status {
				t.Fatalf("seed %d: outcome %+v, expected status %v", seed, outcome, status)
			}
		}
	}
}
