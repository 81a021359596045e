package simulator

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// Every observationInterval, the liars read the state of observedCount honest validators.
	observationInterval = 25 * time.Millisecond
	observedCount       = 48
)

// liars is the Adversary of the lying modes.
type liars struct {
	simulation *simulation
	plot       *adversary.Plot
	// accomplice takes the double spends from their payers.
	accomplice  atomic.Pointer[adversary.Liar]
	pairer      adversary.Pairer
	losingSides map[payment.Coin]payment.ID
}

func newLiars(s *simulation) *liars {
	l := &liars{simulation: s}
	l.plot = &adversary.Plot{
		Mode: s.plan.Faulty, FaultyValidators: s.plan.FaultyValidators, Split: adversary.GetSplit(s.plan.Split),
		FindLosingSide: func(coin payment.Coin) (payment.ID, bool) {
			losing, isKnown := l.losingSides[coin]
			return losing, isKnown
		},
	}
	if s.config.Division != (adversary.Split{}) {
		l.plot.Split = s.config.Division
	}
	return l
}

// WrapMachine implements Adversary.
func (l *liars) WrapMachine(machine replica.Machine, config replica.Config, isFaulty bool) replica.Machine {
	inner, isReplica := machine.(*replica.Replica)
	if !isFaulty || !isReplica {
		return machine
	}
	liar := adversary.New(inner, config)
	// A configuration can include more faulty validators than it tolerates. The excess ones do not lie there.
	members, plot := config.Ledger.GetGovernance().Current, *l.plot
	if len(l.simulation.config.MembershipSteps) > 0 {
		plot = *plot.SelectMembers(members)
		plot.FaultyValidators = plot.FaultyValidators[:min(len(plot.FaultyValidators), members.Parameters.FaultyCount)]
	}
	liar.SetPlot(&plot, config.Timing)
	if slices.Index(plot.FaultyValidators, config.Self) == 0 {
		l.accomplice.Store(liar)
	}
	return liar
}

// handOver gives a rival to the liars, and returns how long its payer waits before it goes to the shop.
func (l *liars) handOver(item workload.Item) time.Duration {
	if l == nil || l.accomplice.Load() == nil || item.Class != workload.ClassRival || !adversary.SplitsRivals(l.plot.Mode) {
		return 0
	}
	signed, _ := l.simulation.signer.Sign(item)
	if pair, isComplete := l.pairer.Add(item.Group, signed); isComplete {
		l.accomplice.Load().AddRivals(pair)
	}
	return adversary.ShopDelay
}

// Observe implements Adversary. For each open conflict it finds the rival with the least honest support.
func (l *liars) Observe(view View) {
	s := l.simulation
	if !adversary.SplitsRivals(l.plot.Mode) || s.now%roundToSteps(observationInterval) != 0 {
		return
	}
	type side struct {
		coin payment.Coin
		id   payment.ID
	}
	supportCounts := map[side]int{}
	var entries []snow.Entry
	for position := range min(observedCount, len(s.validators)) {
		index := protocol.ValidatorIndex(position * len(s.validators) / min(observedCount, len(s.validators)))
		if honest, isUp := view.GetMachine(index).(*replica.Replica); isUp && !s.plan.IsFaulty(index) {
			entries = honest.ListContestedEntries(entries[:0])
			for _, entry := range entries {
				supportCounts[side{entry.Payment.GetCoin(), entry.Payment.ID}] += min(int(entry.Confidence)+1, 1)
			}
		}
	}
	l.losingSides = map[payment.Coin]payment.ID{}
	for candidate, count := range supportCounts {
		losing, isKnown := l.losingSides[candidate.coin]
		// At a tie they take the higher ID, against which the preference rule works.
		if losingCount := supportCounts[side{candidate.coin, losing}]; !isKnown || count < losingCount ||
			(count == losingCount && bytes.Compare(candidate.id[:], losing[:]) > 0) {
			l.losingSides[candidate.coin] = candidate.id
		}
	}
}
