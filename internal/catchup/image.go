package catchup

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// prunedAnswerCount peers must lack a bundle before the validator gives up on the log.
	prunedAnswerCount = 12
	// snapshotMarginCheckpoints is the time that peers get to finish writing an image.
	snapshotMarginCheckpoints = 32
	// replayPeriod is the time over which a voter measures its replay.
	replayPeriod = 15 * time.Second
	// A replay is slow if it needs over maxReplayPeriodCount further periods.
	maxReplayPeriodCount = 3
	// An image takes about imageAccountBytes for each account, and imageKeyBytes more for one that the genesis lacks.
	imageAccountBytes, imageKeyBytes = 8, 32
)

// replayRate measures the catch-up of a voter that is more than an image interval behind, as after a partition.
type replayRate struct {
	// startNumber is the applied checkpoint at the start of the first period.
	startNumber uint64
	// The other fields are about the current period.
	periodStartedAt          time.Time
	periodStartNumber        uint64
	bundleCount, bundleBytes uint64
	// isImageShorter is the result of the last period: the replay is slow, and an image has fewer bytes than the bundles that it skips.
	isImageShorter bool
}

func (d *Downloader) measureReplayRate(now time.Time) {
	rate, number, network := &d.replayRate, d.env.GetHeader().Number, d.config.Genesis
	lag, maxImageAge := d.highest.Number-number, uint64(network.ImageInterval)+snapshotMarginCheckpoints
	switch {
	case lag <= maxImageAge || !d.env.GetPermissions().CanVote || d.config.IsArchive:
		*rate = replayRate{}
	case rate.periodStartedAt.IsZero():
		*rate = replayRate{startNumber: number, periodStartedAt: now, periodStartNumber: number}
	case now.Sub(rate.periodStartedAt) >= replayPeriod:
		accountCount := uint64(d.env.GetHeader().AccountCount)
		imageBytes := imageAccountBytes*accountCount + imageKeyBytes*(accountCount-uint64(network.Accounts.Count))
		skippedBytes := (lag - maxImageAge) * (rate.bundleBytes / max(rate.bundleCount, 1))
		isSlow := lag > maxReplayPeriodCount*(number-rate.periodStartNumber)
		hasAppliedLiveEpochs := number >= rate.startNumber+protocol.LiveEpochCount // R16
		*rate = replayRate{
			startNumber: rate.startNumber, periodStartedAt: now, periodStartNumber: number,
			isImageShorter: isSlow && hasAppliedLiveEpochs && skippedBytes > imageBytes,
		}
	}
}

// needsSnapshot reports whether an image is the shorter way, or the only way, to catch up.
func (d *Downloader) needsSnapshot() bool {
	interval := uint64(d.config.Genesis.ImageInterval)
	nextImage := (d.env.GetHeader().Number/interval + 1) * interval
	pull := d.pulls[d.env.GetHeader().Number+1]
	isPruned := pull != nil && d.isPruned(pull)
	switch {
	case d.env.IsApplying():
		return false
	case d.highest.Number <= nextImage: // Only a restore from an archive gives an image between the intervals.
		return isPruned && d.isRecoveringWithoutQuorum()
	}
	return isPruned || d.PrefersImage() || d.replayRate.isImageShorter
}

// isRecoveringWithoutQuorum reports whether no certificate forms, and this validator does not vote or has lost its votes.
func (d *Downloader) isRecoveringWithoutQuorum() bool {
	return (!d.env.GetPermissions().CanVote || d.env.GetPermissions().NeedsApprovals) && d.highest.IsSuccessorOverdue(d.env.GetTime())
}

// isPruned reports whether the peers have pruned a bundle. A network without a quorum can have a single surviving log,
// so there one answer suffices once every holder has had the time to send the bundle.
func (d *Downloader) isPruned(pull *bundlePull) bool {
	requiredCount := min(prunedAnswerCount, d.config.Members.Parameters.FaultyCount+1)
	hasNoHolder := len(pull.senders)+pull.verifyingCount == 0 && d.env.GetTime().Sub(pull.startedAt) >= 2*requestLifetime
	if hasNoHolder && d.isRecoveringWithoutQuorum() {
		requiredCount = 1
	}
	return len(pull.prunedBy) >= requiredCount
}

// PrefersImage reports whether a start that is far behind should now leave the log for an image. A disk with
// checkpoints first applies those of its two live epochs, which show whether the network has kept its history (R16).
// A voter stays with the log unless that is slow: after an image it would lack the skipped payments.
func (d *Downloader) PrefersImage() bool {
	number := d.startNumber
	if number > 0 {
		number += protocol.LiveEpochCount
	}
	// After a state sync, the log comes first: there was no image, or the next one would be as old once it has arrived.
	isPermitted := !d.config.IsArchive && !d.config.FollowsStateSync && !d.env.GetPermissions().CanVote
	// An observer starts with the certificate of a boundary, and so applies checkpoints before it knows its lag.
	isAtStart := d.env.GetHeader().Number == number || d.config.IsObserver && d.env.GetHeader().Number > number
	return isPermitted && isAtStart && d.highest.Number > d.env.GetHeader().Number+uint64(d.config.Genesis.ImageInterval)+snapshotMarginCheckpoints
}

// IsAwaitingImage reports whether Env.RequestImage has been called. No further bundle is requested then.
func (d *Downloader) IsAwaitingImage() bool { return d.isAwaitingImage }

// HasLeftSlowReplay reports whether the request for an image has ended a voter's replay that was only slow.
func (d *Downloader) HasLeftSlowReplay() bool { return d.hasLeftSlowReplay }
