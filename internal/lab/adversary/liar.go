// Package adversary implements the lying --faulty modes. A Liar wraps an honest replica, which gives
// it a view of the network, and rewrites what that replica sends. The same code runs in the simulator
// and in `voltra-lab node`. docs/reference/adversaries.md lists what each mode does.
package adversary

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Plot is what all liars agree on in advance. It is immutable.
type Plot struct {
	Mode scenario.FaultyMode
	// FaultyValidators is ascending.
	FaultyValidators []protocol.ValidatorIndex
	Split            Split
	// FindLosingSide, if set, names the rival that fewer honest validators support. Only the simulator can know it.
	FindLosingSide func(coin payment.Coin) (payment.ID, bool)
}

// mixedModes are dealt to the liars in turn in the modes mixed and mixed-basic.
var mixedModes = []scenario.FaultyMode{
	scenario.FaultyLosingSide, scenario.FaultyEcho, scenario.FaultyEquivocate, scenario.FaultyCensor, scenario.FaultyFlood,
}

// IsLyingMode reports whether a Liar implements mode.
func IsLyingMode(mode scenario.FaultyMode) bool {
	return isMixedMode(mode) || mode == scenario.FaultyFalseVoids || slices.Contains(mixedModes, mode) || slices.Contains(attackModes, mode)
}

func isMixedMode(mode scenario.FaultyMode) bool {
	return mode == scenario.FaultyMixed || mode == scenario.FaultyMixedBasic
}

// SplitsRivals reports whether the payers of mode hand their double spends to the liars.
func SplitsRivals(mode scenario.FaultyMode) bool {
	return mode == scenario.FaultyLosingSide || mode == scenario.FaultyEcho || isMixedMode(mode)
}

// SelectMembers converts a Plot whose FaultyValidators are peer IDs to the validator indexes of members.
func (p *Plot) SelectMembers(members *membership.Configuration) *Plot {
	selected := *p
	selected.FaultyValidators = nil
	for index, validator := range members.Validators {
		if p.isFaulty(validator.PeerID) {
			selected.FaultyValidators = append(selected.FaultyValidators, protocol.ValidatorIndex(index))
		}
	}
	return &selected
}

// FormatRole returns what a validator does, or "" if it is honest.
func (p *Plot) FormatRole(validator protocol.ValidatorIndex) string {
	switch mode, _ := p.getRole(validator); {
	case !slices.Contains(p.FaultyValidators, validator):
		return ""
	case isMixedMode(p.Mode):
		return string(mode)
	default:
		return string(p.Mode)
	}
}

// getRole returns the mode of one validator, and its rank among the liars, which selects its variant of each lie.
func (p *Plot) getRole(validator protocol.ValidatorIndex) (mode scenario.FaultyMode, rank int) {
	rank, isFaulty := slices.BinarySearch(p.FaultyValidators, validator)
	switch {
	case !isFaulty || !IsLyingMode(p.Mode):
		return scenario.FaultyNone, 0
	case isMixedMode(p.Mode):
		return mixedModes[rank%len(mixedModes)], rank
	case slices.Contains(attackModes, p.Mode):
		return scenario.FaultyLosingSide, rank
	default:
		return p.Mode, rank
	}
}

func (p *Plot) isFaulty(validator protocol.ValidatorIndex) bool {
	_, isFaulty := slices.BinarySearch(p.FaultyValidators, validator)
	return isFaulty
}

// Liar is a replica.Machine. It is honest while its Plot gives it no lying role.
type Liar struct {
	*replica.Replica
	config  replica.Config
	members *membership.Configuration
	random  *rand.Rand
	encoder *broadcast.Broadcaster
	now     time.Time

	plot *Plot
	mode scenario.FaultyMode
	rank int

	// pending is what the liar sends of its own accord.
	pending   replica.Output
	lane      laneDriver
	attack    attackState
	stalled   []stalledRequest
	contested map[entryKey]snow.Entry
	entries   []snow.Entry // scratch space
	// equivocatedEpoch is the latest epoch for which this leader has sent two proposals.
	equivocatedEpoch uint64
	// reports holds the latest report message of each validator.
	reports map[protocol.ValidatorIndex][]byte

	mutex  sync.Mutex // guards rivals
	rivals [][2]payment.Signed
}

// New wraps inner, which was built from config.
func New(inner *replica.Replica, config replica.Config) *Liar {
	members := config.Membership.GetConfiguration(config.Ledger.GetHeader().Number + 1)
	return &Liar{
		Replica: inner, config: config, members: members, random: rand.New(rand.NewChaCha8(config.Seed)),
		plot: &Plot{}, mode: scenario.FaultyNone, contested: map[entryKey]snow.Entry{}, reports: map[protocol.ValidatorIndex][]byte{},
		encoder: broadcast.New(broadcast.Config{
			NetworkID: members.NetworkID, Self: config.Self, ValidatorCount: len(members.Validators),
			HasSampleRoute:  broadcast.UsesSamples(len(members.Validators), members.Parameters.SampleSize, members.LaneCount),
			MaxMessageBytes: min(config.MaxMessageBytes, replica.MaxShardBytes), Keyring: config.Keyring, Cache: config.Cache,
		}),
	}
}

// SetPlot changes the behavior and the timing. Call it on the event loop.
func (l *Liar) SetPlot(plot *Plot, timing replica.Timing) {
	wasLying := l.isLying()
	l.plot, l.config.Timing = plot, timing
	l.mode, l.rank = plot.getRole(l.config.Self)
	l.attack.mode = plot.getAttack(l.rank)
	if l.isLying() {
		timing.BatchInterval = 1000 * time.Hour // laneDriver replaces the replica's batcher
		if !wasLying {
			l.lane.start(l.config.Ledger.GetHeader())
		}
	}
	l.SetTiming(timing)
}

