// Package segment implements the append-only file of checksummed frames on which the write-ahead
// log, the checkpoint log, the history and the images are built. docs/formats/storage.md has the bytes.
//
// After each fsync the header is overwritten with the end offset that the fsync covered, so the header
// never claims more than the disk holds. A second fsync makes the header durable. An invalid frame
// before that offset is damage; one at or after it is a torn tail of writes that Sync has not confirmed.
package segment

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

// maxBufferedBytes is the payload size above which Append writes without copying.
const maxBufferedBytes = 256 << 10

// File is an open segment. ReadPayload and ReadPart are safe for concurrent use with every
// method but Close; the caller serializes the other methods.
type File struct {
	path   string
	handle vfs.File
	header header
	size   int64  // the length of the file, which exceeds end in a reused file
	end    int64  // the end of the last frame, buffered frames included
	chain  uint32 // the header checksum of the last frame
	buffer []byte // bytes before end that are not written yet
}

func newHeader(owner [32]byte, labels Labels) header {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // documented never to fail
	return header{owner: owner, salt: binary.LittleEndian.Uint64(salt[:]), syncedEnd: firstFrameOffset, labels: labels}
}

// Create atomically and durably replaces path with an empty segment.
func Create(fileSystem vfs.FS, path string, owner [32]byte, labels Labels) (*File, error) {
	initial := newHeader(owner, labels)
	if err := disk.WriteFile(fileSystem, path, initial.encode()); err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return Open(fileSystem, path, owner)
}

// Open opens a segment for reading and writing. The caller runs Scan and Resume before it appends
// to a segment that can have frames. A missing file, or one of another owner, is disk.ErrDamaged.
func Open(fileSystem vfs.FS, path string, owner [32]byte) (*File, error) {
	return openSegment(fileSystem, path, owner, func() (vfs.File, error) {
		return fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	})
}

// OpenReadOnly is like Open, for a caller that only scans and reads.
func OpenReadOnly(fileSystem vfs.FS, path string, owner [32]byte) (*File, error) {
	return openSegment(fileSystem, path, owner, func() (vfs.File, error) { return fileSystem.Open(path) })
}

func openSegment(fileSystem vfs.FS, path string, owner [32]byte, openHandle func() (vfs.File, error)) (*File, error) {
	info, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing: %w", path, disk.ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	file := &File{path: path, size: info.Size(), end: firstFrameOffset}
	if file.handle, err = openHandle(); err != nil {
		return nil, err
	}
	if err := file.readHeader(owner); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *File) readHeader(owner [32]byte) (err error) {
	var encoded [headerSize]byte
	if err = f.readAt(encoded[:], 0); err != nil {
		return err
	}
	if f.header, err = decodeHeader(&encoded); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	if f.header.owner != owner {
		return fmt.Errorf("%s belongs to another network or validator: %w", f.path, disk.ErrDamaged)
	}
	f.chain = uint32(f.header.salt)
	return nil
}

// readAt fills buffer. A short file and an unreadable sector are disk.ErrDamaged.
func (f *File) readAt(buffer []byte, offset int64) error {
	count, err := f.handle.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", err, disk.ErrDamaged)
	}
	return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(buffer), offset, f.path, err)
}

func (f *File) writeAt(data []byte, offset int64) error {
	if _, err := f.handle.WriteAt(data, offset); err != nil {
		return fmt.Errorf("write %d bytes at offset %d of %s: %w", len(data), offset, f.path, err)
	}
	f.size = max(f.size, offset+int64(len(data)))
	return nil
}

// Scan returns the valid prefix of the frames and positions the file after it. It verifies the
// payloads of the unsynced tail only. If the prefix ends before the synced end, the error is disk.ErrDamaged.
func (f *File) Scan() ([]Frame, error) {
	var frames []Frame
	for {
		frame, chain, err := f.readNextFrame()
		if errors.Is(err, disk.ErrDamaged) && f.end >= f.header.syncedEnd {
			return frames, nil
		} else if err != nil {
			return frames, fmt.Errorf("synced end is %d: %w", f.header.syncedEnd, err)
		}
		frames, f.end, f.chain = append(frames, frame), frame.getEnd(), chain
	}
}

func (f *File) readNextFrame() (Frame, uint32, error) {
	var encoded [frameHeaderSize]byte
	if err := f.readAt(encoded[:], f.end); err != nil {
		return Frame{}, 0, err
	}
	frame, chain, isValid := decodeFrame(&encoded, f.end, f.chain)
	if !isValid || frame.getEnd() > f.size {
		return Frame{}, 0, fmt.Errorf("%s has a corrupted or truncated frame at offset %d: %w", f.path, f.end, disk.ErrDamaged)
	}
	if frame.getEnd() > f.header.syncedEnd {
		if _, err := f.ReadPayload(frame); err != nil {
			return Frame{}, 0, err
		}
	}
	return frame, chain, nil
}

// Rewind positions the file at frame, so that Resume discards that frame and all later ones.
func (f *File) Rewind(frame Frame) { f.end, f.chain = frame.offset, frame.previousChain }

