package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// Liars can make every validator serve at its limit with requests of a few bytes. So each limit but that
	// of a provider is a validator's share of a rate for the network, and at most maxServedBytesPerSecond.
	networkServedBytesPerSecond   = 256 << 20
	networkBackupBytesPerSecond   = 128 << 20
	networkUnleasedBytesPerSecond = 32 << 20
	maxServedBytesPerSecond       = 12 << 20
	// After an idle period, the upload of servedBurstDuration can be served at once, up to servedBurstBytes.
	servedBurstDuration = 16 * time.Second
	servedBurstBytes    = 1 << 20
	// minServedBytes is the charge for one request, and the least charge for one answer.
	minServedBytes = 32 << 10
	// requestLifetime is how long a request stays queued.
	requestLifetime = 11 * time.Second
	// maxServedBytes is the largest message that a host delivers.
	maxServedBytes = 64 << 20
)

// servingQueues separates certificates from bundles, because the epochs advance only with certificates.
type servingQueues struct {
	// certificates serves the lessees, and the peers that this validator is a provider of. unleasedCertificates serves the others.
	certificates, unleasedCertificates servingQueue
	// providedBundles serves peers within their quota. backupBundles serves them beyond it, and as a backup.
	providedBundles, backupBundles servingQueue
}

// servingQueue answers the peers that catch up. Requests and answers are both charged, and the peer with the
// lowest charge goes first, so a flood of requests delays only its senders. See journal/safety-review.md.
type servingQueue struct {
	bytesPerSecond int
	requesters     map[protocol.ValidatorIndex]*requester
	waiting        []*requester
	// nextAt is when the bytes served so far are paid off.
	nextAt          time.Time
	ignoredAt       time.Time
	lastAnswerBytes int
	isReading       bool
}

type requester struct {
	peer         protocol.ValidatorIndex
	numbers      []uint64
	requestedAt  time.Time
	chargedBytes int
}

// getUploadShare returns this validator's part of a rate for the network, in bytes per second.
func (r *Replica) getUploadShare(networkBytesPerSecond int) int {
	return min(maxServedBytesPerSecond, networkBytesPerSecond/len(r.peers))
}

func (r *Replica) initializeServing() {
	newQueue := func(networkBytesPerSecond int) servingQueue {
		return servingQueue{bytesPerSecond: r.getUploadShare(networkBytesPerSecond)}
	}
	r.serving = servingQueues{
		certificates: newQueue(networkServedBytesPerSecond), unleasedCertificates: newQueue(networkUnleasedBytesPerSecond),
		providedBundles: servingQueue{bytesPerSecond: maxServedBytesPerSecond}, backupBundles: newQueue(networkBackupBytesPerSecond),
	}
}

// chargeRequest ends all charges first if the upload is idle and no request has been ignored lately.
func (s *servingQueue) chargeRequest(now time.Time, from protocol.ValidatorIndex) *requester {
	if len(s.waiting) == 0 && !s.isReading && s.nextAt.Before(now) && now.Sub(s.ignoredAt) > requestLifetime {
		s.requesters = map[protocol.ValidatorIndex]*requester{}
	}
	sender := s.requesters[from]
	if sender == nil {
		sender = &requester{peer: from}
		s.requesters[from] = sender
	}
	sender.chargedBytes += minServedBytes
	return sender
}

// ignoreRequest only charges the sender, so that its later requests do not count as a first one.
func (s *servingQueue) ignoreRequest(now time.Time, from protocol.ValidatorIndex) {
	s.chargeRequest(now, from)
	s.ignoredAt = now
}

func (s *servingQueue) queueRequest(now time.Time, from protocol.ValidatorIndex, number uint64) {
	sender := s.chargeRequest(now, from)
	if len(sender.numbers) == 0 {
		s.waiting = append(s.waiting, sender)
	}
	if len(sender.numbers) <= bundleWindow && !slices.Contains(sender.numbers, number) {
		sender.numbers = append(sender.numbers, number)
	}
	sender.requestedAt = now
}

