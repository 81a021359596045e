// Package imagefile stores a certified snapshot image in one file: a descriptor and the chunks, in any order.
// Only the complete chunks of created keys are in a KeyFile, which all images of a directory share.
// The files are bound to a network but not to a validator, so an auditor can verify a copy of them.
package imagefile

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/payment"
)

const (
	// descriptorTag is the frame tag of the descriptor. The tag of a chunk is its index.
	descriptorTag = math.MaxUint64
	// syncBytes bounds the dirty data that an fsync of the write-ahead log can queue behind.
	syncBytes = 512 << 10
)

// File is an open image file. Once nothing appends to it, its other methods are safe for concurrent use.
type File struct {
	segment *segment.File
	frames  map[uint64]segment.Frame // by tag
}

// Create creates an empty file.
func Create(fileSystem vfs.FS, path string, network payment.NetworkID) (*File, error) {
	created, err := segment.Create(fileSystem, path, network, segment.Labels{})
	if err != nil {
		return nil, err
	}
	return &File{segment: created, frames: make(map[uint64]segment.Frame)}, nil
}

// Open opens a file for reading.
func Open(fileSystem vfs.FS, path string, network payment.NetworkID) (*File, error) {
	opened, err := segment.OpenReadOnly(fileSystem, path, network)
	if err != nil {
		return nil, err
	}
	return indexFrames(opened)
}

// Resume opens an incomplete file for appending.
func Resume(fileSystem vfs.FS, path string, network payment.NetworkID) (*File, error) {
	opened, err := segment.Open(fileSystem, path, network)
	if err != nil {
		return nil, err
	}
	file, err := indexFrames(opened)
	if err != nil {
		return nil, err
	}
	if err := opened.Resume(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return file, nil
}

func indexFrames(opened *segment.File) (*File, error) {
	frames, err := opened.Scan()
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	file := &File{segment: opened, frames: make(map[uint64]segment.Frame, len(frames))}
	for _, frame := range frames {
		file.frames[frame.Tag] = frame
	}
	return file, nil
}

func (f *File) appendFrame(tag uint64, payload []byte) error {
	frame, err := f.segment.Append(tag, payload)
	if err != nil {
		return err
	}
	f.frames[tag] = frame
	if f.segment.CountUnsyncedBytes() < syncBytes {
		return nil
	}
	return f.Sync()
}

// AppendChunk adds a chunk.
func (f *File) AppendChunk(index int, chunk []byte) error { return f.appendFrame(uint64(index), chunk) }

// AppendDescriptor adds the descriptor.
func (f *File) AppendDescriptor(descriptor *Descriptor) error {
	return f.appendFrame(descriptorTag, descriptor.Encode())
}

// Sync makes the file durable and readable, and drops its cached pages.
func (f *File) Sync() error {
	err := f.segment.Sync()
	f.segment.ReleaseCaches()
	return err
}

// HasChunk reports whether the file has chunk index.
func (f *File) HasChunk(index int) bool {
	_, isPresent := f.frames[uint64(index)]
	return isPresent && index >= 0
}

// ReadChunk returns chunk index, verified against its checksum.
func (f *File) ReadChunk(index int) ([]byte, error) {
	if !f.HasChunk(index) {
		return nil, fmt.Errorf("image has no chunk %d: %w", index, disk.ErrDamaged)
	}
	return f.segment.ReadPayload(f.frames[uint64(index)])
}

// ReadDescriptor returns the descriptor, verified against its checksum.
func (f *File) ReadDescriptor() (*Descriptor, error) {
	frame, isPresent := f.frames[descriptorTag]
	if !isPresent {
		return nil, fmt.Errorf("image has no descriptor: %w", disk.ErrDamaged)
	}
	encoded, err := f.segment.ReadPayload(frame)
	if err != nil {
		return nil, err
	}
	descriptor, err := DecodeDescriptor(encoded)
	if err != nil {
		return nil, fmt.Errorf("image descriptor: %w: %w", err, disk.ErrDamaged)
	}
	return descriptor, nil
}

// GetSize returns the length of the file in bytes.
func (f *File) GetSize() int64 { return f.segment.GetSize() }

// EvictPageCache drops the cached pages of the file.
func (f *File) EvictPageCache() { f.segment.EvictPageCache() }

// Close closes the file without syncing it.
func (f *File) Close() error { return f.segment.Close() }
