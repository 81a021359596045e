package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/payment"
)

// naiveLedger is R10 and R12 as the specification words them.
type naiveLedger struct {
	keys            []payment.Address
	openingCount    int
	accounts        map[payment.Address]Account
	minFirstDeposit uint64
}

func (n *naiveLedger) applyPayments(eligible []*lane.Payment) (applied []payment.ID) {
	kept := map[payment.Coin]*lane.Payment{}
	for _, candidate := range eligible {
		if other := kept[candidate.GetCoin()]; other == nil || bytes.Compare(candidate.ID[:], other.ID[:]) < 0 {
			kept[candidate.GetCoin()] = candidate
		}
	}
	before := maps.Clone(n.accounts)
	for previousCount := -1; previousCount != len(kept); {
		previousCount = len(kept)
		for coin, candidate := range kept {
			payer := n.accounts[candidate.Payer]
			_, payeeExists := n.accounts[candidate.Payee]
			if candidate.Sequence != payer.NextSequence || candidate.Amount > payer.Balance || !payeeExists && candidate.Amount < n.minFirstDeposit {
				continue
			}
			n.accounts[candidate.Payer] = Account{Balance: payer.Balance - candidate.Amount, NextSequence: payer.NextSequence + 1}
			payee := n.accounts[candidate.Payee]
			n.accounts[candidate.Payee] = Account{Balance: payee.Balance + candidate.Amount, NextSequence: payee.NextSequence}
			delete(kept, coin)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(n.accounts), func(a, b payment.Address) int { return bytes.Compare(a[:], b[:]) }) {
		if _, existed := before[key]; !existed {
			n.keys = append(n.keys, key)
		}
	}
	for _, key := range n.keys {
		for sequence := before[key].NextSequence; sequence < n.accounts[key].NextSequence; sequence++ {
			var rivals []payment.ID
			for _, candidate := range eligible {
				if candidate.GetCoin() == (payment.Coin{Payer: key, Sequence: sequence}) {
					rivals = append(rivals, candidate.ID)
				}
			}
			applied = append(applied, slices.MinFunc(rivals, func(a, b payment.ID) int { return bytes.Compare(a[:], b[:]) }))
		}
	}
	return applied
}

// computeAccountsRoot follows docs/formats/snapshot.md.
func (n *naiveLedger) computeAccountsRoot() [32]byte {
	var accounts, keys []byte
	for _, key := range n.keys {
		accounts = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(accounts, n.accounts[key].Balance), n.accounts[key].NextSequence)
		keys = append(keys, key[:]...)
	}
	input := binary.BigEndian.AppendUint32([]byte("voltra/accounts/1"), uint32(n.openingCount))
	for _, level := range [][]byte{accounts, keys[:32*n.openingCount], keys[32*n.openingCount:]} {
		for range 11 {
			var parents []byte
			for content := range slices.Chunk(level, 256) {
				hash := sha256.Sum256(append(slices.Clone(content), make([]byte, 256-len(content))...))
				parents = append(parents, hash[:]...)
			}
			level = parents
		}
		input = append(append(input, level...), make([]byte, 32-len(level))...)
	}
	return sha256.Sum256(input)
}

func TestPrepareMatchesNaiveLedger(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		balances := rapid.SliceOfN(rapid.Uint64Range(0, 12), 1, 40).Draw(t, "balances")
		naive := &naiveLedger{
			openingCount: len(balances), accounts: map[payment.Address]Account{}, minFirstDeposit: rapid.Uint64Range(1, 4).Draw(t, "minFirstDeposit"),
		}
		for index, balance := range balances {
			naive.keys, naive.accounts[deriveKey(index)] = append(naive.keys, deriveKey(index)), Account{Balance: balance}
		}
		state := newFixture(balances, naive.minFirstDeposit).state
		keyNumbers := rapid.IntRange(0, len(balances)+12)
		for range 4 {
			var eligible []*lane.Payment
			for range rapid.SampledFrom([]int{0, 5, 30, 100, 400}).Draw(t, "paymentCount") {
				payer := keyNumbers.Draw(t, "payer")
				sequence := naive.accounts[deriveKey(payer)].NextSequence + rapid.Uint64Range(0, 5).Draw(t, "sequence") - 1
				drawn := newPayment(payer, sequence, keyNumbers.Draw(t, "payee"), rapid.Uint64Range(1, 6).Draw(t, "amount"))
				indexed := *drawn
				indexed.PayerIndex, _ = state.FindIndex(&drawn.Payer)
				indexed.PayeeIndex, _ = state.FindIndex(&drawn.Payee)
				eligible = append(eligible, rapid.SampledFrom([][]*lane.Payment{{drawn}, {&indexed}, {drawn, &indexed}}).Draw(t, "forms")...)
			}
			permuted := applyPayments(state.Clone(), rapid.Permutation(eligible).Draw(t, "order")...)
			transition := applyPayments(state, eligible...)
			if permuted.Header.ComputeRoot() != transition.Header.ComputeRoot() {
				t.Fatal("the root depends on the order of the eligible payments")
			}
			checkTransition(t, state, transition, naive, naive.applyPayments(eligible))
		}
	})
}

