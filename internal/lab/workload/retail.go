package workload

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"time"
)

// WalletBalance is the opening balance of a test wallet.
const WalletBalance = 100_000

// FirstNewWallet is the lowest number of a wallet that has no account before a run.
const FirstNewWallet = 1 << 31

// GetOpeningBalance returns the balance of a wallet before a run.
func GetOpeningBalance(wallet uint32) uint64 {
	if wallet >= FirstNewWallet {
		return 0
	}
	return WalletBalance
}

const (
	minAmount, maxAmount = 50, 2000
	// frequentPayerShare of the payments come from a Zipf distribution, the others from a uniform one.
	frequentPayerShare = 0.2
	frequentPayerShift = 10
	// frequentAmountDivisor limits a frequent payer's amount to that fraction of its remaining balance.
	frequentAmountDivisor = 2048
	walletsPerShop        = 40
	// The busy payer is sent topUpAmount whenever its balance would last less than topUpLead.
	topUpAmount = WalletBalance / 2
	topUpLead   = 20 * time.Second
	// MaxBusyPayerRate is the rate at which the opening balance of the busy payer lasts for topUpLead.
	MaxBusyPayerRate = WalletBalance / 20
	// The rate rises from warmUpStartShare of itself over the first half of the warm-up, because a
	// terminal's first payments go to three gateways each.
	warmUpStartShare = 0.1
	maxPaymentCount  = 1 << 30
)

// RetailConfig determines a generated workload. Equal values give equal items.
type RetailConfig struct {
	Seed uint64 `json:"seed"`
	// The workload uses the wallets FirstWallet to FirstWallet+WalletCount-1.
	FirstWallet int `json:"first_wallet,omitempty"`
	WalletCount int `json:"wallet_count"`
	// Payers are the positions FirstPayer to FirstPayer+PayerCount-1 of a fixed permutation of the
	// wallets, so disjoint ranges share no coin and each is spread over all wallets. PayerCount 0 means all.
	FirstPayer int `json:"first_payer"`
	PayerCount int `json:"payer_count"`
	// Rate is in payments/s, rivals excluded. If EndRate is positive, the rate ramps linearly to it over Duration.
	Rate     float64       `json:"rate"`
	EndRate  float64       `json:"end_rate,omitempty"`
	WarmUp   time.Duration `json:"warm_up_ns"`
	Duration time.Duration `json:"duration_ns"`
	Surge

	DoubleSpendPercent float64 `json:"double_spend_percent"`
	// BusyPayerRate of the payments/s come from one payer, and BusyPayeePercent go to one payee.
	BusyPayerRate    float64 `json:"busy_payer_rate,omitempty"`
	BusyPayeePercent float64 `json:"busy_payee_percent,omitempty"`
	// RangedPercent of the payers sign payment version 2, double spenders excluded. RepeatPercent of their payments are ClassRepeated.
	RangedPercent float64 `json:"ranged_percent,omitempty"`
	RepeatPercent float64 `json:"repeat_percent,omitempty"`
	// NewAccountPercent of the ordinary payments go to a wallet without an account.
	NewAccountPercent float64 `json:"new_account_percent,omitempty"`

	TerminalCount int `json:"terminal_count"`
	SiteCount     int `json:"site_count"`
}

// Surge replaces the rate in the first SurgeSeconds of the measured period.
type Surge struct {
	SurgeRate    float64 `json:"surge_rate,omitempty"`
	SurgeSeconds int     `json:"surge_seconds,omitempty"`
}

// EstimatePaymentCount returns the mean number of payments, the warm-up included and rivals excluded.
func (c *RetailConfig) EstimatePaymentCount() float64 {
	return c.Rate*c.WarmUp.Seconds()*(3+warmUpStartShare)/4 + (c.Rate+c.getRate(c.Duration))/2*c.Duration.Seconds() + (c.SurgeRate-c.Rate)*float64(c.SurgeSeconds)
}

func (c *RetailConfig) getRate(offset time.Duration) float64 {
	if offset < -c.WarmUp/2 {
		return c.Rate * (1 - (1-warmUpStartShare)*(-2*offset.Seconds()/c.WarmUp.Seconds()-1))
	}
	if 0 <= offset && offset.Seconds() < float64(c.SurgeSeconds) {
		return c.SurgeRate
	}
	if c.EndRate <= 0 || offset <= 0 {
		return c.Rate
	}
	return c.Rate + (c.EndRate-c.Rate)*offset.Seconds()/c.Duration.Seconds()
}

