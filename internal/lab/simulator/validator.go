package simulator

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/processor"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

// maxQueuedMessages models the socket buffer of a process that does not read.
const maxQueuedMessages = 8192

// The honest validators below the index maxRecorderCount record epochs. In a reduced run, each is on another machine.
const maxRecorderCount = 32

// validator is one host: its disk, clock and uplink, and the process if one runs.
type validator struct {
	index   protocol.ValidatorIndex
	shard   *shard
	random  *rand.Rand
	machine *sharedMachine // nil unless validators share machines
	threads [threadCount]processor.Thread
	usage   processor.Usage
	// recorders has one element for each process, unless the validator does not record epochs.
	recorders []*epochs.Recorder
	// isByzantine exempts the validator from the safety checks.
	isByzantine bool

	disk         disk
	backup       *disk
	syncFactor   float64
	clockOffset  time.Duration
	uplinkFreeAt time.Duration

	process *process // nil while down
	// outageCount is the number of faults that keep the process from starting.
	outageCount int
	// refusesConnections is set while the machine is up without a process. Otherwise terminals time out.
	refusesConnections bool
	isTouched          bool
}

// process is the state that a crash erases.
type process struct {
	machine replica.Machine
	// unwrapped is machine without its meter.
	unwrapped *replica.Supervisor
	ledger    *sharedLedger
	meter     *processor.Meter // nil without processor costs
	recorder  *epochs.Recorder // nil unless the validator records epochs

	// statusInbox is used only with Config.DefersStatuses.
	inbox, statusInbox []transport.Received

	tickGeneration int
	statusStep     step // of the latest own status
	// While the process is paused or its event loop is busy, its input waits in inbox and deferredCalls.
	isPaused, isBusy bool
	deferredCalls    []func()

	workers [protocol.JobClassCount]worker
	jobCost time.Duration // what the running job has spent in the Store

	hasSavedReservations, isSyncing bool
	// appendedCount and syncedCount count records since the start of the process.
	appendedCount, syncedCount int
	held                       []heldOutput

	// waitingQueries are for accounts that are not current yet, and answeredQueries belong to the next output.
	waitingQueries, answeredQueries []*accountQuery

	requests      map[uint64]*terminalRequest
	tills         tillRequests
	lastRequestID uint64
	streamEnds    map[protocol.ValidatorIndex]time.Duration // when the last stream message to a peer arrives
	loggedStatus  replica.Status
}

func (v *validator) getClock() time.Time { return v.shard.getTime().Add(v.clockOffset) }

