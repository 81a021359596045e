package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/load"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/ledger"
)

// PhaseResult is one load host's view of a phase. Only Merge checks the promises.
type PhaseResult struct {
	Phase          string          `json:"phase"`
	SubmittedCount int             `json:"submitted_count"`
	FinalCount     int             `json:"final_count"`
	Latency        history.Latency `json:"latency_ms"`
	Generator      load.Report     `json:"generator"`
	RecordPath     string          `json:"record_path"`
	Problems       []string        `json:"problems,omitempty"`
}

// FormatText returns the result in one line.
func (r *PhaseResult) FormatText() string {
	return fmt.Sprintf("%s: %d of %d final, p50 %v, p99 %v; lag p99 %v, %.1f cores, %d page faults; problems %q",
		r.Phase, r.FinalCount, r.SubmittedCount, r.Latency.P50, r.Latency.P99, r.Generator.Lag.P99, r.Generator.CPUCores, r.Generator.PageFaultCount, r.Problems)
}

type loadHost struct {
	*Fleet
	logger      *slog.Logger
	network     *client.Network
	wallets     *ledger.GenesisAccounts
	auditLimit  int
	rank, count int // among the load hosts

	mutex    sync.Mutex // guards the payer file and the fields below
	results  []PhaseResult
	failures []error
}

// RunLoad sends this host's share of every phase that has not begun, and returns after the end of the last one.
func (f *Fleet) RunLoad(ctx context.Context, auditLimit int, logger *slog.Logger) ([]PhaseResult, error) {
	lock, err := f.lockDirectory()
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	network, err := client.LoadNetwork(f.getPath(genesisName))
	if err != nil {
		return nil, err
	}
	wallets, err := accountfile.Open(f.Genesis, f.getPath(genesisName), f.CacheDirectory, nil)
	if err != nil {
		return nil, err
	}
	phases, err := f.loadSchedule()
	if err != nil {
		return nil, err
	}
	if len(phases) == 0 || phases[len(phases)-1].Begin.Before(time.Now()) {
		return nil, errors.New("no phase of the schedule is still to begin; run `voltra-lab fleet schedule` with a later --start")
	}
	loadHosts := listHosts(f.Hosts, RoleLoad)
	for _, phase := range phases {
		load.PrepareHeap(max(phase.Rate, phase.EndRate)/float64(len(loadHosts)), phase.getTills())
	}
	host := &loadHost{Fleet: f, logger: logger, network: network, wallets: wallets, auditLimit: auditLimit, rank: slices.Index(loadHosts, f.HostIndex), count: len(loadHosts)}
	follower{fleet: f, logger: logger, lead: 2 * load.SigningLead, shouldStopWhenIdle: true, runPhase: host.runPhase}.followSchedule(ctx)
	return host.results, errors.Join(host.failures...)
}

func (h *loadHost) runPhase(ctx context.Context, phase ScheduledPhase, laterCount int) {
	// The validator hosts write their records at the end of the recovery, so they must not be stopped earlier.
	defer func() { _ = monitor.SleepUntil(ctx, phase.GetEnd()) }()
	if phase.Rate == 0 {
		return
	}
	result, err := h.sendPhase(ctx, phase, laterCount)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil {
		h.logger.Error("phase failed", "phase", phase.getKey(), "error", err)
		h.failures = append(h.failures, fmt.Errorf("phase %s: %w", phase.Name, err))
		return
	}
	h.logger.Info(result.FormatText())
	h.results = append(h.results, *result)
}

func (h *loadHost) sendPhase(ctx context.Context, phase ScheduledPhase, laterCount int) (*PhaseResult, error) {
	config := h.buildWorkload(phase)
	if err := h.reservePayers(&config, laterCount); err != nil {
		return nil, err
	}
	source, err := workload.NewRetail(config)
	if err != nil {
		return nil, err
	}
	sent, err := load.Run(ctx, load.Config{
		Network: h.network, Genesis: h.Genesis, GetAddress: h.wallets.GetKey, GatewayURLs: h.chooseGatewayURLs(config), AccompliceURL: h.chooseAccompliceURL(phase), Links: phase.Links,
		Source: source, Tills: phase.getTills(), Start: phase.GetStart(), Timeout: faults.ConvertSeconds(phase.TimeoutSeconds),
		Checkpoint: monitor.FetchHighestNumber(ctx, h.listAuditTargets(phase), load.SigningLead),
	})
	if err != nil {
		return nil, err
	}
	stored := &loadRecord{Workload: config, PaymentCount: len(sent.Payments), Report: sent.Report}
	if monitor.SleepUntil(ctx, phase.getRecoveryStart()) == nil {
		if _, err := sent.Audit(ctx, load.AuditConfig{Network: h.network, Honest: h.listAuditTargets(phase), Limit: h.auditLimit}); err != nil {
			stored.Problems = []string{fmt.Sprintf("host %d: %v", h.HostIndex, err)}
		}
	}
	stored.Results = history.EncodeResults(sent.Payments)
	output := h.newRecord(phase, ctx.Err() != nil)
	output.Load = stored
	path, err := output.save(h.OutputDirectory)
	statistics := (&history.History{Duration: config.Duration, IsCheckout: phase.IsCheckout, Payments: sent.Payments}).ComputeStatistics()
	return &PhaseResult{
		Phase: phase.Name, SubmittedCount: statistics.SubmittedCount, FinalCount: statistics.FinalCount, Latency: statistics.Latency,
		Generator: sent.Report, RecordPath: path, Problems: stored.Problems,
	}, err
}