func (c *RetailConfig) validate() error {
	count := c.EstimatePaymentCount()
	switch {
	case !(c.Rate > 0 && c.EndRate >= 0 && c.Duration >= 0 && c.WarmUp >= 0 && count <= maxPaymentCount):
		return fmt.Errorf("rate %g (to %g) for %v: expected a positive rate and at most %d payments", c.Rate, c.EndRate, c.Duration, maxPaymentCount)
	case c.WalletCount < 4 || c.PayerCount < 4 || c.FirstPayer < 0 || c.FirstPayer+c.PayerCount > c.WalletCount:
		return fmt.Errorf("%d payers from position %d of %d wallets: expected at least 4, within the wallets", c.PayerCount, c.FirstPayer, c.WalletCount)
	case count > float64(c.PayerCount)*WalletBalance/8:
		return fmt.Errorf("%d wallets cannot fund %.0f payments; use more wallets", c.PayerCount, count)
	case !(c.DoubleSpendPercent >= 0 && c.DoubleSpendPercent <= 100 && c.BusyPayeePercent >= 0 && c.BusyPayeePercent <= 100):
		return fmt.Errorf("double-spend percent %g and busy-payee percent %g: expected 0 to 100", c.DoubleSpendPercent, c.BusyPayeePercent)
	case !(c.RangedPercent >= 0 && c.RangedPercent <= 100 && c.RepeatPercent >= 0 && c.RepeatPercent <= 100) || c.RepeatPercent > 0 && c.RangedPercent == 0:
		return fmt.Errorf("ranged percent %g and repeat percent %g: expected 0 to 100, and repeats only with ranged payments", c.RangedPercent, c.RepeatPercent)
	case !(c.BusyPayerRate >= 0 && c.BusyPayerRate <= min(c.Rate, MaxBusyPayerRate)):
		return fmt.Errorf("busy-payer rate %g: expected 0 to %g", c.BusyPayerRate, min(c.Rate, MaxBusyPayerRate))
	case !(c.NewAccountPercent >= 0 && c.NewAccountPercent <= 100):
		return fmt.Errorf("new-account percent %g: expected 0 to 100", c.NewAccountPercent)
	case c.TerminalCount < 2 || c.SiteCount < 1:
		return fmt.Errorf("%d terminals at %d sites: expected at least 2 terminals and 1 site", c.TerminalCount, c.SiteCount)
	}
	return nil
}

// Retail generates open-loop traffic with Poisson arrivals. No payer spends more than its opening
// balance, except the busy payer, which is topped up long in advance. So every payment is funded
// whatever happens to the others, and a payer does not wait for its previous payment.
//
// The payer range holds the busy payer, then the ordinary payers, then the double spenders.
type Retail struct {
	config RetailConfig
	random *rand.Rand
	stride uint64

	ordinaryCount     int
	doubleSpendCount  int
	occasionalDivisor int64
	payers            map[uint32]payerState // by position in the payer range

	nextOffset time.Duration
	repeats    []Item // by offset, without an index
	itemCount  uint32
	groupCount uint32
}

type payerState struct {
	spent        int32 // less the top-ups, for the busy payer
	nextSequence uint32
}

