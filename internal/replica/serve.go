package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// Liars can make every validator serve at its limit with requests of a few bytes. So each limit but that
	// of a provider is a validator's share of a rate for the network, and at most maxServedBytesPerSecond.
	networkServedBytesPerSecond   = 256 << 20
	networkBackupBytesPerSecond   = 128 << 20
	networkUnleasedBytesPerSecond = 4 << 20
	networkPulledBytesPerSecond   = 32 << 20
	maxServedBytesPerSecond       = 12 << 20
	// After an idle period, the upload of servedBurstDuration can be served at once, up to servedBurstBytes.
	servedBurstDuration = 16 * time.Second
	servedBurstBytes    = 1 << 20
	// minServedBytes is the charge for one request, and the least charge for one answer.
	minServedBytes = 32 << 10
	// requestLifetime is how long a request stays queued.
	requestLifetime = 11 * time.Second
	// repeatedBundleDelay is the least time between two copies of a bundle to one peer. An honest one waits for repeatInterval.
	repeatedBundleDelay = 500 * time.Millisecond
	// maxServedBytes is the largest message that a host delivers.
	maxServedBytes = 64 << 20
)

// servingQueues separates certificates from bundles, because the epochs advance only with certificates.
type servingQueues struct {
	// certificates serves the lessees, and the peers that this validator is a provider of. unleasedCertificates serves the others.
	certificates, unleasedCertificates *servingQueue
	// providedBundles serves peers within their quota. backupBundles serves them beyond it, and as a backup.
	providedBundles, backupBundles *servingQueue
	// lastBundles holds the latest bundle of each peer that this validator is a provider of.
	lastBundles map[protocol.ValidatorIndex]servedBundle
	// checkpointParts is served by the coordinator.
	checkpointParts *checkpoint.RequestQueue
	pulls           pullQueues
	laneRateQuota   laneRateQuota
}

type servedBundle struct {
	number   uint64
	servedAt time.Time
}

// servingQueue holds the checkpoint numbers that peers ask for while they catch up. See journal/safety-review.md.
type servingQueue = peerbudget.Queue[uint64]

// getUploadShare returns this validator's part of a rate for the network, in bytes per second.
func (r *Replica) getUploadShare(networkBytesPerSecond int) int {
	return min(maxServedBytesPerSecond, networkBytesPerSecond/r.members.CountBudgetedValidators())
}

func (r *Replica) initializeServing() {
	newQueue := func(bytesPerSecond int) *servingQueue {
		return peerbudget.NewQueue[uint64](peerbudget.QueueLimits{
			BytesPerSecond: bytesPerSecond, BurstBytes: min(servedBurstBytes, bytesPerSecond*int(servedBurstDuration/time.Second)),
			RequestBytes: minServedBytes, MaxPeerRequests: bundleWindow + 1, Lifetime: requestLifetime,
		})
	}
	r.serving = servingQueues{
		certificates:         newQueue(r.getUploadShare(networkServedBytesPerSecond)),
		unleasedCertificates: newQueue(r.getUploadShare(networkUnleasedBytesPerSecond)),
		providedBundles:      newQueue(maxServedBytesPerSecond),
		backupBundles:        newQueue(r.getUploadShare(networkBackupBytesPerSecond)),
		lastBundles:          map[protocol.ValidatorIndex]servedBundle{},
		checkpointParts:      checkpoint.NewRequestQueue(r.members.CountBudgetedValidators()),
		pulls:                r.newPullQueues(),
		laneRateQuota:        r.newLaneRateQuota(),
	}
}

func (r *Replica) handleCertificateRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	if number := reader.ReadUvarint(); reader.Finish() != nil || number >= r.catchUp.highestNumber {
		return
	}
	queue := r.serving.unleasedCertificates
	if _, isLessee := slices.BinarySearch(r.leases.GetLessees(r.epochs[0].number, r.epochs[1].number), from); isLessee || r.isProviderOf(from) {
		queue = r.serving.certificates
	}
	// Requests arrive just after a tick. Only those that compete with others wait for the next one.
	if queue.AddRequest(now, from, 0, 0); queue.CountWaiting() == 1 {
		r.serveCertificates(now, queue)
	}
}

func (r *Replica) handleBundleRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	number := reader.ReadUvarint()
	if last := r.serving.lastBundles[from]; reader.Finish() != nil || (number == last.number && now.Sub(last.servedAt).Abs() < repeatedBundleDelay) {
		return
	}
	switch isProvider := r.isProviderOf(from); {
	case r.isBundleOverQuota(now, from, number):
	case isProvider && number <= r.header.Number && r.providers.usedBytes[from] < providerBurstBytes:
		r.serving.providedBundles.AddRequest(now, from, number, 0)
	case isProvider || r.isBackupOf(now, from):
		r.serving.backupBundles.AddRequest(now, from, number, 0)
	default:
		r.serving.backupBundles.IgnoreRequest(now, from)
	}
}

func (q *servingQueues) hasRequests() bool {
	return q.certificates.CountWaiting()+q.unleasedCertificates.CountWaiting()+
		q.providedBundles.CountWaiting()+q.backupBundles.CountWaiting()+q.checkpointParts.CountWaiting()+
		q.pulls.withinShare.CountWaiting()+q.pulls.beyondShare.CountWaiting() > 0
}

func (r *Replica) tickServing(now time.Time) {
	r.tickLaneRateQuota(now)
	r.servePulls(now, r.serving.pulls.withinShare)
	r.servePulls(now, r.serving.pulls.beyondShare)
	r.serveCertificates(now, r.serving.certificates)
	r.serveCertificates(now, r.serving.unleasedCertificates)
	r.serveBundle(now, r.serving.providedBundles)
	r.serveBundle(now, r.serving.backupBundles)
}

func (r *Replica) serveCertificates(now time.Time, queue *servingQueue) {
	for peer, _, isFound := queue.TakeRequest(now); isFound; peer, _, isFound = queue.TakeRequest(now) {
		message := r.getCertificateMessage()
		if queue.ChargeAnswer(now, len(message)); len(message) > 0 {
			r.output.Send(message, peer)
		}
	}
}

func (r *Replica) serveBundle(now time.Time, queue *servingQueue) {
	if peer, number, isFound := queue.TakeRequest(now); isFound {
		header := wire.NewMessage(wire.KindBundle, number, r.header.Number)
		store := r.config.Store
		r.output.StartJob(protocol.JobService, func() protocol.Completion {
			bundle, _ := store.ReadCheckpoint(number) // an empty bundle tells the peer to ask another
			if len(header)+len(bundle) > maxServedBytes {
				bundle = nil // it would be dropped, and the peer would never turn to an image
			}
			message := append(header, bundle...)
			return func(now time.Time) {
				if size := len(message) - len(header); size > 0 {
					r.output.Send(wire.NewMessage(wire.KindBundleNotice, number, uint64(size)), peer)
				}
				r.output.Send(message, peer)
				if r.isBundleMetered(now, number) {
					r.serving.laneRateQuota.usedBytes.Charge(peer, len(message))
				}
				if chargedBytes := queue.ChargeAnswer(now, len(message)); queue == r.serving.providedBundles {
					r.providers.usedBytes[peer] += chargedBytes
					r.serving.lastBundles[peer] = servedBundle{number, now}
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