// startProcess runs between steps.
func (v *validator) startProcess() error {
	if v.process != nil || v.outageCount > 0 {
		return nil
	}
	s, version := v.shard.simulation, v.disk.version
	v.disk.unsyncedCount = 0 // recovery syncs the log
	v.disk.dropRecordsThrough(version.state.GetHeader().Number)
	started := &process{
		ledger:   &sharedLedger{State: version.state, committed: version, cache: s.cache, comparesInputs: len(s.validators) <= maxComparedInputValidators},
		requests: map[uint64]*terminalRequest{}, streamEnds: map[protocol.ValidatorIndex]time.Duration{},
	}
	v.disk.history = cmp.Or(v.disk.history, s.membership.Clone())
	config := replica.Config{
		Genesis: s.genesis, Membership: v.disk.history, SaveChange: func(*membership.Change) error { return nil },
		Self: v.index, Cache: s.cache, Ledger: started.ledger, Store: memoryStore{v},
		Timing: s.timing, Preference: s.config.Preference, MaxMessageBytes: transport.GetMaxMessageBytes(s.plan.MaxDatagramBytes),
		Certificate: v.disk.certificate, IsStale: v.disk.isStale, IsVouched: v.disk.isVouched, HasLostVotes: v.disk.hasLostVotes, RecoveredNumber: v.disk.recoveredNumber,
		Records: slices.Clone(v.disk.records), Reservations: v.disk.reservations, HasStoppedCleanly: v.disk.hasStoppedCleanly,
	}
	for offset := 0; offset < len(config.Seed); offset += 8 {
		binary.LittleEndian.PutUint64(config.Seed[offset:], v.random.Uint64())
	}
	if s.costs != nil {
		started.meter = processor.NewMeter(s.costs, &v.usage, s.membership.GetConfiguration(0).CountRepresentedGateways(), v.getRegression(), version.state.GetHeader().Number)
		config.Cache = started.meter.WrapCache(s.cache)
		started.ledger.meter, started.ledger.cache = started.meter, config.Cache
	}
	if !s.isFaulty[v.index] && v.index < maxRecorderCount {
		started.recorder = epochs.NewRecorder(version.state.GetHeader())
		v.recorders = append(v.recorders, started.recorder)
	}
	machine, err := replica.NewSupervisor(v.getClock(), v.buildSupervisorConfig(config, started.meter))
	if err != nil {
		return fmt.Errorf("validator %d does not start: %w", v.index, err)
	}
	started.machine, started.unwrapped = machine, machine
	if started.meter != nil {
		started.machine = started.meter.WrapMachine(started.machine)
	}
	v.process, v.disk.isVouched = started, false
	v.shard.logEvent("validator %d starts at checkpoint %d with %d records, stale %t", v.index, len(v.disk.bundles), len(v.disk.records), v.disk.isStale)
	v.scheduleTick(0)
	return nil
}

func (v *validator) buildSupervisorConfig(config replica.Config, meter *processor.Meter) replica.SupervisorConfig {
	s := v.shard.simulation
	built := replica.SupervisorConfig{
		Config: config, GetTiming: s.buildTiming, SignOperation: governancetest.NewSigner(s.seeds[v.index]),
		GetKeyring: func(members *membership.Configuration) protocol.Keyring {
			if meter != nil {
				return meter.WrapKeyring(s.newKeyring(members, v.index))
			}
			return s.newKeyring(members, v.index)
		},
	}
	if s.config.Adversary != nil {
		built.WrapReplica = func(config replica.Config, created *replica.Replica) replica.Machine {
			return s.config.Adversary.WrapMachine(created, config, s.plan.IsFaulty(v.index))
		}
	}
	return built
}

// getRegression returns nil for a faulty validator, whose lies are no cost of the product.
func (v *validator) getRegression() *processor.Regression {
	if v.shard.isFaulty[v.index] {
		return nil
	}
	return v.shard.regression
}

// stopProcess ends the process. A power loss drops a suffix of the unsynced records and leaves connections open.
func (v *validator) stopProcess(isPowerLoss bool) {
	// A checkpoint that is stored but not committed never appears in an Output, and the next start is past it.
	if v.process != nil && v.disk.version != v.process.ledger.committed && !v.isByzantine {
		v.shard.observeTransition(v.index, v.disk.version.transition)
	}
	if isPowerLoss {
		lostCount := min(v.random.IntN(2*v.disk.unsyncedCount+1), v.disk.unsyncedCount)
		v.disk.records, v.disk.unsyncedCount = slices.Delete(v.disk.records, len(v.disk.records)-lostCount, len(v.disk.records)), 0
	} else if v.process != nil {
		for _, id := range slices.Sorted(maps.Keys(v.process.requests)) {
			v.failRequest(v.process.requests[id], failover.AnswerFailed)
		}
	}
	v.process, v.refusesConnections = nil, !isPowerLoss && (v.process != nil || v.refusesConnections)
}

func (v *validator) setPaused(isPaused bool) {
	if running := v.process; running != nil {
		running.isPaused = isPaused
		v.resumeInput()
	}
}

func (v *validator) resumeInput() {
	for _, call := range v.process.deferredCalls {
		v.scheduleCall(0, call)
	}
	v.process.deferredCalls = nil
}

