package h2filter

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// The WINDOW_UPDATE that unblocks the responses of a burst follows all of its requests. So during a backlog the filter keeps
// further frames undecoded, at a small part of a handler's memory, and passes only the connection's WINDOW_UPDATE frames.
const (
	maxReadAheadBytes   = 4 << 20
	readAheadChunkBytes = 16 << 10
	// After readAheadTimeout without a WINDOW_UPDATE, the server gets the frames, because the client can be waiting for their answers.
	readAheadTimeout = time.Second
	// backlogPollInterval applies while the window is open, so that the backlog only needs processor time.
	backlogPollInterval = time.Millisecond
	windowUpdateBytes   = frameHeaderBytes + 4
)

// readAheadBuffer returns the bytes that were read ahead, and then those of source.
type readAheadBuffer struct {
	source io.Reader
	// onDrained is called when data is freed.
	onDrained func()
	data      []byte
	// scanOffset is the start of the first frame that takeWindowUpdate has not examined. It can exceed len(data).
	scanOffset int
}

// Read implements io.Reader.
func (b *readAheadBuffer) Read(buffer []byte) (int, error) {
	if len(b.data) == 0 {
		if b.data != nil {
			b.data, b.scanOffset = nil, 0
			b.onDrained()
		}
		return b.source.Read(buffer)
	}
	count := copy(buffer, b.data)
	b.data, b.scanOffset = b.data[count:], max(b.scanOffset-count, 0)
	return count, nil
}

// takeWindowUpdate removes the first valid WINDOW_UPDATE of the connection, or returns 0. data must start with a frame.
func (b *readAheadBuffer) takeWindowUpdate() (increment uint32) {
	for b.scanOffset+windowUpdateBytes <= len(b.data) {
		frame := b.data[b.scanOffset:]
		header, _ := http2.ReadFrameHeader(bytes.NewReader(frame)) // It fails only for short input.
		increment = binary.BigEndian.Uint32(frame[frameHeaderBytes:]) & math.MaxInt32
		if header.Type == http2.FrameWindowUpdate && header.StreamID == 0 && header.Length == 4 && increment > 0 {
			b.data = slices.Delete(b.data, b.scanOffset, b.scanOffset+windowUpdateBytes)
			return increment
		}
		b.scanOffset += frameHeaderBytes + int(header.Length)
	}
	return 0
}

// readChunk reports whether it has appended to data. The next Read of source repeats an error other than a timeout.
func (b *readAheadBuffer) readChunk(reserve func(capacityBytes int) bool) bool {
	if len(b.data) == cap(b.data) {
		capacityBytes := max(2*len(b.data), readAheadChunkBytes)
		if capacityBytes > maxReadAheadBytes || !reserve(capacityBytes) {
			return false
		}
		b.data = append(make([]byte, 0, capacityBytes), b.data...)
	}
	count, _ := b.source.Read(b.data[len(b.data):min(cap(b.data), len(b.data)+readAheadChunkBytes)])
	b.data = b.data[:len(b.data)+count]
	return count > 0
}

// waitForBacklog returns an increment of the server's window, or 0 once the server is to get the next frame.
func (c *Connection) waitForBacklog() (increment uint32) {
	for c.config.HasBacklog() {
		now := time.Now()
		if c.backlogDeadline.IsZero() {
			c.backlogDeadline = now.Add(readAheadTimeout)
		}
		if !now.Before(c.backlogDeadline) {
			return 0
		}
		if increment = c.output.releaseWindow(); increment > 0 {
			return increment
		}
		if !c.output.isWindowExhausted() {
			time.Sleep(backlogPollInterval)
		} else if increment = c.input.takeWindowUpdate(); increment > 0 {
			c.backlogDeadline = time.Time{}
			return c.output.reserveWindow(increment)
		} else if !c.readAhead() {
			c.backlogDeadline = now
		}
	}
	c.backlogDeadline = time.Time{}
	return 0
}

func (c *Connection) readAhead() (hasInput bool) {
	defer func() { _ = c.updateDeadline(&c.deadlines.readAhead, time.Time{}) }() // If it fails, so does the next read.
	return c.updateDeadline(&c.deadlines.readAhead, c.backlogDeadline) == nil && c.input.readChunk(c.config.ReserveReadAhead)
}
