// Package scenario holds what `voltra-lab bench` and `voltra-lab simulate` share: their flags, the
// plan that follows from the flags, and the summary.
package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/workload"
)

// FaultyMode is what the faulty validators do.
type FaultyMode string

// Faulty modes.
const (
	FaultyNone       FaultyMode = "none"
	FaultySilent     FaultyMode = "silent"
	FaultyCrash      FaultyMode = "crash"
	FaultyLosingSide FaultyMode = "losing-side"
	FaultyEcho       FaultyMode = "echo"
	FaultyEquivocate FaultyMode = "equivocate"
	FaultyCensor     FaultyMode = "censor"
	FaultyFlood      FaultyMode = "flood"
	FaultyMixedBasic FaultyMode = "mixed-basic"
	FaultyFalseVoids FaultyMode = "false-voids"

	FaultyPrivateForks     FaultyMode = "private-forks"
	FaultyInvalidBatch     FaultyMode = "invalid-batch"
	FaultyLargeEnvelopes   FaultyMode = "large-envelopes"
	FaultyRepeatedRequests FaultyMode = "repeated-requests"
	FaultyPaddedStatuses   FaultyMode = "padded-statuses"
	FaultyGapForwards      FaultyMode = "gap-forwards"
	FaultyMixed            FaultyMode = "mixed"
)

// FaultyModes lists every mode.
var FaultyModes = []FaultyMode{
	FaultyNone, FaultySilent, FaultyCrash, FaultyLosingSide, FaultyEcho, FaultyEquivocate, FaultyCensor, FaultyFlood, FaultyMixedBasic,
	FaultyPrivateForks, FaultyInvalidBatch, FaultyLargeEnvelopes, FaultyRepeatedRequests, FaultyPaddedStatuses, FaultyGapForwards, FaultyMixed, FaultyFalseVoids,
}

// Validate checks that the mode is one of FaultyModes.
func (m FaultyMode) Validate() error {
	if !slices.Contains(FaultyModes, m) {
		return fmt.Errorf("faulty mode %q: expected one of %s", m, formatFaultyModes())
	}
	return nil
}

func formatFaultyModes() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(FaultyModes), "[]"), " ", ", ")
}

// Split is how faulty batchers divide rivals between the honest validators.
type Split string

// Splits.
const (
	SplitEven  Split = "even"
	SplitWorst Split = "worst"
)

// Validate checks that the split is SplitEven or SplitWorst.
func (s Split) Validate() error {
	if s != SplitEven && s != SplitWorst {
		return fmt.Errorf("split %q: expected even or worst", s)
	}
	return nil
}

// Limits of a run.
const (
	MaxValidatorCount = 10_000
	MaxWalletCount    = 1 << 30
	MaxWarmUp         = 10 * time.Second
	maxSeconds        = 24 * 60 * 60
)

// automaticWarmUp makes NewPlan choose the warm-up: replacing faulty batchers takes a few epochs.
const automaticWarmUp time.Duration = -1

// Options are the flags that bench and simulate share.
type Options struct {
	ValidatorCount     int
	WalletCount        int // 0 selects the wallets of the trace, or 100,000
	Rate               float64
	EndRate            float64
	Surge              workload.Surge
	Seconds            float64
	WarmUp             time.Duration
	Seed               uint64
	DoubleSpendPercent float64
	BusyPayerRate      float64
	BusyPayeePercent   float64
	RangedPercent      float64
	// RepeatPercent has a flag only in the simulator, whose terminals can cancel.
	RepeatPercent float64
	// NewAccountPercent has a flag only in bench.
	NewAccountPercent float64
	Tills             workload.Tills
	Split             Split
	TracePath         string
	Geography         string
	Faulty            FaultyMode
	// Timeout is how long a terminal waits for an outcome.
	Timeout time.Duration

	// Zero selects the default of the product for each of these.
	Tick          time.Duration
	BatchInterval time.Duration
	LaneCount     int
	// PeakRate sizes the caps of the genesis. A Plan replaces 0 with the highest rate of the load.
	PeakRate         int
	MaxDatagramBytes int
}

// GetDefaultOptions returns the default of every flag.
func GetDefaultOptions() Options {
	return Options{
		ValidatorCount: 20, Rate: 1000, Seconds: 10, WarmUp: automaticWarmUp, Seed: 1, Split: SplitEven,
		Geography: geography.DefaultName, Faulty: FaultyNone, Timeout: 15 * time.Second, MaxDatagramBytes: 1472,
	}
}

