package simulator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/lab/processor"
	"voltra.dev/voltra/internal/protocol"
)

// With Config.ValidatorsPerMachine, a packet takes three events: the link delay, the queue of the sender's
// machine, and the queue of the receiver's. That is the order of a fleet, whose validators delay what they send.
// All validators of a machine are in one shard.

const (
	// maxMachineBacklog is the queue delay from which a machine drops datagrams.
	maxMachineBacklog = time.Second
	// streamSegmentBytes is how many bytes of a stream cost as much as one datagram.
	streamSegmentBytes = 16 << 10
	// Sizes of a terminal's HTTP request, and of a reply and each of its attestations.
	terminalRequestBytes, terminalReplyBytes, attestationBytes = 1000, 300, 250
)

// MachineModel describes the machines that validators share. journal/simulator.md has the calibration.
type MachineModel struct {
	// DatagramCost and KilobyteCost are the service times of the one queue that all sent and received traffic of a machine passes.
	DatagramCost, KilobyteCost time.Duration
	// Those are the costs with a long backlog, which the queue serves in large batches. Without one they are IdleCostFactor
	// times as high. The excess falls hyperbolically with the queue delay, to half at BatchingBacklog.
	IdleCostFactor  float64
	BatchingBacklog time.Duration
	// SpeedRatio is the ratio of the highest costs of a machine to the lowest. Their logarithm is uniform.
	SpeedRatio float64
	// The queue stops for StallPercent of the time, in stalls whose length is exponential with the mean StallDuration.
	StallPercent  float64
	StallDuration time.Duration
	// ProcessDelay is the mean time from the end of the queue until the replica has a message or a request.
	ProcessDelay time.Duration
}

// GetDefaultMachineModel returns the model that was fitted to virtual machines with 8 cores and 8 validators each.
func GetDefaultMachineModel() MachineModel {
	return MachineModel{
		DatagramCost: 4600 * time.Nanosecond, KilobyteCost: 1600 * time.Nanosecond, IdleCostFactor: 10, BatchingBacklog: 3 * time.Millisecond,
		SpeedRatio: 2, StallPercent: 8, StallDuration: 12 * time.Millisecond, ProcessDelay: 10 * time.Millisecond,
	}
}

func (m *MachineModel) validate() error {
	const maxCost = time.Second
	switch {
	case min(m.DatagramCost, m.KilobyteCost, m.ProcessDelay) < 0 || max(m.DatagramCost, m.KilobyteCost, m.ProcessDelay) > maxCost:
		return fmt.Errorf("--datagram-cost is %v, --kilobyte-cost is %v and --process-delay is %v; expected 0 to %v", m.DatagramCost, m.KilobyteCost, m.ProcessDelay, maxCost)
	case m.BatchingBacklog <= 0:
		return fmt.Errorf("--batching-backlog is %v; expected more than 0", m.BatchingBacklog)
	case !(min(m.SpeedRatio, m.IdleCostFactor) >= 1 && max(m.SpeedRatio, m.IdleCostFactor) <= 100):
		return fmt.Errorf("--speed-ratio is %g and --idle-cost-factor is %g; expected 1 to 100", m.SpeedRatio, m.IdleCostFactor)
	case !(m.StallPercent >= 0 && m.StallPercent <= 50) || m.StallDuration < stepDuration || m.StallDuration > maxCost:
		return fmt.Errorf("--stall-percent is %g and --stall-duration is %v; expected 0 to 50, and %v to %v", m.StallPercent, m.StallDuration, stepDuration, maxCost)
	}
	return nil
}

// packetStage says what a due event needs next.
type packetStage uint8

const (
	stageArrived packetStage = iota
	stageSenderQueue
	stageReceiverQueue
)

// packetSize is what a message adds to a queue. A message that joins an open datagram has no datagram of its own.
type packetSize struct {
	byteCount     uint32
	datagramCount uint16
	isStreamed    bool
}

func getStreamSize(byteCount int) packetSize {
	return packetSize{byteCount: uint32(byteCount), datagramCount: uint16(1 + byteCount/streamSegmentBytes), isStreamed: true}
}

// machineLoad counts the traffic of a queue, in both directions.
type machineLoad struct {
	datagramCount, byteCount, dropCount int
	busyTime                            time.Duration
}

// sharedMachine is the first-in, first-out queue of one machine.
type sharedMachine struct {
	shard  *shard
	random *rand.Rand
	// costFactor scales the costs of the MachineModel.
	costFactor  float64
	freeAt      time.Duration
	nextStallAt time.Duration

	// processors is nil without processor costs, which slowdown multiplies.
	processors *processor.Host
	slowdown   float64

	load       machineLoad
	roundTrips []time.Duration
}

