package replica

import "time"

const (
	// replayPeriod exceeds recovery.StalledNetworkTimeout, so a period ends only if the others certify checkpoints without this validator.
	replayPeriod = 15 * time.Second
	// A replay is slow if it needs over maxReplayPeriodCount further periods.
	maxReplayPeriodCount = 3
	// An image takes about imageAccountBytes for each account, and imageKeyBytes more for one that the genesis lacks.
	imageAccountBytes, imageKeyBytes = 8, 32
)

// replayRate measures the catch-up of a voter that is more than an image interval behind, as after a partition.
type replayRate struct {
	startNumber uint64 // the applied checkpoint at the start of the first period
	// The other fields are about the current period.
	periodStartedAt          time.Time
	periodStartNumber        uint64
	bundleCount, bundleBytes uint64
	// isImageShorter is the result of the last period: the replay is slow, and an image has fewer bytes than the bundles that it skips.
	isImageShorter bool
}

func (r *Replica) measureReplayRate(now time.Time) {
	rate, number, network := &r.catchUp.replayRate, r.header.Number, r.config.Genesis
	lag, maxImageAge := r.catchUp.highestNumber-number, uint64(network.ImageInterval)+snapshotMarginCheckpoints
	switch {
	case lag <= maxImageAge || !r.isVoting() || r.config.IsArchive || r.isCertificateOverdue(now):
		*rate = replayRate{}
	case r.members.Parameters.CountCoveringReplies() >= r.members.Parameters.Quorum: // A bare quorum could not answer the stale test after an image.
	case rate.periodStartedAt.IsZero():
		*rate = replayRate{startNumber: number, periodStartedAt: now, periodStartNumber: number}
	case now.Sub(rate.periodStartedAt) >= replayPeriod:
		accountCount := uint64(r.header.AccountCount)
		imageBytes := imageAccountBytes*accountCount + imageKeyBytes*(accountCount-uint64(network.Accounts.Count))
		skippedBytes := (lag - maxImageAge) * (rate.bundleBytes / max(rate.bundleCount, 1))
		isSlow := lag > maxReplayPeriodCount*(number-rate.periodStartNumber)
		hasAppliedLiveEpochs := number >= rate.startNumber+uint64(len(r.epochs)) // R16
		*rate = replayRate{
			startNumber: rate.startNumber, periodStartedAt: now, periodStartNumber: number,
			isImageShorter: isSlow && hasAppliedLiveEpochs && skippedBytes > imageBytes,
		}
	}
}
