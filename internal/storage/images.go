package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/payment"
)

const (
	imagesName      = "images"
	imageSuffix     = ".image"
	downloadSuffix  = ".download"
	unwrittenSuffix = ".tmp" // disk.PrepareDirectory removes such files
)

// ErrNoImage reports that an image or a chunk of it is not stored.
var ErrNoImage = errors.New("image is not stored")

// imageSet is the directory of complete images. It is safe for concurrent use.
type imageSet struct {
	fileSystem vfs.FS
	directory  string
	network    payment.NetworkID
	keys       keyFiles
	// unfinishedBytes is the size of the one image that is being written or downloaded.
	unfinishedBytes atomic.Int64

	mutex sync.RWMutex // held for reading during file reads, and for writing without any I/O
	files map[uint64]*imagefile.File
	// requestTimes maps the number of a stored image to the time.Time of the last request for one of its chunks.
	requestTimes sync.Map
	// manifests maps the number of a stored image to its *ledger.Manifest, once a request has needed it.
	manifests sync.Map
}

func (i *imageSet) getPath(number uint64, suffix string) string {
	return i.fileSystem.PathJoin(i.directory, disk.FormatNumberedName(number, suffix))
}

// openFiles opens the complete images. It returns the cause for each one that is damaged.
func (i *imageSet) openFiles() (damages map[uint64]error, err error) {
	if err := disk.PrepareDirectory(i.fileSystem, i.directory); err != nil {
		return nil, err
	}
	numbers, err := disk.ListNumbers(i.fileSystem, i.directory, imageSuffix)
	if err != nil {
		return nil, err
	}
	damages = make(map[uint64]error)
	for _, number := range numbers {
		file, err := imagefile.Open(i.fileSystem, i.getPath(number, imageSuffix), i.network)
		switch {
		case errors.Is(err, disk.ErrDamaged):
			damages[number] = err
		case err != nil:
			return nil, err
		default:
			i.files[number] = file
		}
	}
	return damages, nil
}

// listNumbers returns the numbers of the images in ascending order.
func (i *imageSet) listNumbers() []uint64 {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	return slices.Sorted(maps.Keys(i.files))
}

