package simulator

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

const (
	voidWalletCount = 2048
	// voidSaleCount sales start voidSaleInterval apart.
	voidSaleCount    = 32
	voidSaleInterval = 150 * time.Millisecond
	// voidRequestID is not among those of the terminals.
	voidRequestID = math.MaxUint64
)

// voidSales is an Adversary whose validators submit payments, their voids and credits at the same time, beside the workload.
// Sale i is unfunded if i is odd, is cancelled by its payee if bit 1 of i is set, and gets a credit that funds it if bit 2 is.
type voidSales struct {
	plot          *adversary.Plot
	wallets       []uint64 // two for each sale
	offset        time.Duration
	targets       [voidSaleCount]*lane.Payment
	outcomes      map[payment.ID][]payment.Outcome // that honest validators have replied
	applied       map[payment.ID]bool
	appliedNumber uint64 // of the latest checkpoint
}

type voidSalesMachine struct {
	replica.Machine
	sales    *voidSales
	config   replica.Config
	isFaulty bool
	nextSale int
}

func (s *voidSales) Observe(view View) { s.offset = view.GetOffset() }

func (s *voidSales) WrapMachine(machine replica.Machine, config replica.Config, isFaulty bool) replica.Machine {
	if isFaulty {
		liar := adversary.New(machine.(*replica.Replica), config)
		liar.SetPlot(s.plot, config.Timing)
		machine = liar
	}
	return &voidSalesMachine{Machine: machine, sales: s, config: config, isFaulty: isFaulty}
}

func (m *voidSalesMachine) Tick(now time.Time) time.Time {
	for ; m.nextSale < voidSaleCount && time.Duration(m.nextSale)*voidSaleInterval < m.sales.offset; m.nextSale++ {
		m.submitSale(now, m.nextSale)
	}
	return m.Machine.Tick(now)
}

// submitSale submits this validator's part of a sale.
func (m *voidSalesMachine) submitSale(now time.Time, index int) {
	network, wallets := m.config.Genesis.NetworkID, m.sales.wallets[2*index:]
	payer, shop := payment.NewKey(genesis.DeriveTestWalletSeed(wallets[0])), payment.NewKey(genesis.DeriveTestWalletSeed(wallets[1]))
	sign := func(from, to *payment.Key, amount uint64) *lane.Payment {
		signed, _ := from.Sign(network, payment.Payment{Payee: to.GetAddress(), Amount: amount, ExpiresAt: payment.MaxExpiresAt})
		return new(lane.NewPayment(network, &signed))
	}
	target := sign(payer, shop, genesis.TestWalletBalance+uint64(index%2))
	submission := gateway.Submission{RequestID: voidRequestID, Payment: target, Deadline: now.Add(time.Minute)}
	switch role := (int(m.config.Self) + index) % 4; {
	case role == 0 && index&2 != 0:
		void, _ := shop.SignVoid(network, &target.Signed)
		submission.Void = &void
	case role == 1 && index&4 != 0:
		submission.Payment = sign(shop, payer, 1)
	case role < 3:
		submission.Void = new(payment.NewUnpayableVoid(&target.Signed))
	}
	m.sales.targets[index] = target
	m.Submit(now, submission)
}

func (m *voidSalesMachine) TakeOutput() *replica.Output {
	output := m.Machine.TakeOutput()
	output.NextTick = time.Time{}
	output.Replies = slices.DeleteFunc(output.Replies, func(reply gateway.Reply) bool {
		if outcome := reply.Outcome; reply.RequestID == voidRequestID && !m.isFaulty && outcome.Status != payment.StatusPending {
			m.sales.outcomes[outcome.ID] = append(m.sales.outcomes[outcome.ID], outcome)
		}
		return reply.RequestID == voidRequestID
	})
	for _, transition := range output.Applied {
		m.sales.appliedNumber = max(m.sales.appliedNumber, transition.Header.Number)
		for _, spend := range transition.Applied {
			m.sales.applied[spend.ID] = true
		}
	}
	return output
}

// listUnusedWallets returns the wallets that the workload of config does not name.
func listUnusedWallets(t *testing.T, config Config) (wallets []uint64) {
	accounts := runSuccessfully(t, config).History.Accounts
	for wallet := range uint32(config.WalletCount) {
		if !slices.ContainsFunc(accounts, func(account history.Account) bool { return account.Wallet == wallet }) {
			wallets = append(wallets, uint64(wallet))
		}
	}
	return wallets
}

// The checker of the run also compares each final void with the other spenders of its coin, and with the snapshots.
func TestNoPaymentIsBothVoidedAndFinal(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(seed, []int{5, 10}[seed%2])
			config.Faulty = []scenario.FaultyMode{scenario.FaultyNone, scenario.FaultyEquivocate, scenario.FaultyCensor}[seed%3]
			config.WalletCount, config.Rate, config.WorkerCount = voidWalletCount, 1, 1
			plan, err := scenario.NewPlan(config.Options)
			require.NoError(t, err)
			sales := &voidSales{
				plot: &adversary.Plot{Mode: config.Faulty, FaultyValidators: plan.FaultyValidators}, wallets: listUnusedWallets(t, config),
				outcomes: map[payment.ID][]payment.Outcome{}, applied: map[payment.ID]bool{},
			}
			if config.Adversary = sales; seed >= 6 {
				config.Faults = GenerateFaults(config, 2)
			}
			runSuccessfully(t, config)
			for index, target := range sales.targets {
				isRefused := false
				for _, outcome := range sales.outcomes[target.ID] {
					isRefused = outcome.Status == payment.StatusRefused
					require.False(t, isRefused && index%4 == 0, "sale %d is funded, and nobody cancelled it", index)
					if outcome.Epoch <= sales.appliedNumber || isRefused {
						require.Equal(t, !isRefused, sales.applied[target.ID], "sale %d has the outcome %+v", index, outcome)
					}
				}
				if index&5 == 1 && len(config.Faults) == 0 {
					require.True(t, isRefused, "sale %d is never funded", index)
				}
			}
		})
	}
}