// takeRequest removes the next request, or returns nil if none waits or the limit allows no answer yet.
func (s *servingQueue) takeRequest(now time.Time) (next *requester, number uint64) {
	s.waiting = slices.DeleteFunc(s.waiting, func(candidate *requester) bool {
		if now.Sub(candidate.requestedAt) > requestLifetime {
			candidate.numbers = nil
		}
		return len(candidate.numbers) == 0
	})
	// A tie goes to the newest request, whose sender is the most likely to need the answer still.
	for _, candidate := range s.waiting {
		if next == nil || candidate.chargedBytes <= next.chargedBytes {
			next = candidate
		}
	}
	if next == nil || s.isReading {
		return nil, 0
	}
	// A first request does not wait until the last answer is paid off, which can take longer than requestLifetime.
	allowedBytes := min(servedBurstBytes, s.bytesPerSecond*int(servedBurstDuration/time.Second))
	if next.chargedBytes == minServedBytes {
		allowedBytes += s.lastAnswerBytes
	}
	if s.nextAt.Sub(now) > s.getUploadDuration(allowedBytes) {
		return nil, 0
	}
	if number, next.numbers = next.numbers[0], next.numbers[1:]; len(next.numbers) == 0 {
		s.waiting = slices.DeleteFunc(s.waiting, func(candidate *requester) bool { return candidate == next })
	}
	return next, number
}

func (s *servingQueue) getUploadDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(s.bytesPerSecond)
}

func (r *Replica) handleCertificateRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	if number := reader.ReadUvarint(); reader.Finish() != nil || number >= r.catchUp.highestNumber {
		return
	}
	queue := &r.serving.unleasedCertificates
	if _, isLessee := slices.BinarySearch(r.leases.GetLessees(r.epochs[0].number, r.epochs[1].number), from); isLessee || r.isProviderOf(from) {
		queue = &r.serving.certificates
	}
	// Requests arrive just after a tick. Only those that compete with others wait for the next one.
	if queue.queueRequest(now, from, 0); len(queue.waiting) == 1 {
		r.serveCertificates(now, queue)
	}
}

func (r *Replica) handleBundleRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	number := reader.ReadUvarint()
	if reader.Finish() != nil {
		return
	}
	switch isProvider := r.isProviderOf(from); {
	case isProvider && number <= r.header.Number && r.providers.usedBytes[from] < providerBurstBytes:
		r.serving.providedBundles.queueRequest(now, from, number)
	case isProvider || r.isBackupOf(now, from):
		r.serving.backupBundles.queueRequest(now, from, number)
	default:
		r.serving.backupBundles.ignoreRequest(now, from)
	}
}

func (q *servingQueues) hasRequests() bool {
	return len(q.certificates.waiting)+len(q.unleasedCertificates.waiting)+len(q.providedBundles.waiting)+len(q.backupBundles.waiting) > 0
}

func (r *Replica) tickServing(now time.Time) {
	r.serveCertificates(now, &r.serving.certificates)
	r.serveCertificates(now, &r.serving.unleasedCertificates)
	r.serveBundle(now, &r.serving.providedBundles)
	r.serveBundle(now, &r.serving.backupBundles)
}

func (r *Replica) serveCertificates(now time.Time, queue *servingQueue) {
	for next, _ := queue.takeRequest(now); next != nil; next, _ = queue.takeRequest(now) {
		r.serveMessage(now, queue, next, r.getCertificateMessage())
	}
}

func (r *Replica) serveBundle(now time.Time, queue *servingQueue) {
	if next, number := queue.takeRequest(now); next != nil {
		queue.isReading = true
		header := wire.NewMessage(wire.KindBundle, number, r.header.Number)
		store := r.config.Store
		r.output.StartJob(protocol.JobService, func() protocol.Completion {
			bundle, _ := store.ReadCheckpoint(number) // an empty bundle tells the peer to ask another
			if len(header)+len(bundle) > maxServedBytes {
				bundle = nil // it would be dropped, and the peer would never turn to an image
			}
			message := append(header, bundle...)
			return func(now time.Time) {
				queue.isReading = false
				if size := len(message) - len(header); size > 0 {
					r.output.Send(wire.NewMessage(wire.KindBundleNotice, number, uint64(size)), next.peer)
				}
				r.serveMessage(now, queue, next, message)
				if queue == &r.serving.providedBundles {
					r.providers.usedBytes[next.peer] += queue.lastAnswerBytes
				}
				r.serveBundle(now, queue)
			}
		})
	}
}

func (r *Replica) getCertificateMessage() []byte {
	state := &r.catchUp
	if state.highestMessage == nil && state.highest != nil {
		state.highestMessage = append([]byte{byte(wire.KindCertificate)}, state.highest.Encode()...)
	}
	return state.highestMessage
}

func (r *Replica) serveMessage(now time.Time, queue *servingQueue, receiver *requester, message []byte) {
	charge := max(len(message), minServedBytes)
	receiver.chargedBytes, queue.lastAnswerBytes = receiver.chargedBytes+charge, charge
	if queue.nextAt.Before(now) {
		queue.nextAt = now
	}
	queue.nextAt = queue.nextAt.Add(queue.getUploadDuration(charge))
	if len(message) > 0 {
		r.output.Send(message, receiver.peer)
	}
}
