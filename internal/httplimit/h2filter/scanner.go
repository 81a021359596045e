package h2filter

import (
	"bytes"

	"golang.org/x/net/http2"
)

// frameScanner follows the frames in the server's output, whose writes can end anywhere. The zero value is ready.
type frameScanner struct {
	header          bytes.Buffer // an incomplete frame header
	payloadBytes    int          // that the current frame still lacks
	isInHeaderBlock bool
	hasGoAway       bool
	dataBytes       int64 // of all DATA frames so far
	// settingsAckCount counts the acknowledgments of SETTINGS, and appliedSettingsCount those before the last header block.
	settingsAckCount, appliedSettingsCount int
}

// isAtBoundary reports whether a frame of any stream can follow.
func (s *frameScanner) isAtBoundary() bool {
	return s.header.Len() == 0 && s.payloadBytes == 0 && !s.isInHeaderBlock
}

func (s *frameScanner) scanBytes(data []byte) {
	for len(data) > s.payloadBytes {
		data, s.payloadBytes = data[s.payloadBytes:], 0
		count, _ := s.header.Write(data[:min(len(data), frameHeaderBytes-s.header.Len())])
		if data = data[count:]; s.header.Len() == frameHeaderBytes {
			header, _ := http2.ReadFrameHeader(&s.header) // It fails only for short input.
			s.startFrame(header)
		}
	}
	s.payloadBytes -= len(data)
}

func (s *frameScanner) startFrame(header http2.FrameHeader) {
	s.payloadBytes = int(header.Length)
	switch {
	case header.Type == http2.FrameData:
		s.dataBytes += int64(header.Length)
	case header.Type == http2.FrameHeaders || header.Type == http2.FramePushPromise || header.Type == http2.FrameContinuation:
		s.isInHeaderBlock, s.appliedSettingsCount = !header.Flags.Has(http2.FlagHeadersEndHeaders), s.settingsAckCount
	case header.Type == http2.FrameSettings && header.Flags.Has(http2.FlagSettingsAck):
		s.settingsAckCount++
	case header.Type == http2.FrameGoAway:
		s.hasGoAway = true
	}
}
