package storage

import (
	"context"
	"errors"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// maxChunkInterval keeps an image with few chunks from taking all of Options.ImageWriteDuration.
const maxChunkInterval = 50 * time.Millisecond

// imageWriter is the background goroutine that writes one image.
type imageWriter struct {
	cancel   context.CancelFunc
	appended chan struct{} // signaled after each stored checkpoint
	done     chan struct{}
}

func (w *imageWriter) isDone() bool {
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

// HandleCommit starts a background image if the checkpoint number of state is a multiple of the image interval
// and no image is being written. The event loop calls it after each Commit and before the next Prepare. It does no I/O.
func (s *Store) HandleCommit(state *ledger.State) {
	number := state.GetHeader().Number
	if number == 0 || number%uint64(s.options.Genesis.ImageInterval) != 0 {
		return
	}
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if s.failure.Load() != nil || s.writer != nil && !s.writer.isDone() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	writer := &imageWriter{cancel: cancel, appended: make(chan struct{}, 1), done: make(chan struct{})}
	s.writer = writer
	image := state.BeginImage()
	go func() {
		defer close(writer.done)
		defer cancel()
		if err := s.writeImage(ctx, writer, number, image); err != nil {
			s.options.Logger.Error("writing an image failed", "checkpoint", number, "error", s.recordFailure(err))
		}
	}()
}

func (s *Store) getImageWriter() *imageWriter {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.writer
}

func (s *Store) notifyImageWriter() {
	if writer := s.getImageWriter(); writer != nil {
		select {
		case writer.appended <- struct{}{}:
		default:
		}
	}
}

func (s *Store) stopImageWriter() {
	if writer := s.getImageWriter(); writer != nil {
		writer.cancel()
		<-writer.done
	}
}

// writeImage releases image. An image that is canceled, or whose certificates are lost, is discarded without an error.
func (s *Store) writeImage(ctx context.Context, writer *imageWriter, number uint64, image *ledger.Image) error {
	startTime, path := time.Now(), s.images.getPath(number, unwrittenSuffix)
	descriptor := &imagefile.Descriptor{Manifest: image.GetManifest()}
	file, err := imagefile.Create(s.options.FS, path, s.images.network)
	if err != nil {
		image.Release()
		return err
	}
	err = s.writeChunks(ctx, file, image, descriptor.Manifest)
	image.Release()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if !s.waitForCertificates(ctx, writer, number, descriptor) {
		s.images.unfinishedBytes.Store(0)
		return errors.Join(file.Close(), s.options.FS.Remove(path))
	}
	if err := file.AppendDescriptor(descriptor); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := s.images.publishFile(number, unwrittenSuffix, file); err != nil {
		return err
	}
	s.options.Logger.Info("wrote an image", "checkpoint", number, "bytes", file.GetSize(), "duration", time.Since(startTime))
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	return s.pruneFiles()
}

// writeChunks verifies or writes one chunk per interval, until all are done or ctx is canceled.
func (s *Store) writeChunks(ctx context.Context, file *imagefile.File, image *ledger.Image, encodedManifest []byte) error {
	manifest, err := s.DecodeManifest(encodedManifest)
	if err != nil {
		return err
	}
	// The repairs come first, because a later chunk would extend a truncated file past the chunks that it lacks.
	indexes := s.images.keys.listChunksToScrub(image, image.GetHeader().Number/uint64(s.options.Genesis.ImageInterval))
	scrubCount := len(indexes)
	for index := range image.CountChunks() {
		if position, isKeyChunk := image.FindKeyChunk(index); !isKeyChunk || !image.IsKeyChunkMapped(position) {
			indexes = append(indexes, index)
		}
	}
	ticker := time.NewTicker(max(1, min(maxChunkInterval, s.options.ImageWriteDuration/time.Duration(max(1, len(indexes))))))
	defer ticker.Stop()
	for step, index := range indexes {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if step < scrubCount {
			_, err = s.repairKeyChunk(manifest, index)
		} else {
			err = s.writeChunk(file, image, index)
		}
		if err != nil {
			return err
		}
		s.images.unfinishedBytes.Store(file.GetSize())
	}
	return nil
}

// writeChunk moves a complete chunk of keys from the memory of the state to the key files, and appends any other to file.
func (s *Store) writeChunk(file *imagefile.File, image *ledger.Image, index int) error {
	chunk := image.EncodeChunk(index)
	position, isKeyChunk := image.FindKeyChunk(index)
	if !isKeyChunk {
		return file.AppendChunk(index, chunk)
	}
	if err := s.images.keys.writeChunk(position, chunk); err != nil {
		return err
	}
	mapping, err := s.images.keys.primary.MapChunk(position)
	if err == nil {
		image.MapKeyChunk(position, chunk, mapping)
	}
	return err
}

// waitForCertificates fills in the certificates of descriptor once checkpoint number+1 is stored.
func (s *Store) waitForCertificates(ctx context.Context, writer *imageWriter, number uint64, descriptor *imagefile.Descriptor) bool {
	for ctx.Err() == nil && s.storedNumber.Load() <= number {
		select {
		case <-ctx.Done():
		case <-writer.appended:
		}
	}
	if ctx.Err() != nil {
		return false
	}
	summary, hasSummary := s.history.GetSummary(number)
	next, hasNext := s.history.GetSummary(number + 1)
	descriptor.Certificate, descriptor.NextCertificate = summary.Certificate, next.Certificate
	return hasSummary && hasNext
}
