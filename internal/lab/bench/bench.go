// Package bench runs a scenario on validator processes on this machine.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/load"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/prefill"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// startTimeout covers building the key cache of 40 million wallets on a few cores.
	startTimeout    = 15 * time.Minute
	recoveryTimeout = 60 * time.Second
	maxBatchSize    = 10_000
)

// Options are the flags of a benchmark.
type Options struct {
	scenario.Options
	Events faults.Events
	// Directory is kept after the run. If it is empty, a temporary one is used and removed.
	Directory            string
	ProfilePath          string
	GeneratorProfilePath string
	AuditLimit           int
	UsesSDK              bool
	BatchSize            int
	// ValidatorCoreCount, unless it is 0, confines the validators to that many cores, and the generator to the others.
	ValidatorCoreCount int
	// EtcdEndpoints, unless it is empty, gives each validator a fencing register in that cluster.
	EtcdEndpoints []string
	// CreatedWalletCount of the wallets are not in the genesis; see package prefill.
	CreatedWalletCount      int
	DiskCapMiB              int64
	ResidentHeapMiB         int
	HasArchive, HasTimeline bool
}

// GetDefaultOptions returns the default of every flag.
func GetDefaultOptions() Options {
	return Options{Options: scenario.GetDefaultOptions(), Events: faults.GetDefaultEvents(), AuditLimit: load.DefaultAuditLimit}
}

// AddFlags registers the flags, with the current values as their defaults.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	o.Options.AddFlags(flags)
	o.Events.AddFlags(flags)
	flags.StringVar(&o.Directory, "dir", o.Directory, "keep the validators' logs and data in this new or empty `DIR`")
	flags.StringVar(&o.ProfilePath, "cpu-profile", o.ProfilePath, "write a CPU profile of one honest validator to `FILE`, and its heap profile to FILE.heap")
	flags.StringVar(&o.GeneratorProfilePath, "generator-profile", o.GeneratorProfilePath, "write the same profiles of the load generator to `FILE`")
	flags.BoolVar(&o.UsesSDK, "sdk", o.UsesSDK, "send every payment through the Go SDK, as runs with tills or a trace do; it falls behind in an overload")
	flags.IntVar(&o.BatchSize, "batch", o.BatchSize, "submit `N` consecutive payments by each call of the Go SDK's SubmitBatch")
	flags.IntVar(&o.ValidatorCoreCount, "validator-cores", o.ValidatorCoreCount, "confine the validators to this many cores, and the generator to the others (default: all share all)")
	flags.StringSliceVar(&o.EtcdEndpoints, "etcd", o.EtcdEndpoints, "give each validator a fencing register in the etcd cluster at these `URLs`")
	flags.IntVar(&o.CreatedWalletCount, "created-wallets", o.CreatedWalletCount, "number of wallets, out of --wallets, that payments create before the run")
	flags.Float64Var(&o.NewAccountPercent, "new-account-percent", o.NewAccountPercent, "share of the payments that create an account")
	flags.Int64Var(&o.DiskCapMiB, "disk-cap-mib", o.DiskCapMiB, "limit of each data directory (default: that of a validator)")
	flags.IntVar(&o.ResidentHeapMiB, "resident-heap-mib", o.ResidentHeapMiB, "runtime.resident_heap_mib of each validator")
	flags.BoolVar(&o.HasArchive, "archive", o.HasArchive, "make one honest validator an archive")
	flags.BoolVar(&o.HasTimeline, "timeline", o.HasTimeline, "report the p99, each validator's memory and disk, and the machine's load, for every 10 s window")
	flags.IntVar(&o.AuditLimit, "audit-limit", o.AuditLimit, "ordinary final payments to look up after the run; more are sampled")
}

func (o *Options) editConfig(configuration *config.Config, plan *scenario.Plan) {
	labnode.EditConfig(configuration, plan.MaxDatagramBytes)
	configuration.Fencing.Endpoints, configuration.Storage.DiskCapMiB, configuration.Runtime.ResidentHeapMiB = o.EtcdEndpoints, o.DiskCapMiB, o.ResidentHeapMiB
}

// Benchmark is one validated run.
type Benchmark struct {
	options Options
	plan    *scenario.Plan
	logger  *slog.Logger
	// wallets holds the addresses of the test wallets.
	wallets *ledger.GenesisAccounts
}