func (l *Liar) isLying() bool { return l.mode != scenario.FaultyNone }

// HandleMessage implements replica.Machine.
func (l *Liar) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	l.now = now
	if l.isLying() && len(message) > 0 {
		switch wire.Kind(message[0]) {
		case wire.KindForward:
			l.queueForward(from, message)
			return
		case checkpoint.KindReport:
			l.reports[from] = message
		case kindRival:
			l.queueRival(from, message)
			return
		}
	}
	l.Replica.HandleMessage(now, from, message)
}

// Tick implements replica.Machine.
func (l *Liar) Tick(now time.Time) time.Time {
	l.now = now
	next := l.Replica.Tick(now)
	l.releaseStalled(now)
	if l.isLying() {
		l.distributeRivals(next)
		l.driveLane(now)
		if l.mode == scenario.FaultyFlood {
			l.floodPeers()
		}
		l.runAttack()
	}
	return next
}

// TakeOutput implements replica.Machine.
func (l *Liar) TakeOutput() *replica.Output {
	output := l.Replica.TakeOutput()
	if l.isLying() {
		output.NextTick = time.Time{} // laneDriver needs every tick
		l.attack.recordBatches(output.Batches)
		output.Messages, output.SyncedMessages = l.rewriteMessages(output.Messages), l.rewriteMessages(output.SyncedMessages)
	}
	output.Messages, l.pending.Messages = append(output.Messages, l.pending.Messages...), l.pending.Messages[:0]
	output.Replies, l.pending.Replies = append(output.Replies, l.pending.Replies...), l.pending.Replies[:0]
	return output
}

// rewriteMessages keeps the messages that the liar sends unchanged. The others are dropped, or replaced in pending.
func (l *Liar) rewriteMessages(messages []protocol.Message) []protocol.Message {
	return slices.DeleteFunc(messages, func(message protocol.Message) bool {
		switch kind := wire.Kind(message.Payload[0]); {
		case kind == wire.KindStatus:
			l.forgeStatus(message)
			return true
		case kind == wire.KindAttestations:
			l.forgeAttestations(message)
			return true
		case kind == wire.KindBatchStatement:
			l.forgeStatement(message)
			return true
		case kind == wire.KindBatchSignatures:
			return l.tamperWithSignatures(message)
		case kind == wire.KindShard:
			return l.tamperWithShard(message)
		case kind == wire.KindSampleShard:
			l.sendCorrupted(message)
			return true
		case kind == wire.KindBatch || kind == wire.KindBundle || kind == wire.KindCertificate:
			l.sendCorrupted(message)
			return true
		case kind == wire.KindProgress:
			l.forgeProgress(message)
			return true
		case kind.IsCheckpoint():
			return l.tamperWithCheckpoint(message)
		default:
			return false
		}
	})
}

// tamperWithShard drops or corrupts every shard that this validator should relay, and reports whether it did.
func (l *Liar) tamperWithShard(message protocol.Message) bool {
	origin, topic, _ := broadcast.PeekShard(message.Payload)
	if origin == l.config.Self {
		return l.withholdsBroadcast(topic)
	}
	// Validators ignore a corrupting relay for a while, which would silence its own lane.
	if batchers := l.config.Ledger.GetHeader().Schedule.Batchers; !slices.Contains(batchers[0], l.config.Self) && !slices.Contains(batchers[1], l.config.Self) {
		l.sendCorrupted(message)
	}
	return true
}

// sendCorrupted makes half the liars send message with one bit flipped. The others send nothing.
func (l *Liar) sendCorrupted(message protocol.Message) {
	if l.rank%2 == 1 {
		corrupted := slices.Clone(message.Payload)
		corrupted[len(corrupted)-1] ^= 1
		l.pending.Send(corrupted, message.To...)
	}
}

// forgeProgress tells a restarting validator that the network is at the genesis, or far ahead,
// and that it has reserved no epoch, or all (R13). The first start of a network gets an honest answer, so that a run can begin.
func (l *Liar) forgeProgress(message protocol.Message) {
	reader := wire.NewReader(message.Payload[1:])
	nonce, number := reader.ReadUvarint(), reader.ReadUvarint()
	number *= uint64(l.rank%2) << 20
	forged := wire.AppendBool(wire.AppendBool(wire.NewMessage(wire.KindProgress, nonce, number, number), l.rank%4 < 2), false)
	l.pending.Send(wire.AppendUvarint(forged, (nonce%2)<<40), message.To...)
}

// partitionValidators returns the validators for which isFirst holds, and the others.
func partitionValidators(validators []protocol.ValidatorIndex, isFirst func(protocol.ValidatorIndex) bool) (first, second []protocol.ValidatorIndex) {
	for _, validator := range validators {
		if isFirst(validator) {
			first = append(first, validator)
		} else {
			second = append(second, validator)
		}
	}
	return first, second
}

// isInShare reports whether validator is in a fixed pseudo-random share of all validators.
func isInShare(validator protocol.ValidatorIndex, percent int) bool {
	return int(uint64(uint32(validator)*0x9e3779b1)*100>>32) < percent
}

func isInHalf(validator protocol.ValidatorIndex) bool { return isInShare(validator, 50) }

func (l *Liar) listOthers() []protocol.ValidatorIndex {
	others := make([]protocol.ValidatorIndex, 0, len(l.members.Validators))
	for index := range protocol.ValidatorIndex(len(l.members.Validators)) {
		if index != l.config.Self {
			others = append(others, index)
		}
	}
	return others
}