// AddFlags registers the flags, with the current values as their defaults.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.ValidatorCount, "validators", o.ValidatorCount, "number of validators")
	flags.IntVar(&o.WalletCount, "wallets", o.WalletCount, "number of test wallets (default 100000, or those of the trace)")
	flags.Float64Var(&o.Rate, "rate", o.Rate, "payments per second")
	flags.Float64Var(&o.EndRate, "ramp-to", o.EndRate, "change the rate linearly from --rate to this value over the run")
	flags.Float64Var(&o.Surge.SurgeRate, "surge-rate", o.Surge.SurgeRate, "payments per second in the first --surge-seconds after the warm-up")
	flags.IntVar(&o.Surge.SurgeSeconds, "surge-seconds", o.Surge.SurgeSeconds, "length of the surge")
	flags.Float64Var(&o.Seconds, "seconds", o.Seconds, "length of the measured period")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "length of the untimed warm-up, at most 10s (default 5s, or 10s with faulty validators)")
	if o.WarmUp == automaticWarmUp {
		flags.Lookup("warm-up").DefValue = "0s" // pflag prints no default for a zero value
	}
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the workload, the faulty set and the links")
	flags.Float64Var(&o.DoubleSpendPercent, "double-spend-percent", o.DoubleSpendPercent, "share of the payments that get a rival at another shop")
	flags.Float64Var(&o.BusyPayerRate, "busy-payer-rate", o.BusyPayerRate, "payments per second, out of --rate, that come from one payer")
	flags.Float64Var(&o.BusyPayeePercent, "busy-payee-percent", o.BusyPayeePercent, "share of the payments that go to one payee")
	flags.Float64Var(&o.RangedPercent, "ranged-percent", o.RangedPercent, "share of the payers that sign payment version 2 (with --checkout: all)")
	flags.BoolVar(&o.Tills.IsCheckout, "checkout", o.Tills.IsCheckout, "each payment makes the requests of a newly opened wallet, and a till waits for it")
	flags.Float64Var(&o.Tills.Percent, "till-percent", o.Tills.Percent, "share of the payments for which a till also waits, at other gateways")
	flags.DurationVar(&o.Tills.Start, "till-start", o.Tills.Start, "time from a payment to the start of its till's wait")
	flags.StringVar((*string)(&o.Split), "split", string(o.Split), "how faulty batchers divide rivals: even or worst")
	flags.StringVar(&o.TracePath, "trace", o.TracePath, "replay a CSV `FILE` with the header time_ms,payer,payee,amount,group")
	flags.StringVar(&o.Geography, "geography", o.Geography, "continental, worldwide, none, or a geography `FILE`")
	flags.StringVar((*string)(&o.Faulty), "faulty", string(o.Faulty), "what a fifth of the validators do: "+formatFaultyModes())
	flags.DurationVar(&o.Timeout, "timeout", o.Timeout, "how long a terminal waits for an outcome")
	flags.DurationVar(&o.Tick, "tick", o.Tick, "interval between statuses (default: that of a validator)")
	flags.DurationVar(&o.BatchInterval, "batch-interval", o.BatchInterval, "interval between the batches of a lane (default: that of a validator)")
	flags.IntVar(&o.PeakRate, "peak-rate", o.PeakRate, "payments per second for which the genesis is sized (default: the highest rate of the load)")
	flags.IntVar(&o.LaneCount, "lanes", o.LaneCount, "lanes per epoch (default: 8, or the validator count if lower)")
	flags.IntVar(&o.MaxDatagramBytes, "datagram-bytes", o.MaxDatagramBytes, "largest UDP payload")
}

// GetMaxRate returns the highest rate of the load.
func (o *Options) GetMaxRate() float64 { return max(o.Rate, o.EndRate, o.Surge.SurgeRate) }

func (o *Options) validate() error {
	switch {
	case o.ValidatorCount < 1 || o.ValidatorCount > MaxValidatorCount:
		return fmt.Errorf("--validators is %d; expected 1 to %d", o.ValidatorCount, MaxValidatorCount)
	case o.WalletCount < 0 || o.WalletCount > MaxWalletCount:
		return fmt.Errorf("--wallets is %d; expected 4 to %d", o.WalletCount, MaxWalletCount)
	case !(o.Rate > 0 && o.EndRate >= 0) || math.IsInf(o.Rate+o.EndRate, 0):
		return fmt.Errorf("--rate is %g and --ramp-to is %g; expected positive rates", o.Rate, o.EndRate)
	case !(o.Seconds > 0 && o.Seconds <= maxSeconds):
		return fmt.Errorf("--seconds is %g; expected more than 0 and at most %d", o.Seconds, maxSeconds)
	case o.Surge != workload.Surge{} && !(o.Surge.SurgeRate > o.Rate && o.Surge.SurgeSeconds > 0 && float64(o.Surge.SurgeSeconds) < o.Seconds) || math.IsInf(o.Surge.SurgeRate, 0):
		return fmt.Errorf("--surge-rate is %g and --surge-seconds is %d; expected a rate above --rate, and a positive length below --seconds", o.Surge.SurgeRate, o.Surge.SurgeSeconds)
	case o.WarmUp < 0 || o.WarmUp > MaxWarmUp:
		return fmt.Errorf("--warm-up is %v; expected 0 to %v", o.WarmUp, MaxWarmUp)
	case o.Timeout <= 0 || o.Tick < 0 || o.BatchInterval < 0:
		return fmt.Errorf("--timeout is %v, --tick is %v and --batch-interval is %v; expected positive durations", o.Timeout, o.Tick, o.BatchInterval)
	case o.PeakRate < 0:
		return fmt.Errorf("--peak-rate is %d; expected at least 1", o.PeakRate)
	case o.LaneCount < 0 || o.LaneCount > o.ValidatorCount:
		return fmt.Errorf("--lanes is %d; expected 1 to %d", o.LaneCount, o.ValidatorCount)
	}
	return cmp.Or(o.Faulty.Validate(), o.Split.Validate(), o.Tills.Validate())
}
