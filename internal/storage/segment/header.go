package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"voltra.dev/voltra/internal/storage/disk"
)

const (
	magic         = "VLTRSEG"
	formatVersion = 1
	// headerSize is less than one sector, so an overwrite of the header is atomic.
	headerSize = 96
	// firstFrameOffset keeps frames out of the header's page.
	firstFrameOffset = 4096
	frameHeaderSize  = 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data, continued from seed.
func ComputeChecksum(seed uint32, data []byte) uint32 { return crc32.Update(seed, checksumTable, data) }

// Labels are header fields whose meaning the user of a File defines. The last one must be below 2^32.
type Labels [5]uint64

type header struct {
	owner     [32]byte
	salt      uint64 // random per use of the file, so that frames of an earlier use are invalid
	syncedEnd int64  // the frames before this offset were durable when the header was written
	labels    Labels
}

func (h *header) encode() []byte {
	buffer := append(append(make([]byte, 0, headerSize), magic...), formatVersion)
	buffer = append(buffer, h.owner[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, h.salt)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.syncedEnd))
	for _, label := range h.labels {
		buffer = binary.LittleEndian.AppendUint64(buffer, label)
	}
	buffer = buffer[:headerSize-4]
	return binary.LittleEndian.AppendUint32(buffer, ComputeChecksum(0, buffer))
}

func decodeHeader(encoded *[headerSize]byte) (header, error) {
	if string(encoded[:len(magic)]) != magic || binary.LittleEndian.Uint32(encoded[headerSize-4:]) != ComputeChecksum(0, encoded[:headerSize-4]) {
		return header{}, fmt.Errorf("header checksum mismatch: %w", disk.ErrDamaged)
	}
	if version := encoded[len(magic)]; version != formatVersion {
		return header{}, fmt.Errorf("%w %d, expected %d", disk.ErrVersion, version, formatVersion)
	}
	decoded := header{
		owner: [32]byte(encoded[8:40]), salt: binary.LittleEndian.Uint64(encoded[40:]),
		syncedEnd: int64(binary.LittleEndian.Uint64(encoded[48:])),
	}
	for index := range decoded.labels {
		decoded.labels[index] = binary.LittleEndian.Uint64(encoded[56+8*index:])
	}
	decoded.labels[len(decoded.labels)-1] &= math.MaxUint32 // The checksum occupies its high half.
	if decoded.syncedEnd < firstFrameOffset {
		return header{}, fmt.Errorf("synced end %d is inside the header: %w", decoded.syncedEnd, disk.ErrDamaged)
	}
	return decoded, nil
}

// Frame locates one payload in a File.
type Frame struct {
	// Tag is a number whose meaning the user of the File defines.
	Tag             uint64
	offset          int64
	size            uint32
	payloadChecksum uint32
	previousChain   uint32 // the header checksum of the previous frame, or the salt
}

func (f Frame) getPayloadOffset() int64 { return f.offset + frameHeaderSize }

func (f Frame) getEnd() int64 { return f.getPayloadOffset() + int64(f.size) }

// appendHeader appends the frame header and returns its checksum, which seeds that of the next frame.
func (f Frame) appendHeader(buffer []byte) ([]byte, uint32) {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, f.Tag)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.size)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.payloadChecksum)
	chain := ComputeChecksum(f.previousChain, buffer[start:])
	return binary.LittleEndian.AppendUint32(buffer, chain), chain
}

func decodeFrame(encoded *[frameHeaderSize]byte, offset int64, previousChain uint32) (frame Frame, chain uint32, isValid bool) {
	frame = Frame{
		Tag: binary.LittleEndian.Uint64(encoded[:]), size: binary.LittleEndian.Uint32(encoded[8:]),
		payloadChecksum: binary.LittleEndian.Uint32(encoded[12:]), offset: offset, previousChain: previousChain,
	}
	chain = ComputeChecksum(previousChain, encoded[:16])
	return frame, chain, frame.size > 0 && chain == binary.LittleEndian.Uint32(encoded[16:])
}

// WriteLabels replaces the labels and hands the header to the operating system. It is durable after the next Sync.
func (f *File) WriteLabels(labels Labels) error {
	f.SetLabels(labels)
	return f.writeAt(f.header.encode(), 0)
}