// Resume makes exactly the frames before the position durable, so that the caller can act on them and append.
func (f *File) Resume() error {
	if f.end < f.header.syncedEnd {
		// The header shrinks first; otherwise a crash would turn the discarded frames into damage.
		f.header.syncedEnd = f.end
		if err := f.writeAt(f.header.encode(), 0); err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
	}
	if err := f.zeroUnreadableBlocks(); err != nil {
		return err
	}
	// After a failed fsync the kernel can hold pages that are marked clean and were never written.
	// A new fsync covers them only if they are written again.
	block := make([]byte, min(f.end-f.header.syncedEnd, maxBufferedBytes))
	for offset := f.header.syncedEnd; offset < f.end; offset += int64(len(block)) {
		block = block[:min(int64(len(block)), f.end-offset)]
		if err := f.readAt(block, offset); err != nil {
			return err
		}
		if err := f.writeAt(block, offset); err != nil {
			return err
		}
	}
	if f.size > f.end {
		if err := f.writeAt(make([]byte, min(frameHeaderSize, f.size-f.end)), f.end); err != nil {
			return err
		}
	}
	return f.Sync()
}

// Reset empties the file for reuse and keeps its disk blocks. It is durable after the next Sync;
// a crash before that can leave the earlier header with damaged frames.
func (f *File) Reset(labels Labels) error {
	f.header = newHeader(f.header.owner, labels)
	f.end, f.chain, f.buffer = firstFrameOffset, uint32(f.header.salt), f.buffer[:0]
	return f.writeAt(f.header.encode(), 0)
}

// Append adds one frame whose payload, which must not be empty, is the concatenation of parts.
// The frame is readable and durable after Sync.
func (f *File) Append(tag uint64, parts ...[]byte) (Frame, error) {
	frame, size := Frame{Tag: tag, offset: f.end, previousChain: f.chain}, int64(0)
	for _, part := range parts {
		size += int64(len(part))
		frame.payloadChecksum = ComputeChecksum(frame.payloadChecksum, part)
	}
	if size == 0 || size > math.MaxUint32 {
		return Frame{}, fmt.Errorf("append to %s: payload size %d is not in [1, 2^32)", f.path, size)
	}
	frame.size = uint32(size)
	f.buffer, f.chain = frame.appendHeader(f.buffer)
	f.end += frameHeaderSize
	for _, part := range parts {
		if len(f.buffer)+len(part) > maxBufferedBytes {
			if err := f.Flush(); err != nil {
				return Frame{}, err
			}
		}
		if len(part) <= maxBufferedBytes {
			f.buffer = append(f.buffer, part...)
		} else if err := f.writeAt(part, f.end); err != nil {
			return Frame{}, err
		}
		f.end += int64(len(part))
	}
	return frame, nil
}

// Flush hands the buffered frames to the operating system.
func (f *File) Flush() error {
	if len(f.buffer) == 0 {
		return nil
	}
	buffered := f.buffer
	f.buffer = f.buffer[:0]
	return f.writeAt(buffered, f.end-int64(len(buffered)))
}

func (f *File) syncFrames() error {
	if err := f.Flush(); err != nil || f.header.syncedEnd == f.end {
		return err
	}
	if err := f.syncData(); err != nil {
		return err
	}
	f.header.syncedEnd = f.end
	return nil
}

// Sync makes all frames durable, then records that durably in the header. The caller never retries it after an error.
func (f *File) Sync() error {
	if err := f.syncFrames(); err != nil {
		return err
	}
	if err := f.writeAt(f.header.encode(), 0); err != nil {
		return err
	}
	return f.syncData() // R4: otherwise a power loss lets damage to these frames pass for a torn tail
}

func (f *File) syncData() error {
	if err := f.handle.SyncData(); err != nil {
		return fmt.Errorf("fsync of %s failed: %w", f.path, err)
	}
	return nil
}

// ReadPayload returns the verified payload of frame.
func (f *File) ReadPayload(frame Frame) ([]byte, error) {
	payload := make([]byte, frame.size)
	if err := f.readAt(payload, frame.getPayloadOffset()); err != nil {
		return nil, err
	}
	if ComputeChecksum(0, payload) != frame.payloadChecksum {
		return nil, fmt.Errorf("%s has a payload checksum mismatch at offset %d: %w", f.path, frame.offset, disk.ErrDamaged)
	}
	return payload, nil
}

// ReadPart returns size bytes at offset in the payload of frame. It verifies no checksum.
func (f *File) ReadPart(frame Frame, offset, size int) ([]byte, error) {
	if offset < 0 || size < 0 || offset > int(frame.size)-size {
		return nil, fmt.Errorf("%s: %d bytes at offset %d exceed the payload size %d: %w", f.path, size, offset, frame.size, disk.ErrDamaged)
	}
	part := make([]byte, size)
	return part, f.readAt(part, frame.getPayloadOffset()+int64(offset))
}

// GetLabels returns the labels of the header.
func (f *File) GetLabels() Labels { return f.header.labels }

// SetLabels replaces the labels. The next Sync writes them.
func (f *File) SetLabels(labels Labels) { f.header.labels = labels }

// GetEnd returns the offset after the last frame.
func (f *File) GetEnd() int64 { return f.end }

// GetSize returns the length of the file in bytes.
func (f *File) GetSize() int64 { return f.size }

// CountUnsyncedBytes returns the size of the frames that were appended since the last Sync.
func (f *File) CountUnsyncedBytes() int64 { return f.end - f.header.syncedEnd }

// ReleaseCaches frees the write buffer and the cached pages. The caller has run Sync after its last Append.
func (f *File) ReleaseCaches() {
	f.buffer = nil
	f.EvictPageCache()
}

// EvictPageCache drops the clean cached pages of the file. It is safe for concurrent use.
func (f *File) EvictPageCache() { disk.EvictPageCache(f.handle) }

// Close closes the file without syncing it.
func (f *File) Close() error { return f.handle.Close() }