// New validates the options. Every error is a usage error.
func New(options Options, logger *slog.Logger) (*Benchmark, error) {
	plan, err := scenario.NewPlan(options.Options)
	if err != nil {
		return nil, err
	}
	configuration := config.GetDefault()
	options.editConfig(configuration, plan)
	if options.CreatedWalletCount < 0 || options.CreatedWalletCount > plan.WalletCount {
		return nil, fmt.Errorf("--created-wallets is %d; expected 0 to the %d of --wallets", options.CreatedWalletCount, plan.WalletCount)
	}
	if options.BatchSize < 0 || options.BatchSize > maxBatchSize || options.BatchSize > 1 && (options.TracePath != "" || plan.Tills.GetPercent() > 0) {
		return nil, fmt.Errorf("--batch is %d; expected 0 to %d, and at most 1 with a trace or tills", options.BatchSize, maxBatchSize)
	}
	if options.TracePath != "" && options.NewAccountPercent != 0 {
		return nil, errors.New("--new-account-percent does not apply to --trace")
	}
	if err := errors.Join(options.Events.Validate(plan.ValidatorCount, plan.Duration), configuration.Validate()); err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("--dir %s is not empty; a run needs unspent wallets, so give a new directory", options.Directory)
	}
	return &Benchmark{options: options, plan: plan, logger: logger}, nil
}

// Run starts the validators as `executable node`, runs the scenario, and stops them.
func (b *Benchmark) Run(ctx context.Context, executable string) (summary *Summary, err error) {
	directory := b.options.Directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "voltra-bench-"); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	conditionsPath := filepath.Join(directory, "conditions.json")
	conditions := labnode.Conditions{
		Seed: b.plan.Seed, Geography: b.plan.Links, Faulty: scenario.FaultyNone, Split: b.plan.Split, Tick: b.plan.Tick, BatchInterval: b.plan.BatchInterval,
	}
	if err := errors.Join(os.MkdirAll(directory, 0o755), conditions.Save(conditionsPath)); err != nil {
		return nil, err
	}
	var network *devnet.Devnet
	restoreAffinity, err := monitor.StartConfined(b.options.ValidatorCoreCount, func() (err error) {
		network, err = b.startValidators(ctx, executable, filepath.Join(directory, "network"), conditionsPath)
		return err
	})
	defer restoreAffinity()
	if err != nil {
		return nil, err
	}
	defer func() {
		if stopErr := network.Stop(); stopErr != nil {
			b.logger.Warn("validators did not stop cleanly", "error", stopErr)
		}
	}()
	conditions.Faulty, conditions.FaultyValidators = b.plan.Faulty, b.plan.FaultyValidators
	return b.measureLoad(ctx, network, conditions, conditionsPath)
}

