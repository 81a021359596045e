package archive

// The data log holds the bulk of an archive, so that no compaction rewrites it. It is a sequence of append-only segment files.
// Its bytes are synced before the batch that has their extents and the new tableLogEnd, so after a crash the next write replaces any others.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/wire"
)

const (
	segmentSuffix = ".data"
	// An address is a segment number, followed by offsetBits bits of an offset in that segment.
	offsetBits = 40
	offsetMask = 1<<offsetBits - 1
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// extent locates a value in the data log. It has the checksum, so stale or misplaced bytes are detected as damage is.
type extent struct {
	address  uint64
	size     int
	checksum uint32
}

func newExtent(address uint64, value []byte) extent {
	return extent{address: address, size: len(value), checksum: crc32.Checksum(value, checksumTable)}
}

func (e extent) appendEncoded(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(binary.AppendUvarint(buffer, e.address), uint64(e.size)), e.checksum)
}

func readExtent(reader *wire.Reader) extent {
	decoded := extent{address: reader.ReadUvarint(), size: reader.ReadInt(math.MaxInt32)}
	var checksum [4]byte
	reader.ReadInto(checksum[:])
	decoded.checksum = binary.BigEndian.Uint32(checksum[:])
	return decoded
}

// logEnd is the value of tableLogEnd.
type logEnd struct {
	address uint64
	// recordCount is the number of payment records that were ever written.
	recordCount uint64
}

func (a *Archive) readLogEnd() (logEnd, error) {
	value, err := a.readValue([]byte{tableLogEnd})
	if errors.Is(err, pebble.ErrNotFound) {
		return logEnd{}, nil
	}
	reader := wire.NewReader(value)
	end := logEnd{address: reader.ReadUvarint(), recordCount: reader.ReadUvarint()}
	return end, errors.Join(err, reader.Finish())
}

// logBuffer holds the values that one batch appends at firstAddress.
type logBuffer struct {
	firstAddress uint64
	content      []byte
}

func (b *logBuffer) appendValue(value []byte) extent {
	appended := newExtent(b.firstAddress+uint64(len(b.content)), value)
	b.content = append(b.content, value...)
	return appended
}

func (b *logBuffer) readValue(location extent) ([]byte, error) {
	return b.content[location.address-b.firstAddress:][:location.size], nil
}

func (a *Archive) getSegmentPath(address uint64) string {
	return a.files.PathJoin(a.options.Directory, disk.FormatNumberedName(address>>offsetBits, segmentSuffix))
}

// writeLog durably stores buffer, and returns the address of the next value.
func (a *Archive) writeLog(buffer *logBuffer) (nextAddress uint64, err error) {
	var file vfs.File
	path, offset := a.getSegmentPath(buffer.firstAddress), buffer.firstAddress&offsetMask
	if offset > 0 {
		file, err = a.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = a.files.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return 0, err
	}
	_, err = file.WriteAt(buffer.content, int64(offset))
	if err = errors.Join(err, file.SyncData(), file.Close()); err == nil && offset == 0 {
		err = disk.SyncDirectory(a.files, a.options.Directory)
	}
	if nextAddress = buffer.firstAddress + uint64(len(buffer.content)); nextAddress&offsetMask >= a.sizes.segmentBytes {
		nextAddress = (nextAddress | offsetMask) + 1
	}
	return nextAddress, err
}

// checkLog verifies that no segment is missing, and that the next write leaves no hole in the last one.
func (a *Archive) checkLog() error {
	end, err := a.readLogEnd()
	for address := uint64(0); err == nil && address < end.address; address += 1 << offsetBits {
		var info vfs.FileInfo
		if info, err = a.files.Stat(a.getSegmentPath(address)); errors.Is(err, fs.ErrNotExist) {
			return newDamageError("the file %s is missing", a.getSegmentPath(address))
		} else if size := end.address - address; err == nil && size <= offsetMask && uint64(info.Size()) < size {
			return newDamageError("the file %s has %d bytes, expected at least %d", a.getSegmentPath(address), info.Size(), size)
		}
	}
	return err
}

// extentReader keeps the file of its last read open. It is not safe for concurrent use.
type extentReader struct {
	archive *Archive
	getPath func(address uint64) string
	segment uint64
	file    vfs.File
}

func (a *Archive) newLogReader() extentReader {
	return extentReader{archive: a, getPath: a.getSegmentPath}
}

// readValue stops the archive if the value is damaged.
func (r *extentReader) readValue(location extent) (_ []byte, err error) {
	if segment := location.address >> offsetBits; r.file == nil || r.segment != segment {
		r.closeFile()
		if r.archive.openReaders.Acquire(r.archive.lifetime, 1) != nil {
			return nil, context.Cause(r.archive.lifetime)
		}
		if r.file, err = r.archive.files.Open(r.getPath(location.address)); err != nil {
			r.archive.openReaders.Release(1)
			return nil, err
		}
		r.segment = segment
	}
	value := make([]byte, location.size)
	_, err = r.file.ReadAt(value, int64(location.address&offsetMask))
	if errors.Is(err, io.EOF) || err == nil && crc32.Checksum(value, checksumTable) != location.checksum {
		err = fmt.Errorf("%w: %d bytes at offset %d of %s", disk.ErrDamaged, location.size, location.address&offsetMask, r.getPath(location.address))
		r.archive.reportFault(err)
	}
	return value, err
}

func (r *extentReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // The file is read-only.
		r.archive.openReaders.Release(1)
	}
	r.file = nil
}

// readIndirectValue returns the value of an encoded extent.
func (r *extentReader) readIndirectValue(encodedExtent []byte) ([]byte, error) {
	reader := wire.NewReader(encodedExtent)
	location := readExtent(&reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return r.readValue(location)
}
