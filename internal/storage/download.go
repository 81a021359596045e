package storage

import (
	"errors"
	"fmt"
	"math"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// Download is an image that state sync is fetching. It survives a restart. One goroutine uses it, while
// no checkpoint is appended. The caller verifies the descriptor and each chunk before it passes them in.
type Download struct {
	store    *Store
	number   uint64
	manifest *ledger.Manifest
	// isInKeyFile is indexed by chunk.
	isInKeyFile []bool
	file        *imagefile.File // nil after Install or Close
}

// removeDownload removes the incomplete download if its checkpoint is at most maxNumber.
func (s *Store) removeDownload(maxNumber uint64) error {
	number := s.downloadNumber.Load()
	if number == 0 || number > maxNumber {
		return nil
	}
	s.downloadNumber.Store(0)
	s.images.unfinishedBytes.Store(0)
	return s.options.FS.Remove(s.images.getPath(number, downloadSuffix))
}

// loadDownload keeps the newest incomplete download and removes any other.
func (s *Store) loadDownload() error {
	numbers, err := disk.ListNumbers(s.options.FS, s.images.directory, downloadSuffix)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		info, err := s.options.FS.Stat(s.images.getPath(number, downloadSuffix))
		if err = errors.Join(err, s.removeDownload(number)); err != nil {
			return err
		}
		s.downloadNumber.Store(number)
		s.images.unfinishedBytes.Store(info.Size())
	}
	return nil
}

// BeginDownload starts the download of image number, or resumes it. It keeps each valid chunk of the key files, of the
// newest image and of the download of any other image, which it then discards. The result of the stale test must be durable (R13).
func (s *Store) BeginDownload(number uint64, descriptor *imagefile.Descriptor) (*Download, error) {
	if stored := s.storedNumber.Load(); number <= stored {
		return nil, fmt.Errorf("download image %d: checkpoint %d is already stored", number, stored)
	}
	manifest, err := s.DecodeManifest(descriptor.Manifest)
	if err != nil {
		return nil, err
	}
	s.stopImageWriter()
	download := &Download{store: s, number: number, manifest: manifest, isInKeyFile: make([]bool, manifest.CountChunks())}
	if err := s.runWrite(func() error { return download.collectChunks(descriptor) }); err != nil {
		return nil, errors.Join(err, download.Close())
	}
	return download, nil
}

func (d *Download) collectChunks(descriptor *imagefile.Descriptor) (err error) {
	images := d.store.images
	var paths []string
	if number := d.store.downloadNumber.Load(); number != 0 && number != d.number {
		paths = append(paths, images.getPath(number, downloadSuffix))
	}
	if numbers := images.listNumbers(); len(numbers) > 0 {
		paths = append(paths, images.getPath(numbers[len(numbers)-1], imageSuffix))
	}
	var sources []*imagefile.File // They stay readable after their removal.
	for _, path := range paths {
		if source, openErr := imagefile.Open(images.fileSystem, path, images.network); openErr == nil {
			defer func() { err = errors.Join(err, source.Close()) }()
			sources = append(sources, source)
		}
	}
	if err := errors.Join(d.openFile(descriptor), images.keys.primary.DiscardCache(), images.keys.mirror.DiscardCache()); err != nil {
		return err
	}
	for index := range d.isInKeyFile {
		if _, isKeyChunk := d.manifest.FindKeyChunk(index); !isKeyChunk {
			continue
		}
		_, err := images.keys.repairChunk(d.manifest, index)
		if err != nil && !errors.Is(err, disk.ErrDamaged) {
			return err
		}
		d.isInKeyFile[index] = err == nil
	}
	for _, source := range sources {
		if err := d.copyChunks(source); err != nil {
			return err
		}
	}
	return nil
}

// copyChunks stores the missing chunks that source has. It skips what is damaged there, and returns only write errors.
func (d *Download) copyChunks(source *imagefile.File) error {
	sourceIndexes := make(map[protocol.Hash]int)
	if manifest, err := d.store.readManifest(source); err == nil {
		for index := range manifest.CountChunks() {
			if source.HasChunk(index) {
				sourceIndexes[manifest.GetChunkHash(index)] = index
			}
		}
	}
	for index := range d.manifest.CountChunks() {
		sourceIndex, isFound := sourceIndexes[d.manifest.GetChunkHash(index)]
		if !isFound || d.HasChunk(index) {
			continue
		}
		if chunk, err := source.ReadChunk(sourceIndex); err == nil && d.manifest.VerifyChunk(index, chunk) == nil {
			if err := d.storeChunk(index, chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Download) storeChunk(index int, chunk []byte) error {
	if position, isKeyChunk := d.manifest.FindKeyChunk(index); isKeyChunk {
		d.isInKeyFile[index] = true
		return d.store.images.keys.writeChunk(position, chunk)
	}
	return d.file.AppendChunk(index, chunk)
}

func (d *Download) openFile(descriptor *imagefile.Descriptor) (err error) {
	store := d.store
	path := store.images.getPath(d.number, downloadSuffix)
	if store.downloadNumber.Load() == d.number {
		if d.file, err = imagefile.Resume(store.options.FS, path, store.images.network); err != nil && !errors.Is(err, disk.ErrDamaged) {
			return err
		}
	}
	if d.file == nil {
		if err := store.removeDownload(math.MaxUint64); err != nil {
			return err
		}
		if d.file, err = imagefile.Create(store.options.FS, path, store.images.network); err != nil {
			return err
		}
		store.downloadNumber.Store(d.number)
	}
	return d.file.AppendDescriptor(descriptor) // in a resumed file it supersedes the earlier one
}

// HasChunk reports whether chunk index is already stored.
func (d *Download) HasChunk(index int) bool { return d.isInKeyFile[index] || d.file.HasChunk(index) }

// AddChunk stores a verified chunk.
func (d *Download) AddChunk(index int, chunk []byte) error {
	d.store.logMutex.Lock()
	defer d.store.logMutex.Unlock()
	return d.store.runWrite(func() error {
		if err := d.storeChunk(index, chunk); err != nil {
			return err
		}
		d.store.images.unfinishedBytes.Store(d.file.GetSize())
		return d.store.pruneFiles()
	})
}

// Install durably makes the complete download the newest image. The next Open recovers from it.
func (d *Download) Install() error {
	return d.store.runWrite(func() error {
		file := d.file
		d.file = nil
		d.store.downloadNumber.Store(0)
		return d.store.images.publishFile(d.number, downloadSuffix, file)
	})
}

// Close keeps the chunks of an incomplete download for the next BeginDownload. It has no effect after Install.
func (d *Download) Close() error {
	if d.file == nil {
		return nil
	}
	file := d.file
	d.file = nil
	return errors.Join(d.store.runWrite(file.Sync), file.Close())
}
