package runindex

// A run is an immutable B-tree that is written bottom-up in one pass, so its root is the last page of its file.

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/wire"
)

const (
	pageSize = 4096
	// A page starts with its checksum, its height and its entry count.
	pageHeaderSize = 4 + 1 + 2
	maxEntrySize   = 3 * binary.MaxVarintLen64
	// ioBufferSize is the size of the sequential reads and writes.
	ioBufferSize = 64 * pageSize

	// FileSuffix ends the name of each run.
	FileSuffix      = ".index"
	temporarySuffix = ".partial"
	nameFormat      = "%d-%d-%d-%d-%d" + FileSuffix
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// runHeader describes a run, and is the name of its file.
type runHeader struct {
	// The run has the entries of the batches from firstBatch up to, but excluding, endBatch.
	firstBatch, endBatch uint64
	// level is the number of merges that its entries have passed.
	level              int
	minValue, maxValue uint64
}

func (h runHeader) formatName() string {
	return fmt.Sprintf(nameFormat, h.firstBatch, h.endBatch, h.level, h.minValue, h.maxValue)
}

func parseName(name string) (h runHeader, isRun bool) {
	_, err := fmt.Sscanf(name, nameFormat, &h.firstBatch, &h.endBatch, &h.level, &h.minValue, &h.maxValue)
	return h, err == nil && name == h.formatName()
}

// computeChecksum also covers the header and the page number, so a misplaced page is damage too.
func (h runHeader) computeChecksum(pageNumber uint64, encoded []byte) uint32 {
	location := make([]byte, 0, 5*8)
	for _, field := range [...]uint64{h.firstBatch, h.endBatch, h.minValue, h.maxValue, pageNumber} {
		location = binary.BigEndian.AppendUint64(location, field)
	}
	return crc32.Update(crc32.Checksum(location, checksumTable), checksumTable, encoded[4:])
}

// rootFlag is set in the height byte of the root, so a truncated file has no valid root.
const rootFlag = 0x80

// page is a decoded node. An inner node has the first entry and the page number of each child.
type page struct {
	isLeaf, isRoot bool
	entries        []Entry
	children       []uint64
}

type run struct {
	runHeader
	file      vfs.File
	pageCount uint64
	root      page
}

// damageError reports a page that fails its checksum.
type damageError struct {
	name       string
	pageNumber uint64
}

func (e *damageError) Error() string {
	return fmt.Sprintf("page %d of %s has an invalid checksum; the next start rebuilds that file", e.pageNumber, e.name)
}

func (*damageError) Unwrap() error { return disk.ErrDamaged }

func (r *run) decodePage(decoded *page, pageNumber uint64, encoded []byte) error {
	if binary.BigEndian.Uint32(encoded) != r.computeChecksum(pageNumber, encoded) {
		return &damageError{r.formatName(), pageNumber}
	}
	*decoded = page{isLeaf: encoded[4]&^rootFlag == 0, isRoot: encoded[4]&rootFlag != 0, entries: decoded.entries[:0], children: decoded.children[:0]}
	reader, entry := wire.NewReader(encoded[pageHeaderSize:]), Entry{Value: r.minValue}
	for range binary.BigEndian.Uint16(encoded[5:]) {
		if keyDelta := reader.ReadUvarint(); keyDelta > 0 {
			entry = Entry{Key: entry.Key + keyDelta, Value: r.minValue}
		}
		entry.Value += reader.ReadUvarint()
		if decoded.entries = append(decoded.entries, entry); !decoded.isLeaf {
			decoded.children = append(decoded.children, reader.ReadUvarint())
		}
	}
	return nil
}

// pageBuilder is the incomplete page of one height.
type pageBuilder struct {
	encoded     []byte
	entryCount  uint16
	first, last Entry
}

// runWriter holds one page for each height.
type runWriter struct {
	runHeader
	output    *bufio.Writer
	builders  []*pageBuilder
	pageCount uint64
}

func (w *runWriter) getBuilder(height int) *pageBuilder {
	if height == len(w.builders) {
		w.builders = append(w.builders, &pageBuilder{encoded: make([]byte, pageHeaderSize, pageSize)})
	}
	return w.builders[height]
}

// addEntry requires ascending entries, and skips a repeated one. child is ignored at height 0.
func (w *runWriter) addEntry(height int, entry Entry, child uint64) {
	builder := w.getBuilder(height)
	if builder.entryCount > 0 && entry == builder.last {
		return
	}
	if len(builder.encoded)+maxEntrySize > pageSize {
		w.addEntry(height+1, builder.first, w.writePage(builder, byte(height)))
	}
	if builder.entryCount == 0 {
		builder.first, builder.last = entry, Entry{Value: w.minValue}
	}
	if entry.Key != builder.last.Key {
		builder.last.Value = w.minValue
	}
	builder.encoded = binary.AppendUvarint(binary.AppendUvarint(builder.encoded, entry.Key-builder.last.Key), entry.Value-builder.last.Value)
	if height > 0 {
		builder.encoded = binary.AppendUvarint(builder.encoded, child)
	}
	builder.last = entry
	builder.entryCount++
}

func (w *runWriter) writePage(builder *pageBuilder, heightByte byte) (pageNumber uint64) {
	encoded := builder.encoded[:pageSize]
	clear(encoded[len(builder.encoded):])
	encoded[4] = heightByte
	binary.BigEndian.PutUint16(encoded[5:], builder.entryCount)
	binary.BigEndian.PutUint32(encoded, w.computeChecksum(w.pageCount, encoded))
	_, _ = w.output.Write(encoded) // The writer keeps its first error for Flush.
	builder.encoded, builder.entryCount = encoded[:pageHeaderSize], 0
	w.pageCount++
	return w.pageCount - 1
}

func (w *runWriter) writeRemainingPages() error {
	height := 0
	for ; height < len(w.builders)-1; height++ {
		w.addEntry(height+1, w.builders[height].first, w.writePage(w.builders[height], byte(height)))
	}
	w.writePage(w.getBuilder(height), byte(height)|rootFlag)
	return w.output.Flush()
}
