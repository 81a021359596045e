package simulator

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/processor"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// NoProcessor is the ProcessorModel.Costs with which the event loop takes no time, and jobs a fixed one.
const NoProcessor = "none"

// maxRoundInterval is that of a node's delay metrics.
const maxRoundInterval = 300 * time.Millisecond

// ProcessorModel describes the processors of the shared machines. journal/processor-model.md has the calibration.
type ProcessorModel struct {
	// Costs is NoProcessor or an argument of processor.LoadCosts.
	Costs string
	// CoreCount is what the validators of one machine can use.
	CoreCount float64
	// Slowdown multiplies the costs on the median machine. That factor is log-normal over the machines, with the deviation SlowdownSigma.
	Slowdown, SlowdownSigma float64
	// MeasuresCosts makes the run time the replicas' code. That changes nothing else in the Result, and triples the run's time.
	MeasuresCosts bool
}

// GetDefaultProcessorModel returns no costs, on the machines of GetDefaultMachineModel.
func GetDefaultProcessorModel() ProcessorModel {
	return ProcessorModel{Costs: NoProcessor, CoreCount: 6, Slowdown: 1.5, SlowdownSigma: 0.3}
}

// loadCosts returns nil for NoProcessor.
func (c *Config) loadCosts() (*processor.Costs, error) {
	switch model := &c.Processor; {
	case model.Costs == NoProcessor && model.MeasuresCosts:
		return nil, fmt.Errorf("--processor is %s; expected costs with --measure-costs", model.Costs)
	case model.Costs == NoProcessor:
		return nil, nil
	case c.ValidatorsPerMachine == 0:
		return nil, fmt.Errorf("--validators-per-machine is 0; expected at least 1 with --processor %s", model.Costs)
	case !(min(model.CoreCount, model.Slowdown) >= 0.01 && max(model.CoreCount, model.Slowdown) <= 1000 && model.SlowdownSigma >= 0 && model.SlowdownSigma <= 2):
		return nil, fmt.Errorf("--machine-cores is %g, --slowdown is %g and --slowdown-sigma is %g; expected 0.01 to 1000 twice, and 0 to 2", model.CoreCount, model.Slowdown, model.SlowdownSigma)
	default:
		return processor.LoadCosts(model.Costs)
	}
}

// startProcessors gives the machine the slowdown at a quantile of the ProcessorModel.
func (m *sharedMachine) startProcessors(quantile float64) {
	model := &m.shard.config.Processor
	m.processors = &processor.Host{CoreCount: model.CoreCount, Slice: stepDuration}
	m.slowdown = model.Slowdown * math.Exp(model.SlowdownSigma*math.Sqrt2*math.Erfinv(2*quantile-1))
	m.runProcessors()
}

// runProcessors runs in every step. Like the queues, the costs apply from the warm-up on.
func (m *sharedMachine) runProcessors() {
	if m.shard.isLoaded {
		m.processors.CostFactor = m.slowdown
	}
	m.processors.RunSlice()
	m.shard.scheduleCall(1, m.runProcessors)
}

// The threads of a validator. Those of the transport and the API only compete for the cores: nothing waits for them.
const (
	threadLoop = iota
	threadTransport
	threadAPI
	firstWorkerThread
	threadCount = firstWorkerThread + int(protocol.JobClassCount)
)

var threadNames = [threadCount]string{"loop", "transport", "api", "verify", "pack", "agreement", "checkpoint", "service", "proof"}

func (v *validator) createThreads() {
	for index := range v.threads {
		v.threads[index] = processor.Thread{Host: v.machine.processors, Weight: processor.NormalWeight}
	}
	v.threads[firstWorkerThread+protocol.JobCheckpoint].Weight = processor.LowWeight // as in a node's event loop
	if !v.shard.genesis.Parameters.IsSampleComplete() {
		v.threads[firstWorkerThread+protocol.JobVoting].Weight = processor.LowWeight
	}
}

// addWork charges a thread for which nothing waits, if the run has processor costs.
func (v *validator) addWork(thread int, unit processor.Unit, count int) {
	if costs := v.shard.costs; costs != nil && v.process != nil && count > 0 {
		v.threads[thread].AddWork(v.usage.ChargeWork(costs, unit, count))
	}
}

// addPacketWork charges the sending or the receiving of a packet.
func (v *validator) addPacketWork(packet *event) {
	switch {
	case packet.call != nil:
		v.addWork(threadAPI, processor.UnitRequest, 1)
	case packet.size.isStreamed:
		v.addWork(threadTransport, processor.UnitStreamByte, int(packet.size.byteCount))
	default:
		v.addWork(threadTransport, processor.UnitDatagram, int(packet.size.datagramCount))
	}
}

