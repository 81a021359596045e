// Package epochs records what validators see of each epoch and its checkpoint, so that a summary can show why a run was slow.
// A Recorder reads only a replica's output and status, so processes and the simulator share it.
package epochs

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
)

const (
	// HTTPPath is where a validator of the lab serves Recorder.ListEpochs.
	HTTPPath = "/lab/epochs"
	// maxEpochCount covers the longest phase of a fleet.
	maxEpochCount = 8192
	// An entry is a duplicate if its payment has had another one since up to duplicateCheckpointCount checkpoints.
	duplicateCheckpointCount = 4
)

// Epoch is what one or several validators saw of an epoch and its checkpoint.
type Epoch struct {
	Number uint64 `json:"number"`
	// Batchers and EntryCounts are by lane.
	Batchers    []protocol.ValidatorIndex `json:"batchers"`
	EntryCounts []int                     `json:"entry_counts"`
	// DuplicateCount of the entries repeat the payment of an earlier entry.
	DuplicateCount int `json:"duplicate_count"`
	AppliedCount   int `json:"applied_count"`
	VetoCount      int `json:"veto_count"`
	// ApplyTimesMillis has the Unix time at which each validator applied the checkpoint.
	ApplyTimesMillis []int64 `json:"apply_times_ms,omitempty"`
	// Views has the highest view of each validator that took part in the agreement.
	Views []uint32 `json:"views,omitempty"`
}

// Recorder follows one replica. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	// epochs has consecutive numbers, and ends with the closing and the open epoch.
	epochs []Epoch
	// seenIDs holds the ID prefixes of the entries between two checkpoints, newest first.
	// The high half of a prefix is its hash, and the low half its position.
	seenIDs [duplicateCheckpointCount]hashindex.Index
}

// NewRecorder returns the Recorder of a replica that starts at header.
func NewRecorder(header *ledger.Header) *Recorder {
	r := &Recorder{}
	r.addEpoch(header, 0)
	r.addEpoch(header, 1)
	return r
}

func (r *Recorder) addEpoch(header *ledger.Header, offset int) {
	batchers := header.Schedule.Batchers[offset]
	r.epochs = append(r.epochs[max(len(r.epochs)+1-maxEpochCount, 0):],
		Epoch{Number: header.Number + 1 + uint64(offset), Batchers: batchers, EntryCounts: make([]int, len(batchers))})
	oldest := r.seenIDs[len(r.seenIDs)-1]
	oldest.Reset()
	copy(r.seenIDs[1:], r.seenIDs[:])
	r.seenIDs[0] = oldest
}

func (r *Recorder) getClosingEpoch() *Epoch { return &r.epochs[len(r.epochs)-2] }

// IsAt reports whether header is that of the last checkpoint that r has noted, so that r can go on after it.
func (r *Recorder) IsAt(header *ledger.Header) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getClosingEpoch().Number == header.Number+1
}

// RecordStatus notes the view of the checkpoint that is being formed.
func (r *Recorder) RecordStatus(status *replica.Status) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if closing := r.getClosingEpoch(); closing.Number == status.Checkpoint+1 && (closing.Views == nil || closing.Views[0] < status.View) {
		closing.Views = []uint32{status.View}
	}
}

// RecordOutput notes the checkpoints, the entries and the veto of an output.
func (r *Recorder) RecordOutput(now time.Time, output *replica.Output) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if output.Veto != nil {
		r.getClosingEpoch().VetoCount = 1
	}
	for _, transition := range output.Applied {
		closing := r.getClosingEpoch()
		closing.AppliedCount, closing.ApplyTimesMillis = len(transition.Applied), []int64{now.UnixMilli()}
		r.addEpoch(transition.Header, 1)
		if closing, batchers := r.getClosingEpoch(), transition.Header.Schedule.Batchers[0]; len(closing.Batchers) != len(batchers) { // after a boundary
			closing.Batchers, closing.EntryCounts = batchers, make([]int, len(batchers))
		}
	}
	for _, batch := range output.Batches {
		r.recordBatch(batch)
	}
}

func (r *Recorder) recordBatch(batch *lane.Batch) {
	epoch := &r.epochs[batch.Epoch-r.epochs[0].Number]
	epoch.EntryCounts[batch.Lane] += len(batch.Payments)
	for index := range batch.Payments {
		for age := range r.seenIDs {
			r.seenIDs[age].PrefetchSlots(binary.LittleEndian.Uint64(batch.Payments[index].ID[:]))
		}
	}
	for index := range batch.Payments {
		if r.recordID(binary.LittleEndian.Uint64(batch.Payments[index].ID[:])) {
			epoch.DuplicateCount++
		}
	}
}

func (r *Recorder) recordID(prefix uint64) (isDuplicate bool) {
	position := int(prefix & math.MaxInt32)
	age := slices.IndexFunc(r.seenIDs[:], func(ids hashindex.Index) bool {
		_, isFound := ids.Find(prefix, func(other int) bool { return other == position })
		return isFound
	})
	if age != 0 {
		r.seenIDs[0].Insert(prefix, position)
	}
	return age >= 0
}

// ListEpochs returns a copy of the recorded epochs, in ascending order.
func (r *Recorder) ListEpochs() []Epoch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	epochs := slices.Clone(r.epochs)
	for index := range epochs {
		epochs[index].EntryCounts = slices.Clone(epochs[index].EntryCounts)
	}
	return epochs
}
