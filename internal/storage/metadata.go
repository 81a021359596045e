package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/internal/storage/wal"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	lockName         = "lock"
	metadataName     = "metadata"
	metadataMagic    = "VLTRDIR"
	metadataVersion  = 8 // It has the fields of versions 4 to 7, whose programs take later content for damage.
	walName          = "wal"
	logName          = "log"
	maxMetadataBytes = 4096
)

// ErrLocked reports that another process has the data directory open.
var ErrLocked = errors.New("the data directory is in use by another process")

// ErrWrongIdentity reports a data directory of another network or validator.
var ErrWrongIdentity = errors.New("the data directory belongs to another network or validator")

// metadata is the identity of the directory and its R13 marks.
type metadata struct {
	// version is that of the file that was read. encode always writes metadataVersion.
	version            uint8
	network            payment.NetworkID
	self               protocol.ValidatorIndex
	isStale, isVouched bool
	// recoveredNumber is Recovery.RecoveredNumber.
	recoveredNumber uint64
	// sealNumber is 0 in version 1, which has no seal.
	sealNumber uint64
	seal       fileIdentity

	// The following fields are zero before version 4.
	sealBirthNanos, positionInode uint64
	// storedNumber is a checkpoint that was durable when the seal was created.
	storedNumber uint64
	// walEnd is a position up to which the write-ahead log is durable.
	walEnd wal.Position
	// formattedKey is the public key that was passed to Format, or to the last Open.
	formattedKey [32]byte
	// laterWireVersionCount is the wire version of the genesis minus wire.Version9. The encoding omits 0.
	laterWireVersionCount int
}

// isFormatted reports whether Format wrote m, and no Open has bound it to a network since.
func (m metadata) isFormatted() bool { return m.network == payment.NetworkID{} }

// hasKey reports whether the directory belongs to publicKey. A key that is admitted again has a new peer ID, whereas self stays.
func (m metadata) hasKey(publicKey [32]byte) bool {
	return m.formattedKey == publicKey && publicKey != [32]byte{}
}

// listVersion2Fields returns the fields that follow those of version 1.
func (m *metadata) listVersion2Fields() []*uint64 {
	return append([]*uint64{&m.recoveredNumber, &m.sealNumber}, m.seal.listFields()...)
}

// computeOwner returns the value that binds each log file to this identity.
func (m metadata) computeOwner() [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint16(m.network[:], m.self))
}

func (m metadata) encode() []byte {
	encoded := append(append([]byte(metadataMagic), metadataVersion), m.network[:]...)
	encoded = wire.AppendBool(wire.AppendBool(wire.AppendUvarint(encoded, m.self), m.isStale), m.isVouched)
	for _, field := range m.listVersion2Fields() {
		encoded = wire.AppendUvarint(encoded, *field)
	}
	encoded = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(encoded, m.sealBirthNanos), m.walEnd.Sequence), uint64(m.walEnd.Offset))
	encoded = append(wire.AppendUvarint(wire.AppendUvarint(encoded, m.positionInode), m.storedNumber), m.formattedKey[:]...)
	if m.laterWireVersionCount != 0 {
		encoded = wire.AppendUvarint(encoded, m.laterWireVersionCount)
	}
	return binary.LittleEndian.AppendUint32(encoded, segment.ComputeChecksum(0, encoded))
}

func decodeMetadata(encoded []byte) (metadata, error) {
	end := len(encoded) - 4
	if end <= len(metadataMagic) || string(encoded[:len(metadataMagic)]) != metadataMagic ||
		binary.LittleEndian.Uint32(encoded[end:]) != segment.ComputeChecksum(0, encoded[:end]) {
		return metadata{}, fmt.Errorf("the metadata file has a checksum mismatch: %w", disk.ErrDamaged)
	}
	reader := wire.NewReader(encoded[len(metadataMagic):end])
	version := reader.ReadUint8()
	if version < 1 || version > metadataVersion {
		return metadata{}, fmt.Errorf("data directory: %w %d, expected 1 to %d", disk.ErrVersion, version, metadataVersion)
	}
	decoded := metadata{version: version}
	reader.ReadInto(decoded.network[:])
	decoded.self = protocol.ValidatorIndex(reader.ReadInt(1<<16 - 1))
	decoded.isStale, decoded.isVouched = reader.ReadBool(), reader.ReadBool()
	if version >= 2 {
		for _, field := range decoded.listVersion2Fields() {
			*field = reader.ReadUvarint()
		}
	}
	if version >= 4 {
		decoded.sealBirthNanos, decoded.walEnd.Sequence, decoded.walEnd.Offset = reader.ReadUvarint(), reader.ReadUvarint(), int64(reader.ReadUvarint())
		decoded.positionInode, decoded.storedNumber = reader.ReadUvarint(), reader.ReadUvarint()
		reader.ReadInto(decoded.formattedKey[:])
	}
	if version >= 8 && reader.CountRemaining() > 0 {
		decoded.laterWireVersionCount = reader.ReadInt(math.MaxUint8)
	}
	if err := reader.Finish(); err != nil {
		return metadata{}, fmt.Errorf("metadata file: %w: %w", err, disk.ErrDamaged)
	}
	return decoded, nil
}

