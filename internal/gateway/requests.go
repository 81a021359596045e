package gateway

import (
	"bytes"
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A request for attestations has two forms. In neither can a gateway pair one payment's ID with another's coin.
// KindEntryAttestationRequest names live entries, whose payments the attestor has already decoded and hashed.
// KindAttestationRequest holds the signed fields of one payment, and serves every other case and all retries.
const (
	attestationRequestSize = 1 + payment.FieldsSize
	// maxEntryRequestBytes is below the smallest datagram.
	maxEntryRequestBytes = 440
)

// entryLocation names an entry. After a fork, it can name different payments at different validators.
type entryLocation struct {
	epoch               uint64
	lane, height, index int
}

func getEntryLocation(entry *snow.Entry) entryLocation {
	return entryLocation{epoch: entry.Epoch, lane: entry.Lane, height: entry.Height, index: entry.Index}
}

func (l *entryLocation) appendEncoding(message []byte) []byte {
	for _, value := range [...]uint64{l.epoch, uint64(l.lane), uint64(l.height), uint64(l.index)} {
		message = wire.AppendUvarint(message, value)
	}
	return message
}

func readEntryLocation(reader *wire.Reader) entryLocation {
	return entryLocation{
		epoch: reader.ReadUvarint(), lane: reader.ReadInt(math.MaxInt32), height: reader.ReadInt(math.MaxInt32), index: reader.ReadInt(math.MaxInt32),
	}
}

func encodeAttestationRequest(spend *lane.Payment) []byte {
	return spend.AppendFields(append(make([]byte, 0, attestationRequestSize), byte(wire.KindAttestationRequest)))
}

// entryRequests collects the entries of one tick for each attestor. Its messages wait for the log only to share
// a datagram with the status, if the attestor gets one.
type entryRequests struct {
	// messages holds the buffers of attestors, and indexes, by validator, 1 plus an index into both.
	attestors []protocol.ValidatorIndex
	messages  [][]byte
	indexes   []uint16
}

func (r *entryRequests) addEntry(actions *protocol.Actions, location *entryLocation, attestors []protocol.ValidatorIndex) {
	var storage [32]byte
	encoded := location.appendEncoding(storage[:0])
	for _, attestor := range attestors {
		if r.indexes[attestor] == 0 {
			if r.attestors = append(r.attestors, attestor); len(r.messages) < len(r.attestors) {
				r.messages = append(r.messages, []byte{byte(wire.KindEntryAttestationRequest)})
			}
			r.indexes[attestor] = uint16(len(r.attestors))
		}
		message := &r.messages[r.indexes[attestor]-1]
		if len(*message)+len(encoded) > maxEntryRequestBytes {
			actions.SendAfterSync(bytes.Clone(*message), attestor)
			*message = (*message)[:1]
		}
		*message = append(*message, encoded...)
	}
}

// sendRequests shares one payload between consecutive attestors with the same entries.
func (r *entryRequests) sendRequests(actions *protocol.Actions) {
	recipients, first := slices.Clone(r.attestors), 0
	for index, attestor := range recipients {
		if end := index + 1; end == len(recipients) || !bytes.Equal(r.messages[index], r.messages[end]) {
			actions.SendAfterSync(bytes.Clone(r.messages[index]), recipients[first:end:end]...)
			first = end
		}
		r.messages[index], r.indexes[attestor] = r.messages[index][:1], 0
	}
	r.attestors = r.attestors[:0]
}

// requestAttestations asks the attestors ahead of the outcome, and the silent ones again after it.
// A first request ahead of the outcome only joins unasked.
func (g *Gateway) requestAttestations(now time.Time, tracked *trackedPayment) {
	// A payment without an entry costs the attestors nothing, so that an overload does not multiply their traffic.
	if !tracked.hasOutcome && !tracked.route.hasSeenEntry() {
		return
	}
	for _, waiting := range tracked.requests {
		attested := waiting.attested
		switch {
		case attested == nil:
			continue
		case attested.requestedAt.IsZero() && (tracked.hasOutcome || tracked.isContested):
			attested.requestedAt = now
			g.sendFieldsRequest(tracked, attested.setChoice(g.chooseAttestors(now, tracked, attested, false)))
		case attested.requestedAt.IsZero():
			g.unasked = append(g.unasked, unaskedCollection{tracked, attested})
			// A request can wait for later ones and share their datagrams, until two rounds remain.
			dueRound := g.config.Genesis.Parameters.Beta - 2
			g.areRequestsDue = g.areRequestsDue || max(g.tickCount-tracked.route.seenTick, int(tracked.route.confidence)) >= dueRound
		case tracked.hasOutcome && !attested.sawOutcome:
			attested.requestedAt = now
		case tracked.hasOutcome && attested.isRetryDue(now):
			attested.startRetry(now)
			g.sendFieldsRequest(tracked, attested.listMissing())
		case !tracked.hasOutcome && (now.Sub(attested.requestedAt) >= watchLifetime/2 || g.isNamedEntryBehind(tracked, attested.namedEntry)):
			attested.requestedAt, attested.namedEntry = now, entryLocation{}
			g.sendFieldsRequest(tracked, attested.listMissing())
		}
		attested.sawOutcome = tracked.hasOutcome
	}
}

// isNamedEntryBehind reports whether another entry has overtaken the named one before a round confirmed a vote
// for that. The attestors may never have received it.
func (g *Gateway) isNamedEntryBehind(tracked *trackedPayment, named entryLocation) bool {
	if named == (entryLocation{}) || named == tracked.route.location {
		return false
	}
	return !slices.ContainsFunc(g.listEntries(tracked.watch.Payment), func(entry snow.Entry) bool {
		return getEntryLocation(&entry) == named && (entry.Confidence > snow.Voted || entry.Confidence >= tracked.route.confidence)
	})
}

type unaskedCollection struct {
	tracked  *trackedPayment
	attested *collection
}

// chooseAttestors does not go by the lags for a contested payment, whose outcome comes at very different times.
func (g *Gateway) chooseAttestors(now time.Time, tracked *trackedPayment, attested *collection, isMeasured bool) choice {
	if tracked.isContested {
		return g.selector.chooseFirst(attested.order)
	}
	return g.selector.chooseFastest(now, attested.order, isMeasured)
}

func (g *Gateway) sendFieldsRequest(tracked *trackedPayment, attestors []protocol.ValidatorIndex) {
	if len(attestors) > 0 {
		g.config.Actions.Send(encodeAttestationRequest(tracked.watch.Payment), attestors...)
	}
}

// sendEntryRequests ends a tick. It asks for all of unasked once one of them is due.
func (g *Gateway) sendEntryRequests(now time.Time) {
	if g.areRequestsDue {
		for _, unasked := range g.unasked {
			tracked, attested, isMeasured := unasked.tracked, unasked.attested, g.selector.isMeasurementDue(now)
			attestors := attested.setChoice(g.chooseAttestors(now, tracked, attested, isMeasured))
			if attested.requestedAt, attested.isAskedAhead = now, true; isMeasured {
				g.selector.startMeasurement(now, tracked, attestors)
			}
			attested.namedEntry = tracked.route.location
			g.entryRequests.addEntry(g.config.Actions, &attested.namedEntry, attestors)
		}
		g.entryRequests.sendRequests(g.config.Actions)
	}
	clear(g.unasked)
	g.unasked, g.areRequestsDue = g.unasked[:0], false
}