// countMachines returns 0 if validators do not share machines.
func (c *Config) countMachines() int {
	if c.ValidatorsPerMachine == 0 {
		return 0
	}
	return (c.ValidatorCount + c.ValidatorsPerMachine - 1) / c.ValidatorsPerMachine
}

// createMachines gives the machines evenly spaced speeds in a random order, so that few machines are as varied as many.
func (s *simulation) createMachines() {
	count := s.config.countMachines()
	for index, rank := range s.newRandom(streamMachines).Perm(count) {
		quantile := (float64(rank) + 0.5) / float64(count)
		created := &sharedMachine{
			shard: s.shards[index%len(s.shards)], random: s.newRandom(streamMachines + 1 + uint64(index)),
			costFactor: math.Pow(s.config.Machine.SpeedRatio, quantile-0.5),
		}
		if s.machines = append(s.machines, created); s.costs != nil {
			created.startProcessors(quantile)
		}
	}
}

// enqueuePacket returns the time until the packet has left the queue.
func (m *sharedMachine) enqueuePacket(size packetSize) (delay step, isDropped bool) {
	now, model := m.shard.now.getDuration(), &m.shard.config.Machine
	for model.StallPercent > 0 && m.nextStallAt <= now {
		m.freeAt = max(m.freeAt, m.nextStallAt) + scaleDuration(model.StallDuration, m.random.ExpFloat64())
		m.nextStallAt += scaleDuration(model.StallDuration, m.random.ExpFloat64()*100/max(model.StallPercent, 1e-3))
	}
	backlog := max(m.freeAt-now, 0)
	if backlog >= maxMachineBacklog && !size.isStreamed {
		m.load.dropCount += int(size.datagramCount)
		return 0, true
	}
	cost := model.DatagramCost*time.Duration(size.datagramCount) + model.KilobyteCost*time.Duration(size.byteCount)/1000
	cost = scaleDuration(cost, m.costFactor*(1+(model.IdleCostFactor-1)/(1+float64(backlog)/float64(model.BatchingBacklog))))
	m.freeAt = now + backlog + cost
	m.load.datagramCount, m.load.byteCount, m.load.busyTime = m.load.datagramCount+int(size.datagramCount), m.load.byteCount+int(size.byteCount), m.load.busyTime+cost
	return roundToSteps(backlog + cost), false
}

// sendPacket delivers a message of this validator after linkDelay and the queues of both machines, if there are any.
// The queues apply from the warm-up on. A real network measures its links while it is idle, and a simulated one
// only while all of its validators start at once.
func (v *validator) sendPacket(linkDelay step, packet event) {
	v.addPacketWork(&packet)
	switch s := v.shard; {
	case v.machine == nil:
		s.sendEvent(s.getShard(int(packet.to)), linkDelay, packet)
	case !s.isLoaded:
		s.sendEvent(s.validators[packet.to].shard, linkDelay, packet)
	default:
		packet.stage, packet.due = stageSenderQueue, s.now+linkDelay
		s.insertEvent(packet)
	}
}

// forwardPacket passes a packet through the queue that its stage names.
func (s *shard) forwardPacket(packet event) {
	receiver := s.machines[int(packet.to)%len(s.machines)]
	if packet.stage == stageSenderQueue {
		if delay, isDropped := s.machines[int(packet.from)%len(s.machines)].enqueuePacket(packet.size); !isDropped {
			packet.stage = stageReceiverQueue
			s.sendEvent(receiver.shard, delay+1, packet)
		}
	} else if delay, isDropped := receiver.enqueuePacket(packet.size); !isDropped {
		s.validators[packet.to].addPacketWork(&packet)
		packet.stage, packet.due = stageArrived, s.getDeliveryStep(s.now+delay, packet.to)
		s.insertEvent(packet)
	}
}

// getDeliveryStep adds 0.5 to 1.5 times ProcessDelay to arrival. An event loop takes several messages at a time,
// so the deliveries to one validator are ProcessDelay apart. That also keeps its state in the CPU cache.
func (s *simulation) getDeliveryStep(arrival step, to protocol.ValidatorIndex) step {
	interval := max(roundToSteps(s.config.Machine.ProcessDelay), 1)
	latest := arrival + interval/2 + interval - 1
	return latest - (latest+step(to))%interval
}