func (b *Benchmark) startValidators(ctx context.Context, executable, directory, conditionsPath string) (*devnet.Devnet, error) {
	b.logger.Info("starting validators", "count", b.plan.ValidatorCount, "wallet_count", b.plan.WalletCount, "directory", directory)
	profiled := 0
	for b.plan.IsFaulty(protocol.ValidatorIndex(profiled)) {
		profiled++
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	walletCount := b.plan.GenesisWalletCount
	testWallets := genesis.Accounts{Count: walletCount, TotalSupply: uint64(walletCount) * genesis.TestWalletBalance}
	var err error
	if b.wallets, err = accountfile.Open(&genesis.Genesis{Accounts: testWallets}, "", "", nil); err != nil {
		return nil, err
	}
	options := devnet.Options{
		Directory: directory, ValidatorCount: b.plan.ValidatorCount, WalletCount: b.plan.GenesisWalletCount, Logger: b.logger,
		Genesis: genesis.Options{PeakRate: b.plan.PeakRate, LaneCount: b.plan.LaneCount},
		EditConfig: func(index int, configuration *config.Config) {
			b.options.editConfig(configuration, b.plan)
			if b.isArchive(index) {
				configuration.Storage.ArchiveDirectory = archiveName
			}
		},
		GetCommand: func(index int, configPath string) []string {
			options := labnode.Options{ConfigPath: configPath, ConditionsPath: conditionsPath}
			if index == profiled {
				options.ProfilePath = b.options.ProfilePath
			}
			return options.BuildCommand(executable)
		},
	}
	if b.options.CreatedWalletCount > 0 {
		plan := prefill.Plan{Wallets: b.wallets, CreatedCount: b.options.CreatedWalletCount}
		options.EditGenesis, options.PrepareDirectories = plan.EditGenesis, plan.WriteDirectories
		options.WalletCount = 0
	}
	return devnet.Start(ctx, options)
}

func (b *Benchmark) measureLoad(ctx context.Context, network *devnet.Devnet, conditions labnode.Conditions, conditionsPath string) (*Summary, error) {
	manifest := network.GetManifest()
	clientNetwork, err := client.LoadNetwork(manifest.GenesisPath)
	if err != nil {
		return nil, err
	}
	var validators []faults.Validator
	for _, validator := range manifest.Validators {
		validators = append(validators, faults.Validator{Target: monitor.Target{Index: validator.Index, APIURL: validator.APIURL}, DataDirectory: validator.DataDirectory})
	}
	host := faults.NewHost(network, validators, conditionsPath)
	defer host.Close()
	loadConfig := load.Config{
		Network: clientNetwork, Genesis: network.Genesis, UsesSDK: b.options.UsesSDK, BatchSize: b.options.BatchSize, Links: b.plan.Links, Source: b.plan.Source, Timeout: b.plan.Timeout, Tills: b.plan.Tills,
		GetAddress: b.wallets.GetKey, GatewayURLs: make([][]string, b.plan.TerminalCount),
	}
	for terminal := range loadConfig.GatewayURLs {
		for _, gateway := range scenario.ChooseGateways(b.plan.Seed, terminal, b.plan.ValidatorCount, len(b.plan.Links.Sites)) {
			loadConfig.GatewayURLs[terminal] = append(loadConfig.GatewayURLs[terminal], validators[gateway].APIURL)
		}
	}
	if adversary.SplitsRivals(b.plan.Faulty) && len(b.plan.FaultyValidators) > 0 {
		loadConfig.AccompliceURL = validators[b.plan.FaultyValidators[0]].APIURL
	}
	if b.options.HasArchive && b.options.CreatedWalletCount > 0 {
		if err := waitForArchiveImport(ctx, validators[b.getArchiveIndex()].APIURL); err != nil {
			return nil, err
		}
	}
	load.PrepareHeap(b.plan.GetMaxRate(), b.plan.Tills)
	loadConfig.Checkpoint = monitor.FetchHighestNumber(ctx, host.ListHonestTargets(&faults.Plan{Conditions: conditions}), load.SigningLead)
	loadConfig.Start = time.Now().Add(load.SigningLead/2 + b.plan.WarmUp)
	faultPlan := &faults.Plan{
		Events: b.options.Events, Conditions: conditions, ValidatorCount: b.plan.ValidatorCount,
		Start: loadConfig.Start, WarmUp: b.plan.WarmUp, Duration: b.plan.Duration,
	}
	b.logger.Info("sending load", "warm_up", b.plan.WarmUp, "duration", b.plan.Duration, "terminal_count", b.plan.TerminalCount)
	timeline := make(chan []Sample, 1)
	if b.options.HasTimeline {
		go func() { timeline <- recordTimeline(ctx, network, faultPlan.Start, faultPlan.Duration) }()
	} else {
		close(timeline)
	}
	result, usage, err := b.runLoad(ctx, loadConfig, host, faultPlan)
	if err != nil {
		return nil, err
	}

	b.logger.Info("auditing", "payment_count", len(result.Payments))
	honest := host.ListHonestTargets(faultPlan)
	problems := waitForRecovery(ctx, network, honest)
	auditConfig := load.AuditConfig{Network: clientNetwork, Honest: honest, Limit: b.options.AuditLimit, ShouldReadAccounts: true}
	if position := slices.IndexFunc(honest, func(target monitor.Target) bool { return b.isArchive(target.Index) }); position >= 0 {
		auditConfig.ArchiveURL = honest[position].APIURL
	}
	accounts, err := result.Audit(ctx, auditConfig)
	if err != nil {
		problems = append(problems, err.Error())
	}
	observation := host.TakeObservation(ctx, faultPlan)
	observation.Usage, observation.Problems = usage, problems
	record := &history.History{
		Start: loadConfig.Start, Duration: b.plan.Duration, IsCheckout: b.plan.Tills.IsCheckout, TotalSupply: network.Genesis.Accounts.TotalSupply,
		Payments: result.Payments, Checkpoints: observation.Checkpoints, Accounts: accounts,
	}
	summary := NewSummary(b.plan.Summarize(scenario.RunnerProcesses, record), faultPlan, observation, result.Report)
	summary.CreatedWalletCount, summary.NewAccountPercent, summary.Timeline = b.options.CreatedWalletCount, b.plan.NewAccountPercent, <-timeline
	return summary, ctx.Err()
}

// runLoad runs the load and the faults together. Events that outlast the load end with it.
func (b *Benchmark) runLoad(ctx context.Context, loadConfig load.Config, host *faults.Host, faultPlan *faults.Plan) (*load.Result, monitor.Usage, error) {
	profile := &labnode.Profile{Path: b.options.GeneratorProfilePath}
	if err := profile.SetActive(true); err != nil {
		return nil, monitor.Usage{}, err
	}
	faultContext, stopFaults := context.WithCancel(ctx)
	var result *load.Result
	var loadErr error
	go func() {
		defer stopFaults()
		if result, loadErr = load.Run(ctx, loadConfig); loadErr == nil {
			_ = monitor.SleepUntil(ctx, faultPlan.Start.Add(faultPlan.Duration+time.Second/2)) // the last scrape
		}
	}()
	usage, err := host.RunPlan(faultContext, faultPlan)
	<-faultContext.Done()
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, usage, errors.Join(err, profile.SetActive(false))
	}
	return result, usage, errors.Join(loadErr, profile.SetActive(false), host.ApplyState(faultPlan.GetFinalState()))
}

// waitForRecovery reports an honest validator that has exited or does not vote.
func waitForRecovery(ctx context.Context, network *devnet.Devnet, honest []monitor.Target) (problems []string) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var indexes []int
	for _, target := range honest {
		indexes = append(indexes, target.Index)
	}
	if err := network.WaitUntilVoting(ctx, indexes...); err != nil {
		return []string{err.Error()}
	}
	return nil
}
