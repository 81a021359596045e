package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/internal/wire"
)

// Contents is what Open found.
type Contents struct {
	// Records is a prefix of the appended records whose epoch is above the recovered checkpoint.
	Records []protocol.Record
	// Damage is non-nil if a synced record can be missing from Records.
	Damage error
}

// Open reads the log of a validator whose recovered checkpoint is given, and modifies no segment.
// Before it appends, the caller runs Resume, or Rebuild if the log is new or damaged.
func Open(options Options, checkpoint uint64) (*Log, Contents, error) {
	if err := disk.PrepareDirectory(options.FS, options.Directory); err != nil {
		return nil, Contents{}, err
	}
	log := &Log{options: options, droppedThrough: checkpoint}
	var contents Contents
	for index := range log.slots {
		file, err := segment.Open(options.FS, log.getSlotPath(index), options.Owner)
		if errors.Is(err, disk.ErrDamaged) {
			contents.Damage = err
			continue
		} else if err != nil {
			return nil, Contents{}, errors.Join(err, log.Close())
		}
		log.slots[index].file = file
		if stored := file.GetLabels()[labelStoredCheckpoint]; stored > checkpoint {
			contents.Damage = fmt.Errorf("checkpoint %d was stored, but recovery ends at checkpoint %d: %w", stored, checkpoint, disk.ErrDamaged)
		}
	}
	var err error
	if contents.Records, err = log.readRecords(); errors.Is(err, disk.ErrDamaged) {
		contents.Damage = errors.Join(contents.Damage, err)
	} else if err != nil {
		return nil, Contents{}, errors.Join(err, log.Close())
	}
	return log, contents, nil
}

// listLiveSlots returns, oldest first, the segments that can hold a record above droppedThrough.
// Older segments are never read, because a crash during their reuse leaves them damaged.
func (l *Log) listLiveSlots() ([]*slot, error) {
	var sequence uint64
	slotsBySequence := make(map[uint64]*slot, slotCount)
	for index := range l.slots {
		if file := l.slots[index].file; file != nil {
			slotsBySequence[file.GetLabels()[labelSequence]] = &l.slots[index]
			sequence = max(sequence, file.GetLabels()[labelSequence])
		}
	}
	var live []*slot
	for ; sequence > 0 && slotsBySequence[sequence] != nil; sequence-- {
		live = slices.Insert(live, 0, slotsBySequence[sequence])
		if live[0].file.GetLabels()[labelPreviousMaxEpoch] <= l.droppedThrough {
			return live, nil
		}
	}
	return nil, fmt.Errorf("write-ahead log segment %d, needed for the epochs above %d, is missing: %w", sequence, l.droppedThrough, disk.ErrDamaged)
}

func (l *Log) readRecords() ([]protocol.Record, error) {
	live, err := l.listLiveSlots()
	var records []protocol.Record
	var maxVoteEpoch uint64 // of records
	for _, next := range live {
		labels := next.file.GetLabels()
		if l.current != nil && uint64(l.current.file.GetEnd()) != labels[labelPreviousEnd] {
			return records, fmt.Errorf("write-ahead log segment %d ends at offset %d, expected %d: %w",
				labels[labelSequence]-1, l.current.file.GetEnd(), labels[labelPreviousEnd], disk.ErrDamaged)
		}
		l.current, next.maxEpoch = next, labels[labelPreviousMaxEpoch]
		frames, scanErr := next.file.Scan()
		for _, frame := range frames {
			if next.maxEpoch = max(next.maxEpoch, frame.Tag); frame.Tag <= l.droppedThrough && maxVoteEpoch <= frame.Tag+1 {
				continue
			}
			payload, err := next.file.ReadPayload(frame)
			if err != nil {
				return records, err
			}
			record := protocol.Record{Epoch: frame.Tag, Kind: wire.RecordKind(payload[0]), Payload: payload[1:]}
			// Earlier votes beyond the open epoch followed checkpoints that were lost, and that the network now replaces.
			if openEpoch := record.Epoch + 1; record.Kind == wire.RecordFreeze && maxVoteEpoch > openEpoch {
				records = slices.DeleteFunc(records, func(earlier protocol.Record) bool { return IsVote(earlier) && earlier.Epoch > openEpoch })
				maxVoteEpoch = openEpoch
			}
			if record.Epoch > l.droppedThrough {
				if records = append(records, record); IsVote(record) {
					maxVoteEpoch = max(maxVoteEpoch, record.Epoch)
				}
			}
		}
		if scanErr != nil {
			return records, scanErr
		}
	}
	return records, err
}

// IsVote is true for the records that are written only while their epoch is live.
func IsVote(record protocol.Record) bool {
	return !record.Kind.IsScoped() && record.Kind != wire.RecordScoped && record.Kind != wire.RecordStamp && record.Kind != wire.RecordChain &&
		record.Kind != wire.RecordSteadyClock
}

// Resume makes the records that Open returned durable and continues after them.
func (l *Log) Resume() error {
	l.updateSize()
	return l.current.file.Resume()
}

// Rebuild durably replaces the log with one that has a new ID and holds records. It is not atomic, so the
// stale mark must be durable first unless the validator has never run.
func (l *Log) Rebuild(records []protocol.Record) error {
	for index := slotCount - 1; index >= 0; index-- {
		var labels segment.Labels
		if index == 0 {
			labels[labelSequence] = uint64(rand.Uint32()|1)<<32 + 1
		}
		if err := l.recreateSlot(index, labels); err != nil {
			return err
		}
		l.slots[index].maxEpoch = 0
	}
	l.current = &l.slots[0]
	if err := l.Append(records); err != nil {
		return err
	}
	return l.Sync(l.droppedThrough)
}
