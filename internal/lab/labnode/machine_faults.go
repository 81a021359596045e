package labnode

import (
	"slices"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// fullDiskFileBytes leaves capacity for the process's log, which the limit also covers.
	fullDiskFileBytes = 64 << 10
	// floodRequestCount requests of each kind go to each peer in each tick.
	floodRequestCount = 16
)

// limitFileSize emulates a full disk until the process exits: writes are cut short, and then fail.
func (c *controller) limitFileSize(conditions *Conditions) error {
	if !slices.Contains(conditions.FullDisks, c.self) {
		return nil
	}
	return syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: fullDiskFileBytes, Max: fullDiskFileBytes})
}

// TakeOutput implements replica.Machine.
func (m *controlledMachine) TakeOutput() *replica.Output {
	output := m.Liar.TakeOutput()
	m.controller.recorder.Load().RecordOutput(time.Now(), output)
	if !m.isFloodDue {
		return output
	}
	m.isFloodDue, output.NextTick = false, time.Time{}
	const kindOfferRequest, kindChunkRequest = wire.KindFirstStateSync, wire.KindFirstStateSync + 2
	peers := make([]protocol.ValidatorIndex, len(m.members.Validators))
	for index := range peers {
		peers[index] = protocol.ValidatorIndex(index)
	}
	peers = slices.Delete(peers, int(m.config.Self), int(m.config.Self)+1)
	applied, interval := m.config.Ledger.GetHeader().Number, uint64(m.config.Genesis.ImageInterval)
	for age := range uint64(floodRequestCount) {
		output.Send(wire.NewMessage(kindOfferRequest, 0, 0), peers...)
		output.Send(wire.NewMessage(kindChunkRequest, (applied-min(applied, age%3))/interval*interval, 0), peers...)
		output.Send(wire.NewMessage(wire.KindBundleRequest, applied-min(applied, age)), peers...)
	}
	return output
}

// skewedMachine adds offset to every time that enters a machine.
type skewedMachine struct {
	node.Machine
	offset time.Duration
}

// HandleMessage implements replica.Machine.
func (m *skewedMachine) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	m.Machine.HandleMessage(now.Add(m.offset), from, message)
}

// Tick implements replica.Machine.
func (m *skewedMachine) Tick(now time.Time) time.Time {
	return m.Machine.Tick(now.Add(m.offset)).Add(-m.offset)
}

// Submit implements replica.Machine.
func (m *skewedMachine) Submit(now time.Time, submission gateway.Submission) {
	submission.Deadline = submission.Deadline.Add(m.offset)
	m.Machine.Submit(now.Add(m.offset), submission)
}

// IsAccountCurrent implements replica.Machine.
func (m *skewedMachine) IsAccountCurrent(requestedAt time.Time, address payment.Address) bool {
	return m.Machine.IsAccountCurrent(requestedAt.Add(m.offset), address)
}

// IsCheckpointCurrent implements replica.Machine.
func (m *skewedMachine) IsCheckpointCurrent(requestedAt time.Time) bool {
	return m.Machine.IsCheckpointCurrent(requestedAt.Add(m.offset))
}

// TakeOutput implements replica.Machine.
func (m *skewedMachine) TakeOutput() *replica.Output {
	output := m.Machine.TakeOutput()
	if !output.NextTick.IsZero() {
		output.NextTick = output.NextTick.Add(-m.offset)
	}
	for index, job := range output.Jobs {
		output.Jobs[index].Run = func() protocol.Completion {
			if complete := job.Run(); complete != nil {
				return func(now time.Time) { complete(now.Add(m.offset)) }
			}
			return nil
		}
	}
	return output
}
