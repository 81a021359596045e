package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/protocol"
)

const (
	defaultWalletCount = 100_000
	// warmUpWalletCount wallets follow those of a trace, so that the warm-up changes no balance of the trace.
	warmUpWalletCount = 1024
	// A terminal's list of gateways is long enough that all of them are rarely faulty (0.2^8).
	minGatewayCount, maxGatewayCount = 8, 16
)

// Random streams of one seed.
const (
	streamFaulty = 1<<32 + iota
	streamGateways
)

// Plan is everything that follows from Options before a run. For a trace, Rate and Seconds are those of the trace.
type Plan struct {
	Options
	Links *geography.Geography
	// Source can be consumed once.
	Source workload.Source
	// GenesisWalletCount is WalletCount, plus the wallets of the warm-up before a trace.
	GenesisWalletCount int
	TerminalCount      int
	Duration           time.Duration
	// FaultyValidators is ascending, and empty in mode none.
	FaultyValidators []protocol.ValidatorIndex
	// CrashOffset is when the faulty validators crash in mode crash.
	CrashOffset time.Duration
}

// NewPlan validates the options and reads the files that they name. Every error is a usage error.
func NewPlan(options Options) (*Plan, error) {
	if options.WarmUp == automaticWarmUp {
		if options.WarmUp = MaxWarmUp; options.Faulty == FaultyNone || options.Faulty == FaultyCrash {
			options.WarmUp = MaxWarmUp / 2
		}
	}
	if err := options.validate(); err != nil {
		return nil, err
	}
	links, err := geography.Load(options.Geography)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Options: options, Links: links}
	if options.TracePath == "" {
		err = plan.generateWorkload()
	} else {
		err = plan.loadTrace()
	}
	if err != nil {
		return nil, err
	}
	if options.Faulty != FaultyNone {
		plan.FaultyValidators = ChooseFaultyValidators(options.Seed, options.ValidatorCount)
	}
	plan.CrashOffset = plan.Duration / 2
	return plan, nil
}

func (p *Plan) generateWorkload() (err error) {
	p.WalletCount = cmp.Or(p.WalletCount, defaultWalletCount)
	p.GenesisWalletCount = p.WalletCount
	p.Duration = time.Duration(p.Seconds * float64(time.Second))
	p.PeakRate = cmp.Or(p.PeakRate, int(math.Ceil(p.GetMaxRate()*(1+p.DoubleSpendPercent/100))))
	p.TerminalCount = workload.CountTerminals(p.GetMaxRate())
	if p.Tills.IsCheckout {
		p.RangedPercent = 100
	}
	p.Source, err = workload.NewRetail(workload.RetailConfig{
		Seed: p.Seed, WalletCount: p.WalletCount, Rate: p.Rate, EndRate: p.EndRate, Surge: p.Surge, WarmUp: p.WarmUp, Duration: p.Duration,
		DoubleSpendPercent: p.DoubleSpendPercent, BusyPayerRate: p.BusyPayerRate, BusyPayeePercent: p.BusyPayeePercent, NewAccountPercent: p.NewAccountPercent,
		RangedPercent: p.RangedPercent, RepeatPercent: p.RepeatPercent, TerminalCount: p.TerminalCount, SiteCount: len(p.Links.Sites),
	})
	return err
}

func (p *Plan) loadTrace() error {
	const maxTraceFileBytes = 4 << 30
	file, err := inputfile.Open(p.TracePath, maxTraceFileBytes)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	trace, err := workload.ReadTrace(file)
	if err != nil {
		return fmt.Errorf("%s: %w", p.TracePath, err)
	}
	p.WalletCount = cmp.Or(p.WalletCount, min(trace.CountWallets(), MaxWalletCount))
	if p.WalletCount < trace.CountWallets() {
		return fmt.Errorf("%s names wallet %d, but --wallets is %d", p.TracePath, trace.CountWallets()-1, p.WalletCount)
	}
	p.GenesisWalletCount = p.WalletCount + warmUpWalletCount
	p.Duration = trace.GetDuration()
	p.Seconds = p.Duration.Seconds()
	p.Rate, p.EndRate, p.Surge = float64(len(trace))/p.Seconds, 0, workload.Surge{}
	p.DoubleSpendPercent, p.BusyPayerRate, p.BusyPayeePercent, p.RangedPercent, p.RepeatPercent = 0, 0, 0, 0, 0
	p.TerminalCount = workload.CountTerminals(p.Rate)
	// Each terminal makes a few payments in the warm-up, even before a sparse trace.
	warmUpRate := max(p.Rate, float64(p.TerminalCount))
	p.PeakRate = cmp.Or(p.PeakRate, max(trace.ComputePeakRate(), int(warmUpRate)))
	warmUp, err := workload.NewRetail(workload.RetailConfig{
		Seed: p.Seed, FirstWallet: p.WalletCount, WalletCount: warmUpWalletCount, Rate: warmUpRate, WarmUp: p.WarmUp,
		TerminalCount: p.TerminalCount, SiteCount: len(p.Links.Sites),
	})
	if err != nil {
		return err
	}
	p.Source = workload.NewReplay(trace, warmUp, p.Seed, p.TerminalCount, len(p.Links.Sites))
	return nil
}

// IsFaulty reports whether a validator is one of FaultyValidators.
func (p *Plan) IsFaulty(validator protocol.ValidatorIndex) bool {
	_, isFound := slices.BinarySearch(p.FaultyValidators, validator)
	return isFound
}

// ShuffleValidators returns the seeded order of the validators whose first fifth is faulty.
func ShuffleValidators(seed uint64, validatorCount int) []protocol.ValidatorIndex {
	order := make([]protocol.ValidatorIndex, validatorCount)
	for position, validator := range rand.New(rand.NewPCG(seed, streamFaulty)).Perm(validatorCount) {
		order[position] = protocol.ValidatorIndex(validator)
	}
	return order
}

// ChooseFaultyValidators returns a uniformly random fifth of the validators, in ascending order.
func ChooseFaultyValidators(seed uint64, validatorCount int) []protocol.ValidatorIndex {
	return slices.Sorted(slices.Values(ShuffleValidators(seed, validatorCount)[:validatorCount/5]))
}

// ChooseGateways returns the gateways of a terminal, without regard to which are faulty: random
// validators at its site, followed by random others if that site has too few.
func ChooseGateways(seed uint64, terminal, validatorCount, siteCount int) []protocol.ValidatorIndex {
	random := rand.New(rand.NewPCG(seed, streamGateways<<24+uint64(terminal)))
	var gateways []protocol.ValidatorIndex
	addGateways := func(count, first, stride, candidateCount int) {
		for len(gateways) < min(count, candidateCount) {
			if gateway := protocol.ValidatorIndex(first + stride*random.IntN(candidateCount)); !slices.Contains(gateways, gateway) {
				gateways = append(gateways, gateway)
			}
		}
	}
	site := terminal % siteCount
	addGateways(maxGatewayCount, site, siteCount, (validatorCount-site+siteCount-1)/siteCount)
	addGateways(minGatewayCount, 0, 1, validatorCount)
	return gateways
}
