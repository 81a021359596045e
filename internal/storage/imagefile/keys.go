package imagefile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/disk"
)

const (
	// KeyFileName is the name of the key file, which is in the directory of its images.
	KeyFileName = "keys"
	// KeyMirrorName is the name of its second copy in a data directory.
	KeyMirrorName = "keys.mirror"
	// chunksPerWindow is the number of chunks in one memory mapping.
	chunksPerWindow = 256
)

// KeyFile holds the complete chunks of created keys for all images of one directory. The chunk at position p starts at
// p*ledger.KeyChunkSize. The file has no header or checksum: a chunk is valid if it matches its hash in a manifest.
// It is safe for concurrent use by readers and one writer.
type KeyFile struct {
	fileSystem vfs.FS
	path       string
	size       atomic.Int64

	mutex   sync.Mutex
	windows map[int]*keyWindow
}

// keyWindow owns a memory mapping, which is removed once the keyWindow is unreachable.
type keyWindow struct {
	memory []byte
	// inode tells a file that has replaced the mapped one.
	inode uint64
}

// NewKeyFile returns the key file at path. The first WriteChunk creates it.
func NewKeyFile(fileSystem vfs.FS, path string) *KeyFile {
	k := &KeyFile{fileSystem: fileSystem, path: path, windows: make(map[int]*keyWindow)}
	k.CountStoredChunks()
	return k
}

// CountStoredChunks reads the length of the file, which is 0 if it is missing, and updates GetSize. Only the writer calls it.
func (k *KeyFile) CountStoredChunks() int {
	var sizeBytes int64
	if info, err := k.fileSystem.Stat(k.path); err == nil {
		sizeBytes = info.Size()
	}
	k.size.Store(sizeBytes)
	return int(sizeBytes / ledger.KeyChunkSize)
}

// GetSize returns the length of the file in bytes. It does no I/O.
func (k *KeyFile) GetSize() int64 { return k.size.Load() }

// ReadChunk fills buffer, of ledger.KeyChunkSize bytes, without verifying it. A missing chunk is disk.ErrDamaged.
func (k *KeyFile) ReadChunk(position int, buffer []byte) error {
	file, err := k.fileSystem.Open(k.path)
	if err == nil {
		_, err = file.ReadAt(buffer, int64(position)*ledger.KeyChunkSize)
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("read chunk %d of %s: %w: %w", position, k.path, err, disk.ErrDamaged)
	}
	return err
}

// ReadVerifiedChunk returns key chunk index of manifest. A chunk that is missing or has another hash is disk.ErrDamaged.
func (k *KeyFile) ReadVerifiedChunk(manifest *ledger.Manifest, index int) ([]byte, error) {
	position, _ := manifest.FindKeyChunk(index)
	if size := k.GetSize(); int64(position)*ledger.KeyChunkSize >= size {
		return nil, fmt.Errorf("%s has %d bytes, so it lacks chunk %d: %w", k.path, size, position, disk.ErrDamaged)
	}
	chunk := make([]byte, ledger.KeyChunkSize)
	if err := k.ReadChunk(position, chunk); err != nil {
		return nil, err
	}
	if err := manifest.VerifyChunk(index, chunk); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", k.path, err, disk.ErrDamaged)
	}
	return chunk, nil
}

// MapChunk returns a view of a stored chunk.
func (k *KeyFile) MapChunk(position int) (mapping *ledger.KeyMapping, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	file, err := k.fileSystem.Open(k.path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if file.Fd() == vfs.InvalidFd { // The file system is in memory.
		mapping = &ledger.KeyMapping{Content: make([]byte, ledger.KeyChunkSize), Path: k.path}
		return mapping, k.ReadChunk(position, mapping.Content)
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, fmt.Errorf("stat %s: %w", k.path, err)
	}
	window := k.windows[position/chunksPerWindow]
	if window == nil || window.inode != status.Ino { // The mapping keeps the inode in use, so no other file gets its number.
		const windowSize = chunksPerWindow * ledger.KeyChunkSize
		window = &keyWindow{inode: status.Ino}
		if window.memory, err = unix.Mmap(int(file.Fd()), int64(position/chunksPerWindow)*windowSize, windowSize, unix.PROT_READ, unix.MAP_SHARED); err != nil {
			return nil, fmt.Errorf("map %s: %w", k.path, err)
		}
		_ = unix.Madvise(window.memory, unix.MADV_RANDOM) // A failure only costs read-ahead.
		runtime.SetFinalizer(window, func(window *keyWindow) { _ = unix.Munmap(window.memory) })
		k.windows[position/chunksPerWindow] = window
	}
	return &ledger.KeyMapping{Content: window.memory[position%chunksPerWindow*ledger.KeyChunkSize:][:ledger.KeyChunkSize], Path: k.path, Owner: window}, nil
}

// WriteChunk durably stores a verified chunk. A crash affects no other chunk, and no byte that had its value before.
func (k *KeyFile) WriteChunk(position int, chunk []byte) error {
	if k.GetSize() == 0 {
		if _, err := k.fileSystem.Stat(k.path); errors.Is(err, fs.ErrNotExist) {
			if err := disk.WriteFile(k.fileSystem, k.path, nil); err != nil {
				return err
			}
		}
	}
	file, err := k.fileSystem.OpenReadWrite(k.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	offset := int64(position) * ledger.KeyChunkSize
	if _, err = file.WriteAt(chunk, offset); err == nil {
		k.size.Store(max(k.GetSize(), offset+ledger.KeyChunkSize))
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// EvictPageCache drops the cached pages of the file that are not mapped.
func (k *KeyFile) EvictPageCache() {
	if file, err := k.fileSystem.Open(k.path); err == nil {
		disk.EvictPageCache(file)
		_ = file.Close() // Nothing was written.
	}
}

// DiscardCache makes ReadChunk return only durable content. An earlier process can have left pages
// that are dirty, or that a failed fsync has marked clean.
func (k *KeyFile) DiscardCache() error {
	if k.GetSize() == 0 {
		return nil
	}
	file, err := k.fileSystem.OpenReadWrite(k.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = file.SyncData()
	disk.EvictPageCache(file)
	return errors.Join(err, file.Close())
}
