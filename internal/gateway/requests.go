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
//
// First requests wait until one of them is due, and then share one datagram to each attestor.
const (
	attestationRequestSize = 1 + payment.FieldsSize
	// maxEntryRequestBytes is below the smallest datagram.
	maxEntryRequestBytes = 440
	// Up to maxEarlyCount payments that still wait for an entry join those datagrams, and so need none later. A gateway
	// with more of them has a due request in most ticks anyway.
	maxEarlyCount = 8
	// maxNamingValidatorCount is the size of the largest network whose requests name entries.
	maxNamingValidatorCount = 8 * maxAskedCount
)

// canNameEntries is false where a request datagram rarely covers more than a few payments. Names would save no
// datagram there, and would let a faulty gateway order answers of seven times the size of its requests.
func (c *Config) canNameEntries() bool {
	return c.Members.CountBudgetedValidators() <= maxNamingValidatorCount
}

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

func (r *entryRequests) AddEntry(actions *protocol.Actions, location *entryLocation, attestors []protocol.ValidatorIndex) {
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
// A first request ahead of the outcome only joins unasked or early.
func (g *Gateway) requestAttestations(now time.Time, tracked *trackedPayment) {
	// A payment without an entry makes no request due, so that an overload does not multiply the attestors' traffic.
	if !tracked.hasOutcome && !tracked.route.hasSeenEntry() {
		g.addEarlyRequests(tracked)
		return
	}
	for _, waiting := range tracked.requests {
		attested := waiting.attested
		switch {
		case attested == nil:
			continue
		case attested.requestedAt.IsZero() && tracked.hasOutcome:
			attested.requestedAt = now
			g.sendFieldsRequest(tracked, attested.setChoice(g.chooseAttestors(now, tracked, attested, false)))
		case attested.requestedAt.IsZero():
			g.unasked = append(g.unasked, unaskedCollection{tracked, attested})
			// A request can wait for later ones and share their datagrams, until two rounds remain.
			dueRound := g.config.Members.Parameters.Beta - 2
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

// addEarlyRequests does nothing if the sample is the whole network, because every request then shares the datagram of a status.
func (g *Gateway) addEarlyRequests(tracked *trackedPayment) {
	parameters, forwarded := &g.config.Members.Parameters, &tracked.route
	if parameters.IsSampleComplete() || len(g.early) > maxEarlyCount || !forwarded.isQueued() || forwarded.isBehindGap {
		return
	}
	for _, waiting := range tracked.requests {
		if attested := waiting.attested; attested != nil && attested.requestedAt.IsZero() {
			g.early = append(g.early, unaskedCollection{tracked, attested})
		}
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

// sendFirstRequests ends a tick. It asks for all of unasked, and for early, once one of unasked is due.
func (g *Gateway) sendFirstRequests(now time.Time) {
	if g.areRequestsDue {
		if len(g.early) <= maxEarlyCount {
			g.unasked = append(g.unasked, g.early...)
		}
		for _, unasked := range g.unasked {
			g.sendFirstRequest(now, unasked.tracked, unasked.attested)
		}
		g.entryRequests.sendRequests(g.config.Actions)
	}
	clear(g.unasked)
	clear(g.early)
	g.unasked, g.early, g.areRequestsDue = g.unasked[:0], g.early[:0], false
}

func (g *Gateway) sendFirstRequest(now time.Time, tracked *trackedPayment, attested *collection) {
	isMeasured := !tracked.isContested && g.selector.isMeasurementDue(now)
	attestors := attested.setChoice(g.chooseAttestors(now, tracked, attested, isMeasured))
	if attested.requestedAt, attested.isAskedAhead = now, !tracked.isContested; isMeasured {
		g.selector.startMeasurement(now, tracked, attestors)
	}
	if tracked.isContested || !tracked.route.hasSeenEntry() || !g.config.canNameEntries() {
		g.config.Actions.SendAfterSync(encodeAttestationRequest(tracked.watch.Payment), attestors...)
		return
	}
	attested.namedEntry = tracked.route.location
	g.entryRequests.AddEntry(g.config.Actions, &attested.namedEntry, attestors)
}
