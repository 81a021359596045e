package h2filter

import (
	"encoding/binary"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const frameHeaderBytes = 9

// appendFrameHeader is the inverse of http2.ReadFrameHeader. http2.Framer writes only whole frames.
func appendFrameHeader(buffer []byte, header http2.FrameHeader) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, header.Length<<8|uint32(header.Type))
	return binary.BigEndian.AppendUint32(append(buffer, byte(header.Flags)), header.StreamID)
}

// appendLiterals encodes fields without the dynamic table and without Huffman coding (RFC 7541, section 6.2.2).
// hpack.Encoder has no such mode.
func appendLiterals(block []byte, fields ...hpack.HeaderField) []byte {
	for _, field := range fields {
		block = appendString(appendString(append(block, 0), field.Name), field.Value)
	}
	return block
}

func appendString(block []byte, text string) []byte {
	const maxPrefix = 127
	if block = append(block, byte(min(len(text), maxPrefix))); len(text) >= maxPrefix {
		block = binary.AppendUvarint(block, uint64(len(text)-maxPrefix))
	}
	return append(block, text...)
}
