package archive

// The rows of accounts and keys give those parts of any snapshot, but a snapshot can have more. So each span has a
// *replay base*: its newest certified snapshot at a multiple of the image interval, or else its first one.
//
//   - tableExtraChunks has the remaining image chunks of the replay base and of the first snapshot. The archive does not interpret them.
//   - tableReplay has each checkpoint after the replay base, as it was received. That row is in the batch of the checkpoint's other rows.
//
// Format versions 1 and 2 have neither table, and their snapshots have no extra chunks. Their last snapshot is therefore the replay base.

import (
	"encoding/binary"
	"fmt"

	"voltra.dev/voltra/internal/ledger"
)

func newExtraChunkKey(number uint64, chunk int) []byte {
	return binary.BigEndian.AppendUint32(newNumberKey(tableExtraChunks, number), uint32(chunk))
}

func (a *Archive) isImageNumber(number uint64) bool {
	return number%uint64(a.options.Genesis.ImageInterval) == 0
}

// writeExtraChunks commits a batch of its own, because its rows are true without any other.
func (a *Archive) writeExtraChunks(state *ledger.State) error {
	image := state.BeginImage()
	defer image.Release()
	return a.writeBatch(nil, func(writer *rowWriter) {
		for chunk := image.CountTreeChunks(); chunk < image.CountChunks(); chunk++ {
			a.setReplayValue(writer, newExtraChunkKey(image.GetHeader().Number, chunk), image.EncodeChunk(chunk))
		}
	})
}

// moveReplayBase deletes the rows of an earlier replay base of archived.
func (w *rowWriter) moveReplayBase(archived span, base uint64) {
	w.deleteNumbers(tableReplay, archived.first+1, base+1)
	w.deleteNumbers(tableExtraChunks, archived.first+1, base)
}

func (a *Archive) findReplayBase(archived span) (uint64, error) {
	return runGuarded(a.lifetime, a, func() (uint64, error) {
		base := archived.last
		err := a.scanRows(newNumberKey(tableReplay, archived.first), newNumberKey(tableReplay, archived.last+1), func(key, _ []byte) (bool, error) {
			base = binary.BigEndian.Uint64(key[1:]) - 1
			return false, nil
		})
		return base, err
	})
}

// replayCheckpoints advances state to snapshot last. It verifies each checkpoint, and passes it to visit before it commits it.
func (a *Archive) replayCheckpoints(state *ledger.State, last uint64, visit func(*verifiedCheckpoint, *ledger.Transition) error) error {
	for number := state.GetHeader().Number + 1; number <= last; number++ {
		encoded, err := a.readReplayValue(newNumberKey(tableReplay, number))
		if err != nil {
			return fmt.Errorf("read checkpoint %d: %w", number, err)
		}
		verified, err := a.verifyCheckpoint(number, encoded)
		if err != nil {
			return fmt.Errorf("verify checkpoint %d: %w", number, err)
		}
		transition, err := verified.prepareTransition(state)
		if err == nil {
			err = visit(verified, transition)
		}
		if err != nil {
			return fmt.Errorf("replay checkpoint %d: %w", number, err)
		}
		state.Commit(transition)
	}
	return nil
}

// restoreState rebuilds the last snapshot of archived.
func (a *Archive) restoreState(archived span) (*ledger.State, error) {
	base, err := a.findReplayBase(archived)
	if err != nil {
		return nil, err
	}
	state, err := a.restoreImage(base)
	if err != nil {
		return nil, err
	}
	return state, a.replayCheckpoints(state, archived.last, func(*verifiedCheckpoint, *ledger.Transition) error { return a.lifetime.Err() })
}