// NewRetail returns a generator at the start of the warm-up.
func NewRetail(config RetailConfig) (*Retail, error) {
	if config.PayerCount == 0 {
		config.PayerCount = config.WalletCount
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &Retail{
		config: config, random: rand.New(rand.NewPCG(config.Seed, uint64(config.FirstPayer))),
		stride: findStride(config.WalletCount), payers: map[uint32]payerState{}, nextOffset: -config.WarmUp,
	}
	count := config.EstimatePaymentCount()
	if config.DoubleSpendPercent > 0 {
		// A double spender is used again only if half of the payer range is too small.
		r.doubleSpendCount = min(config.PayerCount/2, int(count*config.DoubleSpendPercent/100*1.1)+32)
	}
	r.ordinaryCount = config.PayerCount - 1 - r.doubleSpendCount
	r.occasionalDivisor = 8 + int64(4*count/float64(r.ordinaryCount))
	r.advanceOffset()
	return r, nil
}

// findStride returns a multiplier near the golden section of walletCount that is coprime with it.
func findStride(walletCount int) uint64 {
	stride := int64(float64(walletCount) / math.Phi)
	for new(big.Int).GCD(nil, nil, big.NewInt(stride), big.NewInt(int64(walletCount))).Int64() != 1 {
		stride++
	}
	return uint64(stride)
}

// GetNextOffset implements Source.
func (r *Retail) GetNextOffset() (time.Duration, bool) {
	if r.isRepeatNext() {
		return r.repeats[0].Offset, true
	}
	return r.nextOffset, r.nextOffset < r.config.Duration
}

// ReportResult implements Source. Generated payments do not depend on results.
func (r *Retail) ReportResult(Item, Result) {}

// NeedsResults implements Source.
func (r *Retail) NeedsResults() bool { return false }

// TakeDue implements Source. Rivals have the same offset.
func (r *Retail) TakeDue(now time.Duration, items []Item) []Item {
	for offset, hasNext := r.GetNextOffset(); hasNext && offset <= now; offset, hasNext = r.GetNextOffset() {
		if r.isRepeatNext() {
			items = append(items, r.takeRepeat())
			continue
		}
		item := Item{Offset: r.nextOffset, Terminal: uint32(r.random.IntN(r.config.TerminalCount)), Payee: r.drawPayee()}
		switch {
		case r.needsTopUp():
			items = r.appendTopUp(items, item)
		case r.random.Float64()*r.config.getRate(max(0, r.nextOffset)) < r.config.BusyPayerRate:
			items = r.appendSpend(items, item, 0, 1)
		case r.random.Float64()*100 < r.config.DoubleSpendPercent:
			items = r.appendDoubleSpend(items, item)
		default:
			if r.config.NewAccountPercent > 0 && r.random.Float64()*100 < r.config.NewAccountPercent {
				item.Payee = FirstNewWallet + r.itemCount
			}
			position, amount := r.drawPayer()
			items = r.appendSpend(items, item, position, amount)
		}
		r.advanceOffset()
	}
	return items
}

func (r *Retail) advanceOffset() {
	gapSeconds := min(r.random.ExpFloat64()/r.config.getRate(r.nextOffset), (r.config.WarmUp + r.config.Duration).Seconds())
	r.nextOffset += time.Duration(gapSeconds * float64(time.Second))
}

func (r *Retail) getWallet(position int) uint32 {
	return uint32(r.config.FirstWallet) + uint32(uint64(position)*r.stride%uint64(r.config.WalletCount))
}

func (r *Retail) getBalance(position int) int64 {
	return WalletBalance - int64(r.payers[uint32(position)].spent)
}

// drawZipf returns a rank below count with probability proportional to 1/(rank+shift).
func (r *Retail) drawZipf(count int, shift float64) int {
	return min(count-1, int(shift*math.Pow(1+float64(count)/shift, r.random.Float64())-shift))
}

// drawPayee returns a shop. Shops are at the end of the permutation, and the last is the busiest.
func (r *Retail) drawPayee() uint32 {
	rank := 0
	if r.random.Float64()*100 >= r.config.BusyPayeePercent {
		rank = r.drawZipf(min(r.config.WalletCount, max(100, r.config.WalletCount/walletsPerShop)), 1)
		if r.config.BusyPayeePercent > 0 {
			rank = max(rank, 1)
		}
	}
	return r.getWallet(r.config.WalletCount - 1 - rank)
}

// drawAmount returns a log-uniform amount of at most balance/divisor, and at least 1.
func (r *Retail) drawAmount(balance, divisor int64) uint64 {
	amount := int64(minAmount * math.Pow(maxAmount/minAmount, r.random.Float64()))
	return uint64(max(1, min(amount, balance/divisor)))
}

// drawPayer returns an ordinary payer with a positive balance. One exists: amounts shrink with the
// balance, and validate bounds the payment count.
func (r *Retail) drawPayer() (position int, amount uint64) {
	rank, divisor := r.random.IntN(r.ordinaryCount), r.occasionalDivisor
	if r.random.Float64() < frequentPayerShare {
		rank, divisor = r.drawZipf(r.ordinaryCount, frequentPayerShift), max(divisor, frequentAmountDivisor)
	}
	for attempt := 0; attempt < r.ordinaryCount && r.getBalance(1+rank) <= 0; attempt++ {
		rank = (rank + 1) % r.ordinaryCount
	}
	return 1 + rank, r.drawAmount(r.getBalance(1+rank), divisor)
}

func (r *Retail) appendSpend(items []Item, item Item, position int, amount uint64) []Item {
	state := r.payers[uint32(position)]
	item.Index, item.Payer, item.Sequence, item.Amount = r.itemCount, r.getWallet(r.config.FirstPayer+position), uint64(state.nextSequence), amount
	r.itemCount++
	r.payers[uint32(position)] = payerState{spent: state.spent + int32(amount), nextSequence: state.nextSequence + 1}
	if r.isRangedPayer(position) {
		item.IsRanged, item.Sequence, item.Request = true, 0, Request{Index: item.Index, Offset: item.Offset}
		r.scheduleRepeats(&item, position)
	}
	return append(items, item)
}

func (r *Retail) needsTopUp() bool {
	return float64(r.getBalance(0)) < r.config.BusyPayerRate*topUpLead.Seconds()
}

func (r *Retail) appendTopUp(items []Item, item Item) []Item {
	position, _ := r.drawPayer()
	amount := max(1, min(topUpAmount, r.getBalance(position)/2))
	busyPayer := r.payers[0]
	busyPayer.spent -= int32(amount)
	r.payers[0] = busyPayer
	item.Payee = r.getWallet(r.config.FirstPayer)
	return r.appendSpend(items, item, position, uint64(amount))
}

func (r *Retail) appendDoubleSpend(items []Item, item Item) []Item {
	position := 1 + r.ordinaryCount + int(r.groupCount)%r.doubleSpendCount
	r.groupCount++
	item.Class, item.Group = ClassRival, r.groupCount
	items = r.appendSpend(items, item, position, r.drawAmount(r.getBalance(position), 2*r.occasionalDivisor))

	rival := items[len(items)-1]
	rival.Index = r.itemCount
	r.itemCount++
	distance := 1 + r.random.IntN(max(1, r.config.SiteCount-1))
	rival.Terminal = uint32(getRivalTerminal(int(item.Terminal), distance, r.config.TerminalCount, r.config.SiteCount))
	if rival.Payee = r.drawPayee(); rival.Payee == item.Payee {
		first := uint32(r.config.FirstWallet)
		rival.Payee = first + (item.Payee-first+1)%uint32(r.config.WalletCount)
	}
	return append(items, rival)
}
