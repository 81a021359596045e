package catchup

import (
	"cmp"
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A bundle request is a checkpoint number. Its answer is that number, the sender's applied checkpoint,
// and the bundle, which is empty if the sender does not have it. A bundle is preceded by a notice with
// the number and the size. The notice is a datagram, so it tells a slow transfer from a silent peer.
const (
	bundleWindow = 8
	// bundleHedgeDelay is the timeout for a notice.
	bundleHedgeDelay = 700 * time.Millisecond
	// repeatInterval is the least time between two requests for one bundle to a peer that has sent no notice.
	repeatInterval = 3 * bundleHedgeDelay
	// After a notice, the timeout adds the transfer at half the rate of the last download, but at least
	// minBytesPerSecond, up to maxFirstTimeout. It doubles with each other open transfer of the bundle,
	// since every copy slows the rest, up to maxTransferTimeout.
	minBytesPerSecond  = 1 << 20
	maxFirstTimeout    = 4 * time.Second
	maxTransferTimeout = 32 * time.Second
	// providerSilenceTimeout is the age of its last reply at which a provider counts as down.
	providerSilenceTimeout = 3 * probeInterval
	// overduePenalty is how long a provider is asked last after a timeout.
	overduePenalty = time.Minute
)

// bundlePull is the download of one bundle.
type bundlePull struct {
	// sources have been asked and have not answered. Their answers are accepted however late they are.
	sources []protocol.ValidatorIndex
	// senders are the sources that have sent a notice.
	senders, prunedBy []protocol.ValidatorIndex
	askedAt           map[protocol.ValidatorIndex]time.Time
	lastSource        protocol.ValidatorIndex
	startedAt         time.Time
	// isWaiting means that a timeout runs from waitingSince, the time of the last request or notice.
	isWaiting    bool
	waitingSince time.Time
	// noticedBytes is the size in that notice, or 0 after a request.
	noticedBytes   int
	verifyingCount int
	// latestNoticedBytes is the size in the latest notice, also after a further request.
	latestNoticedBytes int
}

// downloadBundles requests the missing bundles of the window. Only the lowest one is requested again after
// a timeout: the others share its link, so they are late whenever that link is slow.
func (d *Downloader) downloadBundles(now time.Time) {
	isLowest := true
	for number := d.env.GetHeader().Number + 1; number <= min(d.highest.Number, d.env.GetHeader().Number+bundleWindow); number++ {
		if d.bundles[number] != nil {
			continue
		}
		d.probeProviders(now)
		pull := d.pulls[number]
		if pull == nil {
			pull = &bundlePull{askedAt: map[protocol.ValidatorIndex]time.Time{}, startedAt: now}
			d.pulls[number] = pull
		}
		if pull.verifyingCount == 0 && (!pull.isWaiting || (isLowest && (d.isOverdue(now, pull) || d.isSearchingForHolder(now, pull)))) {
			d.requestBundle(now, pull, number)
		}
		isLowest = false
	}
}

// isSearchingForHolder reports whether the next backup is asked in each tick. That applies in a stalled network, where many
// are down, from the first answer that the bundle is pruned until any notice. The timeouts would delay isPruned by over 10 s.
func (d *Downloader) isSearchingForHolder(now time.Time, pull *bundlePull) bool {
	return len(pull.prunedBy) > 0 && pull.latestNoticedBytes == 0 && d.findOwnProvider(pull.lastSource) == nil && d.highest.IsSuccessorOverdue(now)
}

// isOverdue restarts the timeout of a transfer whenever another bundle arrives, which shows that the link was busy.
func (d *Downloader) isOverdue(now time.Time, pull *bundlePull) bool {
	timeout := bundleHedgeDelay
	if pull.noticedBytes > 0 {
		bytesPerSecond := max(minBytesPerSecond, d.downloadBytesPerSecond/2)
		timeout = min(timeout+time.Duration(d.limitNoticedBytes(pull.noticedBytes))*time.Second/time.Duration(bytesPerSecond), maxFirstTimeout)
		for range len(pull.senders) - 1 {
			timeout = min(2*timeout, maxTransferTimeout)
		}
	}
	return now.Sub(pull.waitingSince) >= timeout && (len(pull.senders) == 0 || now.Sub(d.downloadedAt) >= timeout)
}

// limitNoticedBytes keeps a false notice from extending its sender's timeout. The limit follows from
// the median notice of the window, and from the batches that this validator holds of a live epoch.
func (d *Downloader) limitNoticedBytes(noticedBytes int) int {
	const maxSizeFactor = 8
	var sizes []int
	for _, pull := range d.pulls {
		if pull.latestNoticedBytes > 0 {
			sizes = append(sizes, pull.latestNoticedBytes)
		}
	}
	if len(sizes) == 0 {
		return noticedBytes
	}
	slices.Sort(sizes)
	expectedBytes := max(sizes[len(sizes)/2], d.env.CountEpochBytes())
	return min(noticedBytes, maxSizeFactor*expectedBytes)
}

func (d *Downloader) requestBundle(now time.Time, pull *bundlePull, number uint64) {
	if last := d.findOwnProvider(pull.lastSource); last != nil && pull.isWaiting {
		last.overdueAt = now
	}
	source, isFound := d.chooseSource(now, pull, number)
	if !isFound {
		return
	}
	if !slices.Contains(pull.sources, source) {
		pull.sources = append(pull.sources, source)
	}
	pull.askedAt[source], pull.lastSource = now, source
	pull.isWaiting, pull.waitingSince, pull.noticedBytes = true, now, 0
	d.config.Actions.Send(wire.NewMessage(wire.KindBundleRequest, number), source)
}

// chooseSource turns to the non-members and the backups if no provider can be asked, and half of the time if all have had a timeout.
func (d *Downloader) chooseSource(now time.Time, pull *bundlePull, number uint64) (source protocol.ValidatorIndex, isFound bool) {
	best := d.chooseProvider(now, pull, number)
	isProbed := now.Sub(pull.startedAt) >= bundleHedgeDelay // Until then, replies to the first probe can be missing.
	if isProbed && (best == nil || (best.getPenalty(now) > 0 && d.config.Random.IntN(2) == 0)) {
		if holder, isUsable := d.chooseNonMember(now, pull, number); isUsable {
			return holder, true
		}
		if backup, isUsable := d.chooseBackup(now, pull); isUsable {
			return backup, true
		}
	}
	if best == nil {
		return 0, false
	}
	return best.index, true
}

// canAsk allows a repeated request to a peer, since the request or the answer can be lost.
func (d *Downloader) canAsk(now time.Time, pull *bundlePull, peer protocol.ValidatorIndex) bool {
	interval := repeatInterval
	if slices.Contains(pull.senders, peer) {
		interval = requestLifetime
	}
	return peer != d.config.Self && !d.env.IsFaulty(peer) && now.Sub(pull.askedAt[peer]) >= interval
}

func (p *provider) getPenalty(now time.Time) time.Duration {
	return max(0, overduePenalty-now.Sub(p.overdueAt))
}

// chooseProvider selects among the providers that run and have applied the checkpoint. It prefers
// those without a recent timeout, and then those with the fewest open requests.
func (d *Downloader) chooseProvider(now time.Time, pull *bundlePull, number uint64) (best *provider) {
	var bestCount int
	providers := d.providers
	for position := range providers {
		candidate := &providers[(uint64(position)+number)%uint64(len(providers))] // The rotation spreads the use of the quotas.
		if !d.canAsk(now, pull, candidate.index) || now.Sub(candidate.heardAt) > providerSilenceTimeout || d.appliedNumbers[candidate.index] < number {
			continue
		}
		openCount := d.countOpenRequests(candidate.index)
		if best == nil || cmp.Or(cmp.Compare(candidate.getPenalty(now), best.getPenalty(now)), cmp.Compare(openCount, bestCount)) < 0 {
			best, bestCount = candidate, openCount
		}
	}
	return best
}

func (d *Downloader) countOpenRequests(source protocol.ValidatorIndex) (count int) {
	for _, pull := range d.pulls {
		if slices.Contains(pull.sources, source) {
			count++
		}
	}
	return count
}

// chooseBackup tries one random backup, which is any validator while no certificates form.
// It leaves providers to chooseProvider, which knows whether they run.
func (d *Downloader) chooseBackup(now time.Time, pull *bundlePull) (source protocol.ValidatorIndex, isFound bool) {
	source = d.assignment.listBackups(d.config.Self, d.highest.Number)[d.config.Random.IntN(backupCount)]
	if d.highest.IsSuccessorOverdue(now) {
		source = protocol.ValidatorIndex(d.config.Random.IntN(len(d.config.Members.Validators)))
	}
	return source, d.findOwnProvider(source) == nil && d.canAsk(now, pull, source)
}

// findOpenPull returns the download of checkpoint number if it awaits an answer from peer.
func (d *Downloader) findOpenPull(peer protocol.ValidatorIndex, number uint64) *bundlePull {
	if pull := d.pulls[number]; pull != nil && d.bundles[number] == nil && slices.Contains(pull.sources, peer) && !d.env.IsFaulty(peer) {
		return pull
	}
	return nil
}

func (d *Downloader) handleBundleNotice(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	number, size := reader.ReadUvarint(), reader.ReadInt(maxServedBytes)
	pull := d.findOpenPull(from, number)
	if reader.Finish() != nil || pull == nil || slices.Contains(pull.senders, from) {
		return
	}
	pull.isWaiting, pull.waitingSince, pull.noticedBytes = true, now, size
	pull.senders, pull.latestNoticedBytes = append(pull.senders, from), size
}

func (d *Downloader) handlePulledBundle(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	number, peerApplied, encoded := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadRemaining()
	pull := d.findOpenPull(from, number)
	if reader.HasFailed() || pull == nil {
		return
	}
	isSender := func(peer protocol.ValidatorIndex) bool { return peer == from }
	pull.sources, pull.senders = slices.DeleteFunc(pull.sources, isSender), slices.DeleteFunc(pull.senders, isSender)
	if len(encoded) == 0 {
		// The fault bound does not cover non-members, so they count only where one answer suffices.
		if peerApplied >= number && !slices.Contains(pull.prunedBy, from) && (d.isMember(from) || d.isRecoveringWithoutQuorum()) {
			pull.prunedBy = append(pull.prunedBy, from)
		}
		if from == pull.lastSource {
			pull.isWaiting = false
		}
		return
	}
	pull.verifyingCount++
	config, members := &d.config, d.config.Membership.GetConfiguration(number)
	d.config.Actions.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		bundle, err := checkpoint.DecodeBundle(members, config.Cache, encoded)
		isValid := err == nil && bundle.Certificate.Epoch == number && d.verifyCertificate(members, bundle.Certificate)
		return func(now time.Time) {
			pull.verifyingCount--
			switch {
			case d.hasOtherSigners(members, number):
				pull.isWaiting = false
			case isValid:
				duration := max(now.Sub(pull.askedAt[from]), time.Millisecond)
				d.downloadedAt, d.downloadBytesPerSecond = now, int(float64(len(encoded))/duration.Seconds())
				d.replayRate.bundleCount++
				d.replayRate.bundleBytes += uint64(len(encoded))
				d.AddBundle(now, bundle)
			default:
				d.env.MarkFaulty(from)
				pull.isWaiting = false
			}
		}
	})
}