// buildWorkload returns this host's share of a phase. The first load host also has the busy payer.
func (h *loadHost) buildWorkload(phase ScheduledPhase) workload.RetailConfig {
	config := workload.RetailConfig{
		Seed: h.Seed, WalletCount: h.WalletCount, Rate: (phase.Rate - phase.BusyPayerRate) / float64(h.count), EndRate: phase.EndRate / float64(h.count),
		WarmUp: faults.ConvertSeconds(phase.WarmUpSeconds), Duration: faults.ConvertSeconds(phase.Seconds),
		DoubleSpendPercent: phase.DoubleSpendPercent, BusyPayeePercent: phase.BusyPayeePercent, RangedPercent: phase.getRangedPercent(), SiteCount: len(phase.Links.Sites),
	}
	config.TerminalCount = max(2*config.SiteCount, (workload.CountTerminals(max(phase.Rate, phase.EndRate))+h.count-1)/h.count)
	if h.rank == 0 {
		config.BusyPayerRate = phase.BusyPayerRate
		config.Rate += phase.BusyPayerRate
	}
	return config
}

// reservePayers gives the workload payers that no earlier phase or other host has used, so that their
// sequence numbers start at 0 whatever became of earlier payments. It takes one payer per payment, or
// fewer if that leaves too few for the later phases and one more.
func (h *loadHost) reservePayers(config *workload.RetailConfig, laterCount int) error {
	const minPayerCount = 16
	h.mutex.Lock()
	defer h.mutex.Unlock()
	first, end := h.WalletCount*h.rank/h.count, h.WalletCount*(h.rank+1)/h.count
	if content, err := os.ReadFile(h.getPath(nextPayerName)); err == nil {
		next, err := strconv.Atoi(string(content))
		if err != nil || next < first {
			return fmt.Errorf("%s holds %q; expected a number of at least %d", h.getPath(nextPayerName), content, first)
		}
		first = next
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	config.FirstPayer = first
	config.PayerCount = min(max(minPayerCount, int(math.Ceil(config.EstimatePaymentCount()))), (end-first)/(laterCount+2))
	if config.PayerCount < minPayerCount {
		return fmt.Errorf("this host has %d unused wallets for %d phases; prepare a fleet with more --wallets", end-first, laterCount+1)
	}
	return atomicfile.Replace(h.getPath(nextPayerName), 0o644, []byte(strconv.Itoa(first+config.PayerCount)))
}

// chooseGatewayURLs spreads the terminals over the sites. If the network injects the delay, they are
// all at the site of this host, because a gateway elsewhere would be farther than the terminal link.
func (h *loadHost) chooseGatewayURLs(config workload.RetailConfig) [][]string {
	sites := listSites(h.Hosts)
	ownSite := slices.Index(sites, h.Hosts[h.HostIndex].Site)
	urls := make([][]string, config.TerminalCount)
	for local := range urls {
		terminal, siteCount := h.rank*config.TerminalCount*config.SiteCount+local, config.SiteCount
		if !h.IsLinkEmulated && ownSite >= 0 {
			terminal, siteCount = terminal*len(sites)+ownSite, len(sites)
		}
		for _, gateway := range scenario.ChooseGateways(h.Seed, terminal, h.ValidatorCount, siteCount) {
			urls[local] = append(urls[local], h.placements[gateway].getAPIURL())
		}
	}
	return urls
}

// listAuditTargets omits the validators that any phase can make faulty, because an audit can outlast its phase.
func (h *loadHost) listAuditTargets(phase ScheduledPhase) []monitor.Target {
	plan := phase.buildFaultPlan(h.Network)
	plan.Conditions.FaultyValidators = scenario.ChooseFaultyValidators(h.Seed, h.ValidatorCount)
	return plan.FilterHonest(h.listTargets())
}

// chooseAccompliceURL returns the lying validator that takes this host's double spends, or "".
func (h *loadHost) chooseAccompliceURL(phase ScheduledPhase) string {
	faulty := scenario.ChooseFaultyValidators(h.Seed, h.ValidatorCount)
	if !adversary.SplitsRivals(phase.Faulty) || len(faulty) == 0 {
		return ""
	}
	return h.placements[faulty[h.rank%len(faulty)]].getAPIURL()
}