func checkTransition(t *rapid.T, state *State, transition *Transition, naive *naiveLedger, expected []payment.ID) {
	if !slices.EqualFunc(transition.Applied, expected, func(p *lane.Payment, id payment.ID) bool { return p.ID == id }) {
		t.Fatalf("applied %d payments, expected %d others", len(transition.Applied), len(expected))
	}
	var leaves [][32]byte
	for _, id := range expected {
		leaves = append(leaves, merkle.HashLeaf(id[:]))
	}
	header := state.GetHeader()
	if header.PaymentsRoot != merkle.Build(leaves).GetRoot() || header.AccountsRoot != naive.computeAccountsRoot() ||
		int(header.PaymentCount) != len(expected) || int(header.AccountCount) != len(naive.keys) {
		t.Fatalf("header %+v does not match the naive ledger", header)
	}
	var supply uint64
	for expectedIndex, key := range naive.keys {
		index, isFound := state.FindIndex(&key)
		if !isFound || int(index) != expectedIndex || state.GetKey(index) != key || state.GetAccount(index) != naive.accounts[key] {
			t.Fatalf("account %d differs from the naive ledger", expectedIndex)
		}
		supply += state.GetAccount(index).Balance
	}
	if supply != header.TotalSupply {
		t.Fatalf("balances add up to %d, expected %d", supply, header.TotalSupply)
	}
}

func TestPrepareFollowsR10(t *testing.T) {
	const newKey, otherNewKey = 100, 101
	lowRival, highRival := newPayment(0, 0, 1, 11), newPayment(0, 0, 1, 1)
	for amount := uint64(12); bytes.Compare(lowRival.ID[:], highRival.ID[:]) > 0; amount++ {
		lowRival = newPayment(0, 0, 1, amount)
	}
	for name, test := range map[string]struct {
		eligible      []*lane.Payment
		expectedCount int
	}{
		"unfunded lowest rival blocks the coin": {[]*lane.Payment{highRival, lowRival}, 0},
		"sequence gap":                          {[]*lane.Payment{newPayment(0, 0, 1, 1), newPayment(0, 2, 1, 1)}, 1},
		"cycle without funds":                   {[]*lane.Payment{newPayment(0, 0, 1, 15), newPayment(1, 0, 0, 15)}, 0},
		"funded self-payment":                   {[]*lane.Payment{newPayment(0, 0, 0, 10), newPayment(0, 1, 0, 10)}, 2},
		"unfunded self-payment":                 {[]*lane.Payment{newPayment(0, 0, 0, 11)}, 0},
		"largest amount":                        {[]*lane.Payment{newPayment(0, 0, 1, math.MaxUint64)}, 0},
		"small deposits do not add up":          {[]*lane.Payment{newPayment(0, 0, newKey, 4), newPayment(1, 0, newKey, 4)}, 0},
		"small deposit with a creating one":     {[]*lane.Payment{newPayment(0, 0, newKey, 4), newPayment(1, 0, newKey, 5)}, 2},
		"created account pays":                  {[]*lane.Payment{newPayment(newKey, 0, otherNewKey, 5), newPayment(1, 0, newKey, 5)}, 2},
		"missing payer":                         {[]*lane.Payment{newPayment(newKey, 0, 0, 1)}, 0},
	} {
		if applied := applyPayments(newFixture([]uint64{10, 10}, 5).state, test.eligible...).Applied; len(applied) != test.expectedCount {
			t.Errorf("%s: applied %d payments, expected %d", name, len(applied), test.expectedCount)
		}
	}
}

func TestPrepareSkipsSpentCoin(t *testing.T) {
	state, spent, next := newFixture([]uint64{10, 10}, 1).state, newPayment(0, 0, 1, 1), newPayment(0, 1, 1, 1)
	applyPayments(state, spent)
	if applied := applyPayments(state, spent, next).Applied; len(applied) != 1 || applied[0].ID != next.ID {
		t.Errorf("applied %d payments, expected only that of sequence number 1", len(applied))
	}
}

func TestPrepareMovesLargestSupply(t *testing.T) {
	state := newFixture([]uint64{genesis.MaxTotalSupply - 1, 1}, 1).state
	applyPayments(state, newPayment(0, 0, 1, genesis.MaxTotalSupply-1), newPayment(1, 0, 1, genesis.MaxTotalSupply))
	if account := state.GetAccount(1); account != (Account{Balance: genesis.MaxTotalSupply, NextSequence: 1}) {
		t.Fatalf("account is %+v, expected the whole supply and sequence 1", account)
	}
}

// buildDependencyChains returns inputs in which each of count payments depends on the one before, for
// a ledger of count+1 accounts in which only the last has a balance, of count.
func buildDependencyChains(count int) map[string][]*lane.Payment {
	chains := map[string][]*lane.Payment{}
	for step := count - 1; step >= 0; step-- {
		chains["one payer"] = append(chains["one payer"], newPayment(count, uint64(step), step, 1))
		chains["dependent funding"] = append(chains["dependent funding"], newPayment(count-step, 0, count-step-1, uint64(count)))
		chains["created accounts"] = append(chains["created accounts"], newPayment(count+step, 0, count+step+1, uint64(count)))
		chains["two payers alternate"] = append(chains["two payers alternate"], newPayment(count-step%2, uint64(step/2), count-1+step%2, uint64(count)))
	}
	return chains
}

func TestPrepareAppliesDependencyChains(t *testing.T) {
	const count = 10000
	f := newFixture(append(make([]uint64, count), count), 1)
	for name, eligible := range buildDependencyChains(count) {
		if applied := applyPayments(f.state.Clone(), eligible...).Applied; len(applied) != count {
			t.Errorf("%s: applied %d payments, expected %d", name, len(applied), count)
		}
	}
}