func (p *process) isBlocked() bool { return p.isPaused || p.isBusy }

func (p *process) deferCall(call func()) { p.deferredCalls = append(p.deferredCalls, call) }

// scheduleCall runs call on the event loop after delay, unless the current process has ended by then.
func (v *validator) scheduleCall(delay step, call func()) {
	owner := v.process
	v.shard.scheduleCall(delay, func() {
		switch {
		case v.process != owner:
		case owner.isBlocked():
			owner.deferCall(call)
		default:
			v.markTouched()
			call()
		}
	})
}

// markTouched precedes every call into the Machine.
func (v *validator) markTouched() {
	if v.shard.current = v; !v.isTouched {
		v.isTouched = true
		v.shard.touched = append(v.shard.touched, v)
	}
}

// scheduleTick replaces the pending tick.
func (v *validator) scheduleTick(delay step) {
	running := v.process
	running.tickGeneration++
	generation, dueStep := running.tickGeneration, v.shard.now+delay
	v.scheduleCall(delay, func() {
		if running.tickGeneration == generation {
			v.deliverMessages(&running.inbox)
			v.deliverMessages(&running.statusInbox)
			running.machine.SetHostLoad(admission.HostLoad{SchedulingWait: (v.shard.now - dueStep).getDuration()})
			v.scheduleTickAt(running.machine.Tick(v.getClock()))
			v.answerWaitingQueries()
			v.endTillWaits()
			if running.recorder != nil {
				running.recorder.RecordStatus(new(running.unwrapped.GetStatus()))
			}
		}
	})
}

func (v *validator) scheduleTickAt(next time.Time) {
	v.scheduleTick(max(roundUpToSteps(min(next.Sub(v.getClock()), time.Hour)), 1))
}

// queueMessage collects the messages of a step by validator, so that its state stays in the CPU cache.
func (v *validator) queueMessage(from protocol.ValidatorIndex, payload []byte) {
	switch running := v.process; {
	case running == nil:
	case running.isBlocked():
		if len(running.inbox) < maxQueuedMessages {
			running.inbox = append(running.inbox, transport.Received{From: from, Payload: payload})
		}
	case v.shard.config.DefersStatuses && wire.Kind(payload[0]) == wire.KindStatus && len(running.statusInbox) < maxQueuedMessages:
		running.statusInbox = append(running.statusInbox, transport.Received{From: from, Payload: payload})
	default:
		running.inbox = append(running.inbox, transport.Received{From: from, Payload: payload})
		v.markTouched()
	}
}

// deliverMessages empties inbox into the Machine.
func (v *validator) deliverMessages(inbox *[]transport.Received) {
	v.shard.current = v
	now := v.getClock()
	for _, message := range *inbox {
		if v.shard.config.LogsMessages {
			v.shard.logEvent("validator %d receives %s of %d bytes from %d", v.index, formatKind(wire.Kind(message.Payload[0])), len(message.Payload), message.From)
		}
		v.process.machine.HandleMessage(now, message.From, message.Payload)
	}
	clear(*inbox)
	*inbox = (*inbox)[:0]
}

func formatStatus(status replica.Status) string {
	return fmt.Sprintf("%v, ready %t, stale %t, checkpoint %d, highest certificate %d, view %d, detail %q",
		status.State, status.IsReady, status.IsStale, status.Checkpoint, status.HighestCertificate, status.View, status.Detail)
}

// logStatus logs a change of the validator's state, readiness, checkpoint or view.
func (v *validator) logStatus() {
	status, logged := v.process.unwrapped.GetStatus(), &v.process.loggedStatus
	if status.State != logged.State || status.IsReady != logged.IsReady || status.IsStale != logged.IsStale ||
		status.Checkpoint != logged.Checkpoint || status.HighestCertificate != logged.HighestCertificate || status.View != logged.View {
		*logged = status
		v.shard.logEvent("validator %d is %s", v.index, formatStatus(status))
	}
}
