package archive

// The values of tableReplay and tableExtraChunks are short-lived. The large ones of one table and checkpoint are in
// a file that is written once, and their rows have the extents.

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

const (
	replaySuffix = ".replay"
	// partialReplayName is the file that is being written.
	partialReplayName = "replay.partial"
	numberKeySize     = 1 + 8
)

// The first byte of such a row.
const (
	replayInline = iota
	replayIndirect
)

func (a *Archive) getReplayPath(key []byte) string {
	return a.files.PathJoin(a.options.Directory, hex.EncodeToString(key[:numberKeySize])+replaySuffix)
}

// replayFile is the one file that a batch can write.
type replayFile struct {
	vfs.File
	path string
	size uint64
}

func (a *Archive) setReplayValue(writer *rowWriter, key, value []byte) {
	if len(value) <= a.sizes.maxInlineReplayBytes {
		writer.setRow(key, append([]byte{replayInline}, value...))
		return
	}
	file := &writer.replayFile
	if writer.setRow(key, newExtent(file.size, value).appendEncoded([]byte{replayIndirect})); writer.err == nil && file.File == nil {
		file.path = a.getReplayPath(key)
		file.File, writer.err = a.files.Create(a.files.PathJoin(a.options.Directory, partialReplayName), vfs.WriteCategoryUnspecified)
	}
	if writer.err == nil {
		_, writer.err = file.WriteAt(value, int64(file.size))
		file.size += uint64(len(value))
	}
}

func (a *Archive) finishReplayFile(file *replayFile) error {
	if file.File == nil {
		return nil
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return disk.Rename(a.files, a.files.PathJoin(a.options.Directory, partialReplayName), file.path)
}

func (a *Archive) readReplayValue(key []byte) ([]byte, error) {
	return runGuarded(a.lifetime, a, func() ([]byte, error) {
		value, err := a.readValue(key)
		if err != nil {
			return nil, err
		} else if value[0] == replayInline {
			return value[1:], nil
		}
		reader := extentReader{archive: a, getPath: func(uint64) string { return a.getReplayPath(key) }}
		defer reader.closeFile()
		return reader.readIndirectValue(value[1:])
	})
}

// removeObsoleteReplayFiles removes the files without a row, including those that a crash has left.
// It first flushes the deletion of their rows, so that a database which has lost its write-ahead log needs none of them.
func (a *Archive) removeObsoleteReplayFiles() error {
	a.batchMutex.Lock()
	defer a.batchMutex.Unlock()
	flushDatabase := sync.OnceValue(a.database.Flush)
	names, err := a.files.List(a.options.Directory)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, replaySuffix) }) {
		key, _ := hex.DecodeString(strings.TrimSuffix(name, replaySuffix))
		if err != nil || len(key) != numberKeySize {
			continue
		}
		hasRow := false
		err = a.scanRows(key, newNumberKey(key[0], binary.BigEndian.Uint64(key[1:])+1), func(_, _ []byte) (bool, error) { hasRow = true; return false, nil })
		if err == nil && !hasRow {
			if err = flushDatabase(); err == nil {
				err = a.files.Remove(a.getReplayPath(key))
			}
		}
	}
	return a.reportWriteError(err)
}
