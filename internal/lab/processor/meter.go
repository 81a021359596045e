package processor

import (
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/wire"
)

// Meter counts the work of one validator's process. Only one goroutine at a time may use it and its wrappers.
type Meter struct {
	costs *Costs
	usage *Usage
	// quorumScale multiplies the work that grows with the validator count: proposals, and the signatures in checkpoint jobs.
	quorumScale float64
	regression  *Regression // nil unless the run measures costs

	// current is the iteration of the event loop, the job or the memoized computation that runs.
	current                  task
	isInJob, isCheckpointJob bool
	// round sums the iterations since the last own status, because the voter counts a status some time after its arrival.
	round task
	// entryCounts is by the parity of a live epoch.
	entryCounts  [2]int
	closingEpoch uint64
}

// task is counted work, and the real processor time that it took if the run measures costs.
type task struct {
	work     work
	realTime time.Duration
}

// NewMeter returns the Meter of a replica that starts at checkpoint number. It adds all work to usage. regression can be nil.
func NewMeter(costs *Costs, usage *Usage, quorumScale float64, regression *Regression, number uint64) *Meter {
	return &Meter{costs: costs, usage: usage, quorumScale: quorumScale, regression: regression, closingEpoch: number + 1}
}

// CountWork adds count units to the running task. A nil Meter ignores the call.
func (m *Meter) CountWork(unit Unit, count int) {
	if m != nil && (unit != UnitPackedKey || m.isInJob) {
		m.current.work[unit] += count
	}
}

func (m *Meter) scaleToQuorum(count int) int { return int(m.quorumScale * float64(count)) }

// runTimed adds the real time of run to the running task.
func (m *Meter) runTimed(run func()) {
	if m.regression == nil {
		run()
		return
	}
	elapsed := m.regression.measureCall(run)
	m.current.realTime += elapsed
}

// runSeparately runs a task that is no part of the running one.
func (m *Meter) runSeparately(run func()) (separate task) {
	outer := m.current
	m.current = task{}
	m.runTimed(run)
	separate, m.current = m.current, outer
	return separate
}

func (m *Meter) chargeWork(counted *work) (total time.Duration) {
	for unit, count := range counted {
		if count != 0 {
			total += m.usage.ChargeWork(m.costs, Unit(unit), count)
		}
	}
	return total
}

// RunJob returns the completion of job, and the processor time of the job.
func (m *Meter) RunJob(job protocol.Job) (protocol.Completion, time.Duration) {
	var complete protocol.Completion
	m.isInJob, m.isCheckpointJob = true, job.Class == protocol.JobAgreement || job.Class == protocol.JobCheckpoint
	ended := m.runSeparately(func() { complete = job.Run() })
	if m.isInJob, m.isCheckpointJob = false, false; complete == nil {
		return nil, m.chargeWork(&ended.work)
	}
	ended.work[unitJob]++
	ended.work[unitVerificationGroup] += min(ended.work[unitBatchPayment], 1) // A job verifies its batches as one group.
	m.regression.addSample(&ended)
	return func(now time.Time) { m.runTimed(func() { complete(now) }) }, m.chargeWork(&ended.work)
}

// EndIteration returns the processor time of the event loop since its last call, whose result is output.
func (m *Meter) EndIteration(output *replica.Output) time.Duration {
	counted := &m.current.work
	counted[unitFinalPayment] += len(output.Finalized)
	for _, transition := range output.Applied {
		counted[unitAppliedPayment] += len(transition.Applied)
		m.entryCounts[m.closingEpoch%2], m.closingEpoch = 0, transition.Header.Number+1
	}
	for _, batch := range output.Batches {
		counted[unitEntry] += len(batch.Payments)
		m.entryCounts[batch.Epoch%2] += len(batch.Payments)
	}
	for _, message := range output.SyncedMessages {
		switch kind := getKind(message.Payload); {
		case kind == wire.KindStatus:
			counted[unitRound], counted[unitRoundByte] = 1, len(message.Payload)
		case kind.IsCheckpoint():
			counted[unitReviewedEntry] = m.entryCounts[m.closingEpoch%2]
		}
	}
	if m.regression != nil {
		m.round.work.addWork(counted)
		if m.round.realTime += m.current.realTime; counted[unitRound] > 0 {
			m.regression.addSample(&m.round)
			m.round = task{}
		}
	}
	total := m.chargeWork(counted)
	m.current = task{}
	return total
}

func getKind(payload []byte) wire.Kind {
	if len(payload) == 0 {
		return 0
	}
	return wire.Kind(payload[0])
}

// WrapMachine returns a Machine whose input counts as work.
func (m *Meter) WrapMachine(machine replica.Machine) replica.Machine {
	return &meteredMachine{Machine: machine, meter: m}
}

type meteredMachine struct {
	replica.Machine
	meter *Meter
}

func (m *meteredMachine) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	counted, messageUnit, byteUnit := &m.meter.current.work, unitMessage, unitMessageByte
	switch getKind(message) {
	case wire.KindStatus:
		messageUnit, byteUnit = unitStatus, unitStatusByte
		counted[unitStatusByteSquared] += len(message) * len(message) / 1000
	case wire.KindShard, wire.KindLaneShard, wire.KindSampleShard:
		messageUnit, byteUnit = unitShard, unitShardByte
	}
	counted[messageUnit]++
	counted[byteUnit] += len(message)
	m.meter.runTimed(func() { m.Machine.HandleMessage(now, from, message) })
}

func (m *meteredMachine) Tick(now time.Time) (next time.Time) {
	m.meter.CountWork(unitTick, 1)
	m.meter.runTimed(func() { next = m.Machine.Tick(now) })
	return next
}

func (m *meteredMachine) Submit(now time.Time, submission gateway.Submission) {
	m.meter.CountWork(unitSubmission, 1)
	m.meter.runTimed(func() { m.Machine.Submit(now, submission) })
}

func (m *meteredMachine) TakeOutput() (output *replica.Output) {
	m.meter.runTimed(func() { output = m.Machine.TakeOutput() })
	return output
}
