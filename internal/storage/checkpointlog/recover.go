package checkpointlog

import (
	"cmp"
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
)

// Damage describes durable entries that Open could not find.
type Damage struct {
	// Number is the first lost number.
	Number uint64
	Cause  error
}

// Open indexes the log and modifies no segment. The log is readable at once, and writable after Resume.
func Open(options Options) (*Log, []Damage, error) {
	if err := disk.PrepareDirectory(options.FS, options.Directory); err != nil {
		return nil, nil, err
	}
	firstNumbers, err := disk.ListNumbers(options.FS, options.Directory, fileSuffix)
	if err != nil {
		return nil, nil, err
	}
	log := &Log{options: options}
	var damages []Damage
	for _, firstNumber := range firstNumbers {
		opened := &logSegment{firstNumber: firstNumber}
		log.segments = append(log.segments, opened)
		skipped, err := log.scanSegment(opened)
		if damages = append(damages, skipped...); errors.Is(err, disk.ErrDamaged) {
			opened.isDamaged = true
			damages = append(damages, Damage{Number: opened.getNextNumber(), Cause: err})
		} else if err != nil {
			return nil, nil, errors.Join(err, log.Close())
		}
	}
	return log, damages, nil
}

// scanSegment returns the damage that valid entries follow. Damage at the end of the segment is its error.
func (l *Log) scanSegment(opened *logSegment) (skipped []Damage, err error) {
	path := l.getPath(opened.firstNumber)
	if opened.file, err = segment.Open(l.options.FS, path, l.options.Owner); err != nil {
		return nil, err
	}
	opened.sizeBytes = opened.file.GetSize()
	for {
		frames, scanErr := opened.file.Scan()
		for _, frame := range frames {
			if expected := opened.getNextNumber(); frame.Tag != expected {
				opened.file.Rewind(frame)
				return skipped, fmt.Errorf("%s holds checkpoint %d, expected %d: %w", path, frame.Tag, expected, disk.ErrDamaged)
			}
			opened.frames = append(opened.frames, frame)
		}
		if !errors.Is(scanErr, disk.ErrDamaged) {
			return skipped, scanErr
		}
		if frames, err = opened.file.SkipDamage(opened.getNextNumber(), opened.firstNumber+maxSegmentEntries); len(frames) == 0 {
			return skipped, cmp.Or(err, scanErr)
		}
		skipped = append(skipped, Damage{Number: opened.getNextNumber(), Cause: scanErr})
		opened.frames = append(opened.frames, frames...)
	}
}

// Resume durably discards the entries from nextNumber on and the damage at the end of each segment,
// and makes the remaining entries durable. It must not run concurrently with a read.
func (l *Log) Resume(nextNumber uint64) error {
	for index := len(l.segments) - 1; index >= 0; index-- {
		resumed := l.segments[index]
		keptCount := len(resumed.frames)
		for keptCount > 0 && (resumed.frames[keptCount-1].Tag >= nextNumber || resumed.frames[keptCount-1].IsLost()) {
			keptCount--
		}
		if keptCount == 0 {
			if err := l.removeSegment(index); err != nil {
				return err
			}
			continue
		}
		if keptCount < len(resumed.frames) {
			resumed.file.Rewind(resumed.frames[keptCount])
			resumed.frames = resumed.frames[:keptCount]
		}
		if resumed.isDamaged || resumed.file.CountUnsyncedBytes() != 0 || index == len(l.segments)-1 {
			if err := resumed.file.Resume(); err != nil {
				return err
			}
		}
	}
	return disk.SyncDirectory(l.options.FS, l.options.Directory)
}