func readMetadata(fileSystem vfs.FS, directory string) (metadata, error) {
	encoded, err := disk.ReadFile(fileSystem, fileSystem.PathJoin(directory, metadataName), maxMetadataBytes)
	if errors.Is(err, syscall.EIO) {
		return metadata{}, fmt.Errorf("%w: %w", err, disk.ErrDamaged)
	} else if err != nil {
		return metadata{}, err
	}
	return decodeMetadata(encoded)
}

// CheckNetwork returns ErrWrongIdentity if directory is bound to another network. It precedes any write outside of a Store, and leaves all other faults to Open.
func CheckNetwork(directory string, network payment.NetworkID) error {
	if found, err := readMetadata(vfs.Default, directory); err == nil && !found.isFormatted() && found.network != network {
		return describeFailure(directory, fmt.Errorf("%w: it has network %s, expected %s", ErrWrongIdentity, found.network, network))
	}
	return nil
}

func writeMetadata(fileSystem vfs.FS, directory string, written metadata) error {
	return disk.WriteFile(fileSystem, fileSystem.PathJoin(directory, metadataName), written.encode())
}

func lockDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockName))
	var pathError *fs.PathError // creating the lock file failed, as opposed to locking it
	if err != nil && !errors.As(err, &pathError) {
		return nil, fmt.Errorf("%w: %w", ErrLocked, err)
	}
	return lock, err
}

// SetStale durably sets the stale mark after a proof of a rollback, or clears it (R13).
// It replaces the seal, so that a restore of the earlier metadata is detected.
func (s *Store) SetStale(isStale bool) error {
	s.walMutex.Lock()
	defer s.walMutex.Unlock()
	s.metadataMutex.Lock()
	defer s.metadataMutex.Unlock()
	return s.runWrite(func() error {
		if isStale {
			if err := s.markRollback(); err != nil {
				return err
			}
		}
		if s.metadata.isStale == isStale {
			return nil
		}
		if s.metadata.isStale, s.metadata.storedNumber = isStale, s.storedNumber.Load(); !isStale {
			s.metadata.recoveredNumber = s.metadata.storedNumber
		}
		if err := writeSealedMetadata(s.options.FS, s.options.Directory, &s.metadata, openSeal); err != nil {
			return err
		}
		return s.clearStaleMarks()
	})
}

// Format prepares the data directory for publicKey, which has never voted. Any other directory without votes
// can have lost them, so only a formatted one can start a chain (R13). A nil fileSystem selects the default.
func Format(fileSystem vfs.FS, directory string, publicKey [32]byte) (err error) {
	if fileSystem == nil {
		fileSystem = getDefaultFileSystem()
	}
	if err := disk.CreateDirectory(fileSystem, directory); err != nil {
		return describeFailure(directory, err)
	}
	lock, err := lockDirectory(fileSystem, directory)
	if err != nil {
		return describeFailure(directory, err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	names, err := fileSystem.List(directory)
	if err != nil {
		return describeFailure(directory, err)
	}
	if slices.Contains(names, walName) || slices.Contains(names, logName) {
		slices.Sort(names)
		return fmt.Errorf("data directory %s is not formatted, because a validator has used it: it holds %s", directory, strings.Join(names, ", "))
	}
	if err := writeSealedMetadata(fileSystem, directory, &metadata{formattedKey: publicKey}, closedSeal); err != nil {
		return describeFailure(directory, err)
	}
	return nil
}
