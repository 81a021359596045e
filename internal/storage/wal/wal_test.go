package wal

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func createLog(t testing.TB, options Options) *Log {
	log, _, err := Open(options, 0)
	require.NoError(t, err)
	require.NoError(t, log.Rebuild(nil))
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func runTick(t testing.TB, log *Log, epoch uint64, payload []byte) {
	require.NoError(t, log.Append([]protocol.Record{{Epoch: epoch, Payload: payload}}))
	require.NoError(t, log.Sync(log.droppedThrough))
}

func TestLogKeepsLiveRecordsBeyondItsSlotsAndShrinksLater(t *testing.T) {
	const segmentBytes, liveCount = 8 << 10, 500
	options, payload := Options{FS: vfs.NewMem(), Directory: "/wal", SegmentBytes: segmentBytes}, make([]byte, 1000)
	log := createLog(t, options)
	for range liveCount {
		runTick(t, log, 1, payload)
	}
	if _, contents, err := Open(options, 0); err != nil || contents.Damage != nil || len(contents.Records) != liveCount {
		t.Fatalf("recovered %d records with %v and %v, expected %d", len(contents.Records), err, contents.Damage, liveCount)
	}
	for epoch := uint64(2); epoch < 100; epoch++ {
		log.DropThrough(epoch - 1)
		runTick(t, log, epoch, payload)
	}
	if size := log.GetSize(); size > 2*slotCount*segmentBytes {
		t.Fatalf("the log takes %d bytes after the drop, expected at most %d", size, 2*slotCount*segmentBytes)
	}
}

// R13: no peer holds a later reservation than an intact disk, in any configuration (KB713).
func TestFreezeDiscardsOnlyVotesBeyondTheOpenEpoch(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "/wal", SegmentBytes: 8 << 10}
	log := createLog(t, options)
	var records []protocol.Record
	for _, kind := range []wire.RecordKind{wire.RecordConfidence, wire.RecordReservation, wire.RecordEarlierReply, wire.RecordStamp, wire.RecordScoped} {
		records = append(records, protocol.Record{Epoch: 4, Kind: kind, Payload: []byte{0}})
	}
	records = append(records, protocol.Record{Epoch: 1, Kind: wire.RecordFreeze, Payload: []byte{}})
	require.NoError(t, log.Append(records))
	require.NoError(t, log.Sync(0))
	_, contents, err := Open(options, 0)
	require.NoError(t, err)
	require.Equal(t, Contents{Records: records[1:]}, contents)
}

// BenchmarkSync measures one tick at peak load, 75 KB, on the disk of the temporary directory.
func BenchmarkSync(b *testing.B) {
	for name, segmentBytes := range map[string]int64{"reused slots": 2 << 20, "growing file": 1 << 40} {
		b.Run(name, func(b *testing.B) {
			log, payload := createLog(b, Options{FS: vfs.Default, Directory: b.TempDir(), SegmentBytes: segmentBytes}), make([]byte, 75_000)
			var durations []time.Duration
			for tick := uint64(0); tick < 400 || b.Loop(); tick++ {
				startTime := time.Now()
				log.DropThrough(tick / 40)
				runTick(b, log, tick/40+2, payload)
				durations = append(durations, time.Since(startTime))
			}
			durations = slices.Sorted(slices.Values(durations[400:]))
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-us")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us")
		})
	}
}