// publishFile makes file, which is complete and named with suffix, the image of number. It takes ownership of file.
func (i *imageSet) publishFile(number uint64, suffix string, file *imagefile.File) error {
	err := file.Sync()
	if err == nil {
		err = disk.Rename(i.fileSystem, i.getPath(number, suffix), i.getPath(number, imageSuffix))
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	replaced := i.files[number]
	i.files[number] = file
	i.manifests.Delete(number)
	i.unfinishedBytes.Store(0)
	if replaced != nil {
		return replaced.Close()
	}
	return nil
}

func (i *imageSet) removeImage(number uint64) (err error) {
	i.mutex.Lock()
	file := i.files[number]
	delete(i.files, number)
	i.requestTimes.Delete(number)
	i.manifests.Delete(number)
	i.mutex.Unlock()
	if file != nil {
		err = file.Close()
	}
	return errors.Join(err, i.fileSystem.Remove(i.getPath(number, imageSuffix)))
}

func (i *imageSet) isRequested(number uint64) bool {
	value, _ := i.requestTimes.Load(number)
	requestTime, hasRequest := value.(time.Time)
	return hasRequest && time.Since(requestTime) < imageRequestLifetime
}

// readImage runs read with the file of image number, which is not removed meanwhile.
func (i *imageSet) readImage(number uint64, read func(*imagefile.File) error) error {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	file := i.files[number]
	if file == nil {
		return ErrNoImage
	}
	return read(file)
}

func (i *imageSet) getSize() int64 {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	sizeBytes := i.unfinishedBytes.Load() + i.keys.getSize()
	for _, file := range i.files {
		sizeBytes += file.GetSize()
	}
	return sizeBytes
}

// getLargestSize returns the size of the largest image, complete or not.
func (i *imageSet) getLargestSize() int64 {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	sizeBytes := i.unfinishedBytes.Load()
	for _, file := range i.files {
		sizeBytes = max(sizeBytes, file.GetSize())
	}
	return sizeBytes
}

func (i *imageSet) closeFiles() (err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, file := range i.files {
		err = errors.Join(err, file.Close())
	}
	clear(i.files)
	return err
}

// ListImages returns, in ascending order, the checkpoint numbers of the stored images. All are certified.
func (s *Store) ListImages() []uint64 { return s.images.listNumbers() }

// ReadImageDescriptor returns the descriptor of image number.
func (s *Store) ReadImageDescriptor(number uint64) (descriptor *imagefile.Descriptor, isStored bool) {
	isStored = s.serveImage(number, func(file *imagefile.File) (err error) {
		descriptor, err = file.ReadDescriptor()
		return err
	})
	return descriptor, isStored
}

// ReadImageChunk returns one chunk of image number. A call with any index delays the pruning of that image.
func (s *Store) ReadImageChunk(number uint64, index int) (chunk []byte, isStored bool) {
	isStored = s.serveImage(number, func(file *imagefile.File) (err error) {
		s.images.requestTimes.Store(number, time.Now())
		if !file.HasChunk(index) {
			chunk, err = s.serveKeyChunk(number, file, index)
			return err
		}
		defer file.EvictPageCache()
		chunk, err = file.ReadChunk(index)
		return err
	})
	return chunk, isStored
}

func (s *Store) serveKeyChunk(number uint64, file *imagefile.File, index int) ([]byte, error) {
	cached, _ := s.images.manifests.Load(number)
	manifest, isCached := cached.(*ledger.Manifest)
	if !isCached {
		var err error
		if manifest, err = s.readManifest(file); err != nil {
			return nil, err
		}
		s.images.manifests.Store(number, manifest)
	}
	if _, isKeyChunk := manifest.FindKeyChunk(index); !isKeyChunk {
		return nil, ErrNoImage
	}
	return s.images.keys.primary.ReadVerifiedChunk(manifest, index)
}

func (s *Store) readManifest(file *imagefile.File) (*ledger.Manifest, error) {
	descriptor, err := file.ReadDescriptor()
	if err != nil {
		return nil, err
	}
	return s.DecodeManifest(descriptor.Manifest)
}

func (s *Store) serveImage(number uint64, read func(*imagefile.File) error) bool {
	err := s.images.readImage(number, read)
	if err != nil && !errors.Is(err, ErrNoImage) {
		s.reportReadError(err)
	}
	return err == nil
}

// RestoreSnapshot returns a new state at the stored image number, or at the genesis if number is 0.
// It reads through a file handle of its own, so it delays no other use of the images.
func (s *Store) RestoreSnapshot(number uint64) (*ledger.State, error) {
	state, _, err := s.restoreSnapshot(number)
	return state, err
}

func (s *Store) restoreSnapshot(number uint64) (state *ledger.State, certificate []byte, err error) {
	if number == 0 {
		return ledger.NewState(s.options.Genesis, s.options.Accounts), nil, nil
	}
	path := s.images.getPath(number, imageSuffix)
	file, err := imagefile.Open(s.options.FS, path, s.images.network)
	if err != nil {
		return nil, nil, err
	}
	state, descriptor, err := file.RestoreState(s.options.Genesis, s.options.Accounts, s.images.keys.primary)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if restored := state.GetHeader().Number; restored != number {
		return nil, nil, fmt.Errorf("%s holds snapshot %d: %w", path, restored, disk.ErrDamaged)
	}
	return state, descriptor.Certificate, nil
}

// FindNewestImage returns the path of the newest image in a data directory, which can be in use.
func FindNewestImage(directory string) (string, error) {
	images := imageSet{fileSystem: vfs.Default, directory: vfs.Default.PathJoin(directory, imagesName)}
	numbers, err := disk.ListNumbers(images.fileSystem, images.directory, imageSuffix)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(numbers) == 0 {
		return "", fmt.Errorf("%s has no file named *%s: %w", images.directory, imageSuffix, ErrNoImage)
	} else if err != nil {
		return "", err
	}
	return images.getPath(numbers[len(numbers)-1], imageSuffix), nil
}

// DecodeManifest checks the manifest of an image against the genesis of the store and against its own header.
func (s *Store) DecodeManifest(encoded []byte) (*ledger.Manifest, error) {
	return ledger.DecodeManifest(s.options.Genesis, s.options.Accounts, encoded)
}
