package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// scrubImageCount is the highest number of consecutive images whose writers together verify both key files.
const scrubImageCount = 64

// ErrKeysLost reports that Open has left a directory unchanged, because its intact images may be the last copy of the state.
var ErrKeysLost = errors.New("both key files lack keys that recovery needs, so the images and the log are left unchanged; " +
	"replace images/keys with that file of a backup or of another validator of this network, " +
	"or start with an empty data directory to download the state from the other validators")

// keyFiles are two files with the same chunks, so that no image depends on one copy of a key. Only the primary is mapped and served.
type keyFiles struct {
	primary, mirror *imagefile.KeyFile
}

func newKeyFiles(fileSystem vfs.FS, directory string) keyFiles {
	return keyFiles{
		primary: imagefile.NewKeyFile(fileSystem, fileSystem.PathJoin(directory, imagefile.KeyFileName)),
		mirror:  imagefile.NewKeyFile(fileSystem, fileSystem.PathJoin(directory, imagefile.KeyMirrorName)),
	}
}

// getSize returns the length of both files in bytes. It does no I/O.
func (k keyFiles) getSize() int64 { return k.primary.GetSize() + k.mirror.GetSize() }

// writeChunk durably stores a verified chunk in both files.
func (k keyFiles) writeChunk(position int, chunk []byte) error {
	if err := k.primary.WriteChunk(position, chunk); err != nil {
		return err
	}
	defer k.mirror.EvictPageCache()
	return k.mirror.WriteChunk(position, chunk)
}

// repairChunk makes both files hold key chunk index of manifest. It returns disk.ErrDamaged if neither does.
// repairedDamage is the defect of the file that it has rewritten, or nil.
func (k keyFiles) repairChunk(manifest *ledger.Manifest, index int) (repairedDamage, err error) {
	defer k.mirror.EvictPageCache()
	position, _ := manifest.FindKeyChunk(index)
	chunk, primaryErr := k.primary.ReadVerifiedChunk(manifest, index)
	mirrored, mirrorErr := k.mirror.ReadVerifiedChunk(manifest, index)
	switch {
	case primaryErr == nil && errors.Is(mirrorErr, disk.ErrDamaged):
		return mirrorErr, k.mirror.WriteChunk(position, chunk)
	case mirrorErr == nil && errors.Is(primaryErr, disk.ErrDamaged):
		return primaryErr, k.primary.WriteChunk(position, mirrored)
	}
	return nil, errors.Join(primaryErr, mirrorErr)
}

// listChunksToScrub returns the indexes of the key chunks that the writer of an image verifies: those beyond the end of either
// file, and a share of the others.
func (k keyFiles) listChunksToScrub(image *ledger.Image, imageOrdinal uint64) (indexes []int) {
	storedCount := min(k.primary.CountStoredChunks(), k.mirror.CountStoredChunks())
	period := uint64(min(scrubImageCount, image.CountKeyChunks()))
	for index := range image.CountChunks() {
		position, isKeyChunk := image.FindKeyChunk(index)
		if isKeyChunk && image.IsKeyChunkMapped(position) && (position >= storedCount || uint64(position)%period == imageOrdinal%period) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// repairKeyChunk is keyFiles.repairChunk with a warning for a repair.
func (s *Store) repairKeyChunk(manifest *ledger.Manifest, index int) (isRepaired bool, err error) {
	damage, err := s.images.keys.repairChunk(manifest, index)
	if damage != nil && err == nil {
		s.repairWarningLimiter.Do(func() { s.options.Logger.Warn("repaired a key file from the other one", "cause", damage) })
	}
	return damage != nil, err
}

// repairKeys repairs the key chunks that image number needs. It returns ErrKeysLost if both files lack one.
func (o *opener) repairKeys(number uint64) (isRepaired bool, err error) {
	err = o.images.readImage(number, func(file *imagefile.File) error {
		manifest, err := o.readManifest(file)
		if err != nil {
			return nil //nolint:nilerr // The restore has reported the damaged manifest.
		}
		for index := range manifest.CountChunks() {
			if _, isKeyChunk := manifest.FindKeyChunk(index); !isKeyChunk || file.HasChunk(index) {
				continue
			}
			isChunkRepaired, err := o.repairKeyChunk(manifest, index)
			if errors.Is(err, disk.ErrDamaged) {
				return fmt.Errorf("%w: image %d: %w", ErrKeysLost, number, err)
			} else if err != nil {
				return err
			}
			isRepaired = isRepaired || isChunkRepaired
		}
		return nil
	})
	return isRepaired, err
}

// restoreRepairedSnapshot restores image number, if necessary after a repair of the key files.
func (o *opener) restoreRepairedSnapshot(number uint64) (*ledger.State, []byte, error) {
	state, certificate, restoreErr := o.restoreSnapshot(number)
	if !errors.Is(restoreErr, disk.ErrDamaged) {
		return state, certificate, restoreErr
	}
	switch isRepaired, err := o.repairKeys(number); {
	case err != nil:
		return nil, nil, err
	case isRepaired:
		return o.restoreSnapshot(number)
	}
	return nil, nil, restoreErr
}

// checkLostKeys fails if only lost keys keep recovery from reaching an image. The repairs would remove that image and its log.
func (o *opener) checkLostKeys() error {
	for number, cause := range o.imageDamages {
		if errors.Is(cause, ErrKeysLost) && number > o.recovery.State.GetHeader().Number {
			return cause
		}
	}
	return nil
}