// recordDelay notes a stage of voltra_delay_seconds that began at start and ends now.
func (v *validator) recordDelay(stage string, start step) {
	if s := v.shard; s.costs != nil && !s.isFaulty[v.index] && s.GetOffset() >= 0 && s.GetOffset() < s.plan.Duration {
		s.delays[stage] = append(s.delays[stage], history.ConvertToMillis((s.now - start).getDuration()))
	}
}

// recordRound notes the interval between two statuses.
func (v *validator) recordRound(messages []protocol.Message) {
	if !slices.ContainsFunc(messages, func(message protocol.Message) bool {
		return len(message.Payload) > 0 && wire.Kind(message.Payload[0]) == wire.KindStatus
	}) {
		return
	}
	if (v.shard.now - v.process.statusStep).getDuration() < maxRoundInterval {
		v.recordDelay("round", v.process.statusStep)
	}
	v.process.statusStep = v.shard.now
}

// ProcessorSummary describes the processor use of the honest validators in the measured period.
type ProcessorSummary struct {
	Costs         string             `json:"costs"`
	Cores         float64            `json:"cpu_cores_per_validator"`
	MaxCores      float64            `json:"max_cpu_cores"`
	CoresByThread map[string]float64 `json:"cpu_cores_by_thread"`
	// CoresByUnit is the demand, which exceeds the use on a saturated machine.
	CoresByUnit map[string]float64 `json:"cpu_cores_by_unit"`
	Delays      monitor.Delays     `json:"process_delay_ms"`
	// Measurement covers the whole run, and is set with ProcessorModel.MeasuresCosts.
	Measurement *processor.Measurement `json:"measurement,omitempty"`
}

func (s *simulation) resetProcessorUse() {
	for _, next := range s.validators {
		next.usage = processor.Usage{}
		for index := range next.threads {
			next.threads[index].UsedTime = 0
		}
	}
}

// summarizeProcessors runs at the end of the measured period. It returns nil without processor costs.
func (s *simulation) summarizeProcessors() *ProcessorSummary {
	if s.costs == nil {
		return nil
	}
	summary := &ProcessorSummary{Costs: s.config.Processor.Costs, CoresByThread: map[string]float64{}, CoresByUnit: map[string]float64{}, Delays: monitor.Delays{}}
	honestCount := float64(len(s.validators) - len(s.plan.FaultyValidators))
	for _, next := range s.validators {
		if s.isFaulty[next.index] {
			continue
		}
		next.usage.AddSeconds(summary.CoresByUnit, s.costs, next.machine.slowdown/s.plan.Duration.Seconds()/honestCount)
		var validatorCores float64
		for index := range next.threads {
			cores := next.threads[index].UsedTime.Seconds() / s.plan.Duration.Seconds()
			summary.CoresByThread[threadNames[index]] += cores / honestCount
			validatorCores += cores
		}
		summary.Cores, summary.MaxCores = summary.Cores+validatorCores/honestCount, max(summary.MaxCores, validatorCores)
	}
	delays := map[string][]history.Millis{}
	for _, next := range s.shards {
		for stage, values := range next.delays {
			delays[stage] = append(delays[stage], values...)
		}
	}
	for stage, values := range delays {
		summary.Delays[stage] = summarizeLatencies(values)
	}
	return summary
}

func (p *ProcessorSummary) formatText() string {
	if p == nil {
		return ""
	}
	var threads []string
	for _, name := range threadNames {
		threads = append(threads, fmt.Sprintf("%s %.3f", name, p.CoresByThread[name]))
	}
	text := p.Delays.FormatText() + fmt.Sprintf("validator   %.3f cores (max %.3f) with the costs of %s: %s\n", p.Cores, p.MaxCores, p.Costs, strings.Join(threads, ", "))
	text += "units       " + p.formatUnits() + "\n"
	if measured := p.Measurement; measured != nil {
		text += fmt.Sprintf("costs       the replicas' own code took %.1f s; the used costs give %.1f s, and the fitted ones %.1f s\n", measured.RealSeconds, measured.ModelledSeconds, measured.FittedSeconds)
	}
	return text
}

// formatUnits lists the units that take at least 1% of the cores, the largest first.
func (p *ProcessorSummary) formatUnits() string {
	names := slices.Sorted(maps.Keys(p.CoresByUnit))
	slices.SortStableFunc(names, func(first, second string) int { return cmp.Compare(p.CoresByUnit[second], p.CoresByUnit[first]) })
	var units []string
	for _, name := range names {
		if cores := p.CoresByUnit[name]; cores >= p.Cores/100 {
			units = append(units, fmt.Sprintf("%s %.3f", name, cores))
		}
	}
	return strings.Join(units, ", ")
}
