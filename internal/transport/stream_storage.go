package transport

import (
	"context"
	"sync"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// maxStreamStorageBytes bounds the stream messages that are not delivered yet.
	maxStreamStorageBytes = 512 << 20
	// requestLifetime is how long after a request its answer counts as requested.
	requestLifetime = 30 * time.Second
)

// isRequestKind marks the kinds that are the wire.KindSpec.Request of another.
var isRequestKind = func() (marks [256]bool) {
	for kind := range marks {
		marks[wire.Kind(kind).GetSpec().Request] = true
	}
	marks[0] = false
	return marks
}()

type requestKey struct {
	peer protocol.ValidatorIndex
	kind wire.Kind
}

// reservation is the storage of one inbound message. A peer has one stream, and so one reservation.
type reservation struct {
	isRequested bool
	startTime   time.Duration
	heldBytes   int
	closeStream context.CancelFunc
}

// streamStorage accounts for the bytes that have arrived, never for an announced size, and makes nobody wait.
// Beyond its limit it evicts the messages that nobody requested first, and among equals the one with the highest
// product of bytes and age. So a peer that stalls or floods displaces itself.
type streamStorage struct {
	limitBytes int

	mutex        sync.Mutex
	totalBytes   int
	reservations map[*reservation]struct{}
	requestTimes map[requestKey]time.Duration
}

func newStreamStorage(limitBytes int) *streamStorage {
	return &streamStorage{limitBytes: limitBytes, reservations: map[*reservation]struct{}{}, requestTimes: map[requestKey]time.Duration{}}
}

// recordRequest takes an outbound message whose kind has isRequestKind.
func (s *streamStorage) recordRequest(now time.Duration, message protocol.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range message.To {
		s.requestTimes[requestKey{index, wire.Kind(message.Payload[0])}] = now
	}
}

// openReservation starts a message, whose eviction calls closeStream. The caller must call releaseReservation.
func (s *streamStorage) openReservation(now time.Duration, from protocol.ValidatorIndex, kind wire.Kind, closeStream context.CancelFunc) *reservation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requestTime, hasRequest := s.requestTimes[requestKey{from, kind.GetSpec().Request}]
	opened := &reservation{isRequested: hasRequest && now-requestTime < requestLifetime, startTime: now, closeStream: closeStream}
	s.reservations[opened] = struct{}{}
	return opened
}

// growReservation adds byteCount to grown and reports whether it is still held.
func (s *streamStorage) growReservation(now time.Duration, grown *reservation, byteCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isHeld := s.reservations[grown]; !isHeld {
		return false
	}
	grown.heldBytes += byteCount
	for s.totalBytes += byteCount; s.totalBytes > s.limitBytes; {
		evicted := s.selectEviction(now)
		s.removeReservation(evicted)
		evicted.closeStream()
	}
	_, isHeld := s.reservations[grown]
	return isHeld
}

func (s *streamStorage) selectEviction(now time.Duration) (selected *reservation) {
	var highestCost float64
	for candidate := range s.reservations {
		cost := float64(candidate.heldBytes) * float64(max(now-candidate.startTime, 1))
		if selected == nil || (selected.isRequested && !candidate.isRequested) || (selected.isRequested == candidate.isRequested && cost > highestCost) {
			selected, highestCost = candidate, cost
		}
	}
	return selected
}

func (s *streamStorage) releaseReservation(released *reservation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeReservation(released)
}

func (s *streamStorage) removeReservation(removed *reservation) {
	s.totalBytes -= removed.heldBytes
	removed.heldBytes = 0
	delete(s.reservations, removed)
}
