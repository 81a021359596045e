package transport

import (
	"encoding/binary"

	"voltra.dev/voltra/internal/wire"
)

// Types of a pathFrame and of a tunnelFrame.
const (
	frameProbe = 1 + iota
	frameAcknowledgment
	frameDialerSegment
	frameAcceptorSegment
)

// pathFrameMarker is the first byte of those frames. No message frame starts with it, because none is empty.
const pathFrameMarker = 0

// pathFrame is the only frame of its packet. An acknowledgment repeats the other fields of its probe.
type pathFrame struct {
	frameType    uint8
	addressIndex uint8
	searchID     uint16
	// sizeBytes is the size of the probe's datagram.
	sizeBytes int
}

// appendPathFrame takes a packet with its header, and pads a probe so that it has sizeBytes with its tag.
func appendPathFrame(packet []byte, value pathFrame) []byte {
	packet = binary.BigEndian.AppendUint16(append(packet, pathFrameMarker, value.frameType, value.addressIndex), value.searchID)
	packet = wire.AppendUvarint(packet, value.sizeBytes)
	if value.frameType == frameProbe {
		packet = append(packet, make([]byte, value.sizeBytes-tagBytes-len(packet))...)
	}
	return packet
}

// readPathFrame decodes the frames of a packet that start with pathFrameMarker.
func readPathFrame(frames []byte) (value pathFrame, isValid bool) {
	reader := wire.NewReader(frames[1:])
	value.frameType, value.addressIndex = reader.ReadUint8(), reader.ReadUint8()
	value.searchID = uint16(reader.ReadUint8())<<8 | uint16(reader.ReadUint8())
	value.sizeBytes = reader.ReadInt(maxDatagramBytes)
	isProbe := value.frameType == frameProbe && value.sizeBytes == DatagramOverheadBytes+len(frames)
	return value, !reader.HasFailed() && (isProbe || value.frameType == frameAcknowledgment)
}
