package api

import (
	"maps"
	"slices"
	"sync"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// observationBit separates the request IDs of observations from those of submissions.
const observationBit = 1 << 63

// observation is a request for the attestations of a payment that was submitted elsewhere. It counts as a query of its client.
type observation struct {
	id      payment.ID
	slot    *httplimit.ClientReservation
	replies chan<- gateway.Reply // has capacity for the reply
}

// observationTable holds the observations that await a reply. The zero value is ready.
type observationTable struct {
	mutex         sync.Mutex
	lastRequestID uint64
	open          map[uint64]observation
}

func (t *observationTable) addObservation(added observation) (requestID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.open == nil {
		t.open = map[uint64]observation{}
	}
	t.lastRequestID++
	t.open[t.lastRequestID|observationBit] = added
	return t.lastRequestID | observationBit
}

func (t *observationTable) takeObservation(requestID uint64) (taken observation, isOpen bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken, isOpen = t.open[requestID]
	delete(t.open, requestID)
	return taken, isOpen
}

func (t *observationTable) listRequestIDs() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.open))
}

// startObservation causes exactly one reply on replies, which has no attestations if a limit is reached.
func (s *Server) startObservation(observed *lane.Payment, query *saleQuery) {
	var slot *httplimit.ClientReservation
	if s.QueryQuota.AdmitRequest(query.client) {
		slot = s.QueryQuota.Waiting.AcquireSlot(query.client, query.cancel)
	}
	if slot == nil {
		query.replies <- gateway.Reply{Outcome: payment.Outcome{ID: observed.ID}}
		return
	}
	requestID := s.observations.addObservation(observation{id: observed.ID, slot: slot, replies: query.replies})
	if !s.config.Backend.Submit(gateway.Submission{
		RequestID: requestID, Payment: observed, Attestors: query.attestors, CertificateClock: query.certificateClock,
		Deadline: query.deadline.Add(attestationTimeout), IsCancelled: query.isEnded, IsObservation: true,
	}) {
		s.completeObservation(&gateway.Reply{RequestID: requestID})
	}
}

func (s *Server) completeObservation(reply *gateway.Reply) {
	if taken, isOpen := s.observations.takeObservation(reply.RequestID); isOpen {
		taken.slot.ReleaseAmount()
		reply.Outcome.ID = taken.id
		taken.replies <- *reply
	}
}
