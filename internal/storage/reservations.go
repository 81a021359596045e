package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/internal/wire"
)

// The reservations file (R13) is replaced atomically:
//
//	magic, version, has stopped cleanly (1), generation (4) and ID of the write-ahead log (4), which version 1 lacks, the replica's encoding, checksum (4)
const (
	reservationsName    = "reservations"
	reservationsMagic   = "VLTRRSV"
	reservationsVersion = 2
	// maxReservationsBytes holds those of 65,536 validators.
	maxReservationsBytes = 8 << 20
)

// SaveReservations durably replaces Recovery.Reservations, and clears Recovery.HasStoppedCleanly until Close.
func (s *Store) SaveReservations(encoded []byte) error {
	s.metadataMutex.Lock()
	s.reservations, s.hasSavedReservations = encoded, true
	err := s.runWrite(func() error { return s.writeReservations(false) })
	generation := s.reservationsGeneration
	s.metadataMutex.Unlock()
	if err != nil {
		return err
	}
	s.walMutex.Lock() // only now, so that no vote waits for the file
	defer s.walMutex.Unlock()
	return s.runWrite(func() error { return s.wal.SetReservationsGeneration(generation) })
}

func (s *Store) writeReservations(hasStoppedCleanly bool) error {
	s.reservationsGeneration++
	content := wire.AppendBool(append([]byte(reservationsMagic), reservationsVersion), hasStoppedCleanly)
	content = binary.LittleEndian.AppendUint32(content, uint32(s.reservationsGeneration))
	content = append(binary.LittleEndian.AppendUint32(content, s.walID), s.reservations...)
	content = binary.LittleEndian.AppendUint32(content, segment.ComputeChecksum(0, content))
	return disk.WriteFile(s.options.FS, s.options.FS.PathJoin(s.options.Directory, reservationsName), content)
}

// readReservations accepts a missing file. From version 4 on, the write-ahead log shows whether there was one.
func (o *opener) readReservations() error {
	const headerSize = len(reservationsMagic) + 2
	path := o.options.FS.PathJoin(o.options.Directory, reservationsName)
	content, err := disk.ReadFile(o.options.FS, path, maxReservationsBytes)
	switch end := len(content) - 4; {
	case errors.Is(err, fs.ErrNotExist):
		// The votes of a version without long reservations count as lost ones.
		o.lacksReservations = o.metadata.version > 0 && o.metadata.version < 4 && !o.options.Genesis.Parameters.IsSampleComplete()
	case err != nil && !errors.Is(err, syscall.EIO):
		return err
	case end < headerSize || string(content[:len(reservationsMagic)]) != reservationsMagic ||
		binary.LittleEndian.Uint32(content[end:]) != segment.ComputeChecksum(0, content[:end]):
		o.reservationsDamage = fmt.Errorf("%s is unreadable or has a checksum mismatch: %w", path, disk.ErrDamaged)
	case content[headerSize-2] == 1: // Its encoding lacks the first field, whose empty value is one zero byte.
		o.reservationsGeneration = 1
		o.recovery.HasStoppedCleanly, o.recovery.Reservations = content[headerSize-1] == 1, append([]byte{0}, content[headerSize:end]...)
	case content[headerSize-2] != reservationsVersion:
		return fmt.Errorf("%s: %w %d, expected 1 to %d", path, disk.ErrVersion, content[headerSize-2], reservationsVersion)
	case end < headerSize+8:
		o.reservationsDamage = fmt.Errorf("%s has no generation: %w", path, disk.ErrDamaged)
	default:
		o.reservationsGeneration = uint64(binary.LittleEndian.Uint32(content[headerSize:]))
		o.reservationsWALID = binary.LittleEndian.Uint32(content[headerSize+4:])
		o.recovery.HasStoppedCleanly, o.recovery.Reservations = content[headerSize-1] == 1, content[headerSize+8:end]
	}
	return nil
}
