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

// The file of the long reservations (R13) is replaced atomically:
//
//	magic, version, has stopped cleanly (1), the replica's encoding, checksum (4)
const (
	reservationsName    = "reservations"
	reservationsMagic   = "VLTRRSV"
	reservationsVersion = 1
	// maxReservationsBytes holds those of 65,536 validators.
	maxReservationsBytes = 8 << 20
)

// SaveReservations durably replaces Recovery.Reservations, and clears Recovery.HasStoppedCleanly until Close.
func (s *Store) SaveReservations(encoded []byte) error {
	s.metadataMutex.Lock()
	defer s.metadataMutex.Unlock()
	s.reservations, s.hasSavedReservations = encoded, true
	return s.runWrite(func() error { return s.writeReservations(false) })
}

func (s *Store) writeReservations(hasStoppedCleanly bool) error {
	content := append(wire.AppendBool(append([]byte(reservationsMagic), reservationsVersion), hasStoppedCleanly), s.reservations...)
	content = binary.LittleEndian.AppendUint32(content, segment.ComputeChecksum(0, content))
	return disk.WriteFile(s.options.FS, s.options.FS.PathJoin(s.options.Directory, reservationsName), content)
}

// readReservations treats a missing file as that of a version without long reservations.
func (o *opener) readReservations() error {
	if o.options.Genesis.Parameters.IsSampleComplete() {
		return nil
	}
	const headerSize = len(reservationsMagic) + 2
	path := o.options.FS.PathJoin(o.options.Directory, reservationsName)
	content, err := disk.ReadFile(o.options.FS, path, maxReservationsBytes)
	switch end := len(content) - 4; {
	case errors.Is(err, fs.ErrNotExist):
		o.lacksReservations = true
	case err != nil && !errors.Is(err, syscall.EIO):
		return err
	case end < headerSize || string(content[:len(reservationsMagic)]) != reservationsMagic ||
		binary.LittleEndian.Uint32(content[end:]) != segment.ComputeChecksum(0, content[:end]):
		o.reservationsDamage = fmt.Errorf("%s is unreadable or has a checksum mismatch: %w", path, disk.ErrDamaged)
	case content[headerSize-2] != reservationsVersion:
		return fmt.Errorf("%s: %w %d, expected %d", path, disk.ErrVersion, content[headerSize-2], reservationsVersion)
	default:
		o.recovery.HasStoppedCleanly, o.recovery.Reservations = content[headerSize-1] == 1, content[headerSize:end]
	}
	return nil
}
