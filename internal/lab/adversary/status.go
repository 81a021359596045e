package adversary

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// floodedExceptionCount is the number of false exceptions in each undecided batch of a flooding liar's status.
const floodedExceptionCount = 12

type entryKey struct {
	snow.BatchKey
	index int
}

// forgeStatus replaces the replica's status. No liar helps an ordinary payment past the first round,
// except for chosen validators, so that the honest ones advance unevenly.
func (l *Liar) forgeStatus(message protocol.Message) {
	status, err := snow.DecodeStatus(message.Payload)
	if err != nil {
		return
	}
	beta := snow.Confidence(l.members.Parameters.Beta)
	if l.attack.mode == scenario.FaultyPaddedStatuses {
		l.sendPaddedStatus(status, message.To)
	}
	highFirst, lowFirst := partitionValidators(message.To, l.plot.Split.receivesHighFirst)
	switch l.mode {
	case scenario.FaultyLosingSide:
		l.trackContested(status.Applied)
		l.pending.Send(l.rewriteStatus(status, snow.Preferred, l.isLosing), message.To...)
	case scenario.FaultyEcho:
		l.trackContested(status.Applied)
		isLowest := l.findLowestRivals()
		l.pending.Send(l.rewriteStatus(status, beta, isLowest), lowFirst...)
		l.pending.Send(l.rewriteStatus(status, snow.Preferred, func(entry snow.Entry) bool { return !isLowest(entry) }), highFirst...)
	case scenario.FaultyEquivocate:
		l.pending.Send(l.rewriteStatus(status, beta, nil), highFirst...)
		status.HighestCertificate, status.View = status.HighestCertificate+1, status.View+3
		for index := range status.Lanes {
			section := &status.Lanes[index]
			section.ChainHash[0] ^= 1
			section.Claims = append(section.Claims, make([]snow.Claim, 2*(index%2))...)
		}
		l.pending.Send(l.rewriteStatus(status, beta, nil), lowFirst...)
	case scenario.FaultyCensor:
		status.Lanes = nil
		l.pending.Send(status.Encode(), message.To...)
	default:
		l.pending.Send(floodStatus(status, beta, l.rank), message.To...)
	}
}

// trackContested follows the replica's conflicts. It remembers the closed ones, on which the liar keeps lying.
func (l *Liar) trackContested(applied uint64) {
	maps.DeleteFunc(l.contested, func(key entryKey, _ snow.Entry) bool { return key.Epoch <= applied })
	l.entries = l.ListContestedEntries(l.entries[:0])
	for _, entry := range l.entries {
		l.contested[entryKey{snow.BatchKey{Epoch: entry.Epoch, Lane: entry.Lane, Height: entry.Height}, entry.Index}] = entry
	}
}

// isLosing reports whether fewer honest validators support entry than its rival. A liar that cannot
// see them takes the rival that its own replica does not support.
func (l *Liar) isLosing(entry snow.Entry) bool {
	if l.plot.FindLosingSide != nil {
		if losing, isKnown := l.plot.FindLosingSide(entry.Payment.GetCoin()); isKnown {
			return entry.Payment.ID == losing
		}
	}
	return entry.Confidence == snow.None
}

func (l *Liar) findLowestRivals() func(snow.Entry) bool {
	lowest := make(map[payment.Coin]payment.ID, len(l.contested))
	for _, entry := range l.contested {
		if known, isKnown := lowest[entry.Payment.GetCoin()]; !isKnown || bytes.Compare(entry.Payment.ID[:], known[:]) < 0 {
			lowest[entry.Payment.GetCoin()] = entry.Payment.ID
		}
	}
	return func(entry snow.Entry) bool { return lowest[entry.Payment.GetCoin()] == entry.Payment.ID }
}

// rewriteStatus returns status with the confidence ordinary in every batch. Contested entries get
// beta if isSupported accepts them and no claim otherwise. A nil isSupported treats them as ordinary.
func (l *Liar) rewriteStatus(status *snow.Status, ordinary snow.Confidence, isSupported func(snow.Entry) bool) []byte {
	exceptions := map[snow.BatchKey][]snow.Exception{}
	for key, entry := range l.contested {
		if isSupported == nil {
			break
		}
		exception := snow.Exception{Index: key.index, Confidence: snow.None}
		if isSupported(entry) {
			exception.Confidence = snow.Confidence(l.members.Parameters.Beta)
		}
		exceptions[key.BatchKey] = append(exceptions[key.BatchKey], exception)
	}
	forged := snow.Status{StatusHeader: status.StatusHeader, Lanes: slices.Clone(status.Lanes)}
	for index := range forged.Lanes {
		section := &forged.Lanes[index]
		section.Claims = slices.Clone(section.Claims)
		for height := range section.Claims {
			if section.Claims[height].Confidence == snow.None {
				continue
			}
			listed := exceptions[snow.BatchKey{Epoch: section.Epoch, Lane: section.Lane, Height: height}]
			slices.SortFunc(listed, func(a, b snow.Exception) int { return cmp.Compare(a.Index, b.Index) })
			section.Claims[height] = snow.Claim{Confidence: ordinary, Exceptions: listed}
		}
	}
	return forged.Encode()
}

// floodStatus claims that every batch is decided except for some of its entries, so that receivers track those one by one.
func floodStatus(status *snow.Status, beta snow.Confidence, rank int) []byte {
	exceptions := make([]snow.Exception, floodedExceptionCount)
	for position := range exceptions {
		exceptions[position] = snow.Exception{Index: rank%2*floodedExceptionCount + position, Confidence: snow.None}
	}
	for _, section := range status.Lanes {
		for height, claim := range section.Claims {
			if claim.Confidence != snow.None && claim.Confidence < beta {
				section.Claims[height] = snow.Claim{Confidence: beta, Exceptions: exceptions}
			}
		}
	}
	return status.Encode()
}
