package finality

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// requestModel is a naive ledger that never forgets a request. No amount is below the least first deposit.
type requestModel struct {
	accounts map[payment.Address]*ledger.Account
	settlers map[payment.RequestKey]*lane.Payment
}

// applyEntries requires entries without rivals. It returns those that it has applied.
func (m *requestModel) applyEntries(entries []*lane.Payment) (applied []*lane.Payment) {
	for index := 0; index < len(entries); index++ {
		entry := entries[index]
		payer := m.accounts[entry.Payer]
		if payer == nil || payer.NextSequence != entry.Sequence || payer.Balance < entry.Amount || m.settlers[entry.GetRequestKey()] != nil {
			continue
		}
		if m.accounts[entry.Payee] == nil {
			m.accounts[entry.Payee] = &ledger.Account{}
		}
		payer.NextSequence++
		payer.Balance -= entry.Amount
		m.accounts[entry.Payee].Balance += entry.Amount
		for _, key := range slices.AppendSeq([]payment.RequestKey{entry.GetRequestKey()}, entry.Replaced.IterateKeys()) {
			if entry.IsRanged() && m.settlers[key] == nil {
				m.settlers[key] = entry
			}
		}
		applied, index = append(applied, entry), -1
	}
	return applied
}

func (m *requestModel) getStatus(ranged *lane.Payment) payment.Status {
	switch settler := m.settlers[ranged.GetRequestKey()]; {
	case settler != nil && settler.ID == ranged.ID:
		return payment.StatusFinal
	case settler != nil && !settler.IsVoid() && settler.GetRequest() == ranged.GetRequest():
		return payment.StatusDuplicate
	}
	return payment.StatusRefused
}

// drawRangedEntries returns a payment of a new request, a second signing of it, and its void. Each signing can replace earlier requests.
func (f *fixture) drawRangedEntries(random *rand.Rand, earlier []*lane.Payment) (entries []*lane.Payment) {
	lastEpoch := f.state.GetHeader().Number + 1 + random.Uint64N(5)
	fields := f.createRanged(random.IntN(walletCount+1), random.IntN(walletCount+1), 10+random.Uint64N(balance), lastEpoch).Payment
	for fields.Nonce = range uint16(2) {
		var keys []payment.RequestKey
		for range min(len(earlier), payment.MaxReplacedRequests) {
			if other := earlier[len(earlier)-1-random.IntN(min(len(earlier), 1<<random.IntN(11)))]; other.Payer == fields.Payer {
				keys = append(keys, other.GetRequestKey())
			}
		}
		fields.Replaced = payment.NewReplacedRequests(keys...)
		entries = append(entries, newEntry(fields))
	}
	return append(entries, newEntry(fields.GetVoidEntry()))
}

// An adversary decides any signed payment at any coin, in either live epoch. Watches start at any time, also after their record is dropped.
func TestRangedPaymentsMatchTheNaiveModel(t *testing.T) {
	statusCounts := map[payment.Status]int{}
	for seed := range uint64(30) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 17))
		model := requestModel{map[payment.Address]*ledger.Account{}, map[payment.RequestKey]*lane.Payment{}}
		for wallet := range walletCount {
			model.accounts[f.getAddress(wallet)] = &ledger.Account{Balance: balance}
		}
		var signed []*lane.Payment
		decided, isApplied := map[uint64][]*lane.Payment{}, map[payment.ID]bool{}
		const epochCount = ledger.SettledRetentionEpochs + 30
		for closing := uint64(1); closing <= epochCount; closing++ {
			for range 3 {
				signed = append(signed, f.drawRangedEntries(random, signed)...)
			}
			for range 30 {
				epoch, entry := closing+random.Uint64N(2), signed[len(signed)-1-random.IntN(min(len(signed), 30))]
				if entry = assignCoin(entry, f.GetPayer(entry).NextSequence+random.Uint64N(3)/2); random.IntN(10) == 0 {
					entry = newEntry(payment.Payment{Payer: entry.Payer, Sequence: entry.Sequence, Payee: entry.Payee, Amount: 10})
				}
				isRival := func(other *lane.Payment) bool { return other.HasSameCoin(entry) && other.ID != entry.ID }
				if entry.IsRanged() && epoch > entry.LastEpoch || epoch > epochCount || slices.ContainsFunc(slices.Concat(decided[closing], decided[closing+1]), isRival) {
					continue
				}
				if decided[epoch] = append(decided[epoch], entry); random.IntN(5) > 0 { // Otherwise only other validators decide it.
					f.AddDecided(epoch, entry)
				}
				f.startWatch(signed[random.IntN(len(signed))])
				f.startWatch(signed[len(signed)-1-random.IntN(9)])
			}
			transition, expected := f.applyCheckpoint(1000, decided[closing]...), model.applyEntries(decided[closing])
			require.ElementsMatch(t, expected, transition.Applied, "seed %d, checkpoint %d", seed, closing)
			for _, applied := range expected {
				f.history[applied.GetCoin()], isApplied[applied.ID] = Finalized{Payment: applied, Epoch: closing}, true
			}
			for id, epoch := range f.final {
				require.True(t, epoch > closing || isApplied[id], "seed %d: snapshot %d lacks a final payment", seed, closing)
			}
		}
		for _, result := range f.results {
			settler := model.settlers[result.watch.Payment.GetRequestKey()]
			require.Equal(t, model.getStatus(result.watch.Payment), result.outcome.Status, "seed %d", seed)
			if result.outcome.Status.IsPaid() {
				require.Equal(t, ledger.NewSettlement(settler, result.outcome.Epoch), result.watch.Settlement, "seed %d", seed)
			}
			statusCounts[result.outcome.Status]++
		}
	}
	for _, status := range []payment.Status{payment.StatusFinal, payment.StatusRefused, payment.StatusDuplicate} {
		require.Greater(t, statusCounts[status], 1000, "status %v", status)
	}
}
