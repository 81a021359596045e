package storage

import (
	"cmp"
	"math"
	"time"
)

const (
	// keptImageCount keeps the previous image for the peers that are downloading it, and as a fallback for recovery.
	keptImageCount = 2
	// An older image stays for imageRequestLifetime after a peer's request, among at most maxImageCount images.
	imageRequestLifetime = 2 * time.Minute
	maxImageCount        = 4
	// maxRetainedCheckpoints bounds the file count and the memory of the log indexes: 36 hours of 2 s epochs.
	maxRetainedCheckpoints = 1 << 16
	// priorityHistoryCheckpoints is the history that outlasts the previous image: 10 minutes of 2 s epochs.
	priorityHistoryCheckpoints = 300
	// Pruning leaves 1/headroomDivisor of the cap free for what is written before it runs again.
	headroomDivisor = 32
	// The default cap holds retentionBytes of log and history, the key files, and capImageCount times an image: maxImageCount
	// stored ones, an unfinished one, and the log and history that accrue while a link at the log's rate transfers one.
	minDefaultCapBytes = 8 << 30
	retentionBytes     = 3 << 30
	capImageCount      = maxImageCount + 1 + 3
)

// getSegmentBytes returns the size of a log segment, which is the unit of pruning: 64 MiB under the default cap.
func (o *Options) getSegmentBytes() int64 {
	return min(cmp.Or(o.DiskCapBytes, minDefaultCapBytes)/96, 64<<20)
}

// getWALSegmentBytes returns the size of a write-ahead log segment: 2 MiB under the default cap.
func (o *Options) getWALSegmentBytes() int64 {
	return min(cmp.Or(o.DiskCapBytes, minDefaultCapBytes)/256, 2<<20)
}

// GetDiskCap returns Options.DiskCapBytes, or else the cap that follows from the size of the state. It does no I/O.
func (s *Store) GetDiskCap() int64 {
	return cmp.Or(s.options.DiskCapBytes, computeDefaultCap(s.images.keys.getSize(), s.images.getLargestSize()))
}

func computeDefaultCap(keyBytes, imageBytes int64) int64 {
	return max(minDefaultCapBytes, retentionBytes+keyBytes+capImageCount*imageBytes)
}

// pruneFiles removes what nothing can use, then the least valuable files until the disk cap holds. It never
// removes the newest image or a later checkpoint (R4). The caller holds logMutex.
func (s *Store) pruneFiles() error {
	if err := s.removeDownload(s.storedNumber.Load()); err != nil {
		return err
	}
	for {
		capBytes := s.GetDiskCap()
		isOverCap := s.GetDiskUsage() > capBytes-capBytes/headroomDivisor
		isRemoved, err := s.removeOneFile(isOverCap)
		if err != nil {
			return err
		}
		if isRemoved {
			continue
		}
		if usage := s.GetDiskUsage(); usage > capBytes {
			s.capWarningLimiter.Do(func() {
				s.options.Logger.Warn("the files that recovery needs exceed the disk cap; raise the cap", "usage_bytes", usage, "cap_bytes", capBytes)
			})
		}
		return nil
	}
}

// removeOneFile removes the first file that exists of those below. The steps from 3 on apply only over the cap.
//
//  1. an image older than the kept ones, unless a peer is downloading it
//  2. bundles and history beyond maxRetainedCheckpoints
//  3. history that is no longer indexed and is older than every bundle
//  4. bundles that precede the oldest image, and then that image if only a download keeps it
//  5. history that is no longer indexed, or is older than priorityHistoryCheckpoints
//  6. the previous image, after which step 4 frees its bundles
//  7. history that precedes the newest image
func (s *Store) removeOneFile(isOverCap bool) (isRemoved bool, err error) {
	images := s.images.listNumbers()
	if len(images) == 0 {
		return false, nil // recovery replays from the genesis
	}
	oldestImage, newestImage := images[0], images[len(images)-1]
	getNumberBefore := func(age uint64) uint64 { return max(s.storedNumber.Load(), age) - age }
	removeImage := func(keptCount int) (bool, error) {
		if len(images) <= keptCount {
			return false, nil
		}
		return true, s.images.removeImage(oldestImage)
	}
	removeBundles := func(limit uint64) (bool, error) { return s.log.RemoveOldestSegment(min(limit, oldestImage+1)) }
	removeHistory := func(limit uint64) (bool, error) {
		return s.history.GetLog().RemoveOldestSegment(min(limit, newestImage))
	}
	firstIndexed := s.history.GetFirstIndexedNumber()

	steps := []func() (bool, error){
		func() (bool, error) {
			for _, number := range images[:max(len(images)-keptImageCount, 0)] {
				if !s.images.isRequested(number) || number < getNumberBefore(maxRetainedCheckpoints) {
					return true, s.images.removeImage(number)
				}
			}
			return removeImage(maxImageCount)
		},
		func() (bool, error) { return removeBundles(getNumberBefore(maxRetainedCheckpoints)) },
		func() (bool, error) { return removeHistory(getNumberBefore(maxRetainedCheckpoints)) },
	}
	if isOverCap {
		steps = append(steps,
			func() (bool, error) { return removeHistory(min(firstIndexed, s.log.GetFirstNumber())) },
			func() (bool, error) { return removeBundles(math.MaxUint64) },
			func() (bool, error) { return removeImage(keptImageCount) },
			func() (bool, error) {
				return removeHistory(max(firstIndexed, getNumberBefore(priorityHistoryCheckpoints)))
			},
			func() (bool, error) { return removeImage(1) },
			func() (bool, error) { return removeHistory(math.MaxUint64) })
	}
	for _, step := range steps {
		if isRemoved, err = step(); isRemoved {
			break
		}
	}
	return isRemoved, err
}
