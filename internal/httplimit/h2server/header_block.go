package h2server

import (
	"bytes"

	"golang.org/x/net/http2"
)

// A header block of up to maxBlockFactor times Server.MaxHeaderBytes is decoded, so that only its own request fails. A longer one ends the connection.
const maxBlockFactor = 2

// staticField is an HPACK field that changes no table.
var staticField = []byte{0x82}

// readContinuedHeaders is Framer.ReadFrameForHeader for a HEADERS frame that CONTINUATION frames follow.
//
// It joins the fragments before it decodes them. The framer alone would end the connection for one field that exceeds
// the limit of the list, and its decoder would keep a buffer for the longest field until the end of the connection.
func (c *connection) readContinuedHeaders(header http2.FrameHeader) (http2.Frame, error) {
	decoder, maxBlockBytes := c.framer.ReadMetaHeaders, maxBlockFactor*c.server.MaxHeaderBytes
	c.framer.ReadMetaHeaders = nil
	defer func() { c.framer.ReadMetaHeaders = decoder }()
	frame, err := c.framer.ReadFrameForHeader(header)
	if err != nil {
		return nil, err
	}
	first := frame.(*http2.HeadersFrame)
	joined := http2.HeadersFrameParam{StreamID: first.StreamID, BlockFragment: bytes.Clone(first.HeaderBlockFragment()), EndStream: first.StreamEnded(), Priority: first.Priority}
	for !joined.EndHeaders {
		if frame, err = c.framer.ReadFrame(); err != nil {
			return nil, err
		}
		next := frame.(*http2.ContinuationFrame) // The framer fails for any other frame.
		if len(joined.BlockFragment)+len(next.HeaderBlockFragment()) > maxBlockBytes {
			return nil, http2.ConnectionError(http2.ErrCodeProtocol)
		}
		joined.BlockFragment, joined.EndHeaders = append(joined.BlockFragment, next.HeaderBlockFragment()...), next.HeadersEnded()
	}

	var encoded bytes.Buffer
	framer := http2.NewFramer(&encoded, &encoded)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = decoder, uint32(2*maxBlockBytes) // Huffman decoding expands a string by at most 8/5.
	if err := framer.WriteHeaders(joined); err != nil {
		return nil, err
	}
	frame, err = framer.ReadFrame()
	if request, isRequest := frame.(*http2.MetaHeadersFrame); isRequest && countHeaderBytes(request) > int(c.framer.MaxHeaderListSize) {
		request.Truncated = true
	}
	// The decoder refers to its latest input. It fails here only after an error that ends the connection.
	_, _ = decoder.DecodeFull(staticField)
	return frame, err
}
