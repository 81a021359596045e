package transport

import "voltra.dev/voltra/internal/wire"

// Size limits.
const (
	// DefaultDatagramBytes is the UDP payload that fits a 1,500-byte IPv4 MTU.
	DefaultDatagramBytes = 1472
	// SocketBufferBytes is the size that the transport requests for each buffer of its UDP socket.
	SocketBufferBytes = 16 << 20
	// MaxPayloadBytes is the largest message.
	MaxPayloadBytes = wire.MaxMessageBytes
	// DatagramOverheadBytes is the size of a data packet without its frames.
	DatagramOverheadBytes = dataHeaderBytes + tagBytes
	// FrameOverheadBytes bounds the framing of a message that is not fragmented.
	FrameOverheadBytes = 3
	// FragmentOverheadBytes bounds the framing of one fragment.
	FragmentOverheadBytes = FrameOverheadBytes + 1 + 3 + 3 + 3

	minDatagramBytes   = 512
	maxDatagramBytes   = 60000
	maxFragmentedBytes = wire.MaxDatagramMessageBytes
	// maxFragmentCount bounds the loss amplification: one lost fragment loses the message.
	maxFragmentCount = 32
	tagBytes         = 16
)

// Every packet starts with its type (1 byte) and the sender's index (2). Those of a session continue with its ID (4).
const (
	packetInitiation = 1 + iota
	packetResponse
	packetData
	packetStreamInitiation
	packetStreamResponse
	packetEnvelope
	packetRouteSearch

	senderHeaderBytes = 3
	packetHeaderBytes = senderHeaderBytes + 4
	dataHeaderBytes   = packetHeaderBytes + 4 // and the nonce
)

// GetMaxMessageBytes returns the size of the largest message that fits one datagram.
// A datagramBytes of zero selects DefaultDatagramBytes.
func GetMaxMessageBytes(datagramBytes int) int {
	if datagramBytes == 0 {
		datagramBytes = DefaultDatagramBytes
	}
	return datagramBytes - DatagramOverheadBytes - FrameOverheadBytes
}

// IsStreamed reports whether payload travels over TCP when datagrams hold at most datagramBytes.
func IsStreamed(payload []byte, datagramBytes int) bool {
	if len(payload) == 0 {
		return false
	}
	carrier := wire.Kind(payload[0]).GetSpec().Carrier
	return carrier == wire.CarrierStream ||
		(carrier == wire.CarrierAny && len(payload) > min(maxFragmentedBytes, maxFragmentCount*GetMaxMessageBytes(datagramBytes)))
}

// frame is a whole message, or the fragment of one that starts at offset.
type frame struct {
	data         []byte
	kind         wire.Kind
	isFragment   bool
	messageID    uint16
	messageBytes int
	offset       int
}

func appendFrame(buffer []byte, value frame) []byte {
	if !value.isFragment {
		return append(wire.AppendUvarint(buffer, len(value.data)<<1), value.data...)
	}
	buffer = append(wire.AppendUvarint(buffer, len(value.data)<<1|1), byte(value.kind))
	buffer = wire.AppendUvarint(buffer, value.messageID)
	buffer = wire.AppendUvarint(buffer, value.messageBytes)
	return append(wire.AppendUvarint(buffer, value.offset), value.data...)
}

// readFrame decodes the next frame. A valid frame is not empty and lies within its message.
func readFrame(reader *wire.Reader) (value frame, isValid bool) {
	prefix := reader.ReadInt(maxDatagramBytes<<1 | 1)
	if value.isFragment = prefix&1 == 1; value.isFragment {
		value.kind = wire.Kind(reader.ReadUint8())
		value.messageID = uint16(reader.ReadInt(1<<16 - 1))
		value.messageBytes = reader.ReadInt(maxFragmentedBytes)
		value.offset = reader.ReadInt(value.messageBytes - prefix>>1)
	}
	value.data = reader.ReadFixed(prefix >> 1)
	if reader.HasFailed() || len(value.data) == 0 {
		return frame{}, false
	}
	if !value.isFragment {
		value.kind, value.messageBytes = wire.Kind(value.data[0]), len(value.data)
	}
	return value, true
}
