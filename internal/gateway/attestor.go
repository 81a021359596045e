package gateway

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// An attestation request is the signed fields of a payment, so that a gateway cannot pair one
// payment's ID with another's coin. The answer is an Attestations message.
const (
	attestationRequestSize = 1 + payment.FieldsSize

	// watchLifetime is how long an attestor waits for an outcome. A gateway asks again before it ends.
	watchLifetime = 8 * time.Second
	// expiryInterval is the time between two passes over all watches.
	expiryInterval = 500 * time.Millisecond
	// Each gateway can hold guaranteedWatches, and more while the total is below maxSharedWatches.
	guaranteedWatches = 1 << 10
	maxSharedWatches  = 1 << 17
)

// Attestor signs the outcomes that gateways ask for.
type Attestor struct {
	config     Config
	watchCount int
	counts     []int32          // by gateway
	queue      []*attestorWatch // in order of request; it holds resolved watches until nextExpiry
	nextExpiry time.Time
	// due holds the unsent outcomes by gateway, and dueGateways its keys in a deterministic order.
	due         map[protocol.ValidatorIndex][]payment.Outcome
	dueGateways []protocol.ValidatorIndex
}

type attestorWatch struct {
	finality.Watch
	attestor  *Attestor
	gateway   protocol.ValidatorIndex
	expiresAt time.Time
	watched   lane.Payment
}

// NewAttestor returns an Attestor.
func NewAttestor(config Config) *Attestor {
	return &Attestor{
		config: config, counts: make([]int32, len(config.Genesis.Validators)),
		due: map[protocol.ValidatorIndex][]payment.Outcome{},
	}
}

func encodeAttestationRequest(spend *lane.Payment) []byte {
	return spend.AppendFields(append(make([]byte, 0, attestationRequestSize), byte(wire.KindAttestationRequest)))
}

// HandleRequest starts to watch a payment for a gateway.
func (a *Attestor) HandleRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if len(message) != attestationRequestSize || (a.counts[from] >= guaranteedWatches && a.watchCount >= maxSharedWatches) {
		return
	}
	signed := payment.Signed{Payment: payment.DecodeFields((*[payment.FieldsSize]byte)(message[1:]))}
	watch := &attestorWatch{attestor: a, gateway: from, expiresAt: now.Add(watchLifetime), watched: lane.NewPayment(a.config.Genesis.NetworkID, &signed)}
	if existing := a.config.Watcher.FindWatch(&watch.watched, watch.isSameRequest); existing != nil {
		existing.Listener.(*attestorWatch).expiresAt = watch.expiresAt
		return
	}
	watch.Payment, watch.Listener = &watch.watched, watch
	a.watchCount, a.queue = a.watchCount+1, append(a.queue, watch)
	a.counts[from]++
	a.config.Watcher.Start(&watch.Watch)
}

func (w *attestorWatch) isSameRequest(watch *finality.Watch) bool {
	other, isAttestorWatch := watch.Listener.(*attestorWatch)
	return isAttestorWatch && other.gateway == w.gateway && other.watched.ID == w.watched.ID
}

// HandleOutcome implements finality.Listener.
func (w *attestorWatch) HandleOutcome(_ *finality.Watch, outcome payment.Outcome) {
	w.attestor.removeWatch(w)
	if outcome.Status != payment.StatusPending {
		w.attestor.queueOutcome(w.gateway, outcome)
	}
}

func (a *Attestor) queueOutcome(gateway protocol.ValidatorIndex, outcome payment.Outcome) {
	outcomes := a.due[gateway]
	if len(outcomes) == 0 {
		a.dueGateways = append(a.dueGateways, gateway)
	}
	a.due[gateway] = append(outcomes, outcome)
}

func (a *Attestor) removeWatch(watch *attestorWatch) {
	a.watchCount--
	a.counts[watch.gateway]--
}

// Tick sends the outcomes since the last tick, after the write-ahead log is durable (R4), and expires watches.
func (a *Attestor) Tick(now time.Time) {
	if !now.Before(a.nextExpiry) || now.Before(a.nextExpiry.Add(-expiryInterval)) { // The clock can step back.
		a.nextExpiry = now.Add(expiryInterval)
		a.expireWatches(now)
	}
	a.sendOutcomes()
}

func (a *Attestor) expireWatches(now time.Time) {
	a.queue = slices.DeleteFunc(a.queue, func(watch *attestorWatch) bool {
		if watch.IsActive() && now.After(watch.expiresAt) {
			a.config.Watcher.Cancel(&watch.Watch)
			a.removeWatch(watch)
		}
		return !watch.IsActive()
	})
}

// sendOutcomes cuts each gateway's outcomes into messages, and signs several messages at a time.
func (a *Attestor) sendOutcomes() {
	limit := min(maxOutcomesPerMessage, (a.config.MaxMessageBytes-maxAttestationsOverhead)/maxOutcomeSize)
	var groups [][]payment.Outcome
	var recipients []protocol.ValidatorIndex
	for _, gateway := range a.dueGateways {
		for group := range slices.Chunk(a.due[gateway], max(limit, 1)) {
			groups, recipients = append(groups, group), append(recipients, gateway)
		}
	}
	for first := 0; first < len(groups); first += maxMessagesPerRoot {
		signed := signAttestations(a.config.Genesis.NetworkID, a.config.Keyring, groups[first:min(first+maxMessagesPerRoot, len(groups))])
		for index := range signed {
			a.config.Actions.SendAfterSync(signed[index].Encode(), recipients[first+index])
		}
	}
	clear(a.due)
	a.dueGateways = a.dueGateways[:0]
}
