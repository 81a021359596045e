package h2server

import (
	"container/list"
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxDataFrameBytes bounds the buffer of the framer, and the output beyond the capacity.
	maxDataFrameBytes = 4 << 10
	// A part of a body with at most maxParkedBytes can wait without its handler. Its stream then takes parkedStreamBytes.
	maxParkedBytes, parkedStreamBytes = 16 << 10, 512
)

var (
	errStreamReset = errors.New("the HTTP/2 stream is reset")
	errStreamEnded = errors.New("the response is complete")
)

// stream is one request and its response. connection.mutex guards its fields, and its methods require that mutex.
type stream struct {
	connection *connection
	id         uint32
	// cancel ends the context of the request. It is nil without a handler.
	cancel context.CancelFunc
	// changed wakes the handler. It is nil until that first waits.
	changed chan struct{}
	// err is not nil once the stream is closed.
	err   error
	input streamInput

	// The output is header, unsent and, with isEnding, the end of the stream.
	header   []hpack.HeaderField
	unsent   []byte
	isEnding bool
	// parkedBytes is the reservation for unsent, if that is a copy.
	parkedBytes int
	// sendCredit is the sum of the client's increments, less the bytes sent.
	sendCredit int
	// queue is nil, or holds the stream in element.
	queue   *list.List
	element *list.Element
}

func (s *stream) getSendWindow() int { return s.connection.initialSendWindow + s.sendCredit }

// sendOutput encodes as much of the output as the capacity and the windows allow, and queues the stream for the rest.
func (s *stream) sendOutput() {
	c := s.connection
	s.setQueue(nil)
	hasEnded := false
	for s.header != nil || len(s.unsent) > 0 {
		switch {
		case !c.output.hasCapacity():
			s.setQueue(&c.awaitingCapacity)
			return
		case s.header != nil:
			hasEnded = s.isEnding && len(s.unsent) == 0
			c.writeHeader(s.id, s.header, hasEnded)
			s.header = nil
		case s.getSendWindow() <= 0:
			s.setQueue(&c.awaitingStreamWindow)
			return
		case c.sendWindow <= 0:
			s.setQueue(&c.awaitingConnectionWindow)
			return
		default:
			count := min(len(s.unsent), s.getSendWindow(), c.sendWindow, maxDataFrameBytes)
			hasEnded = s.isEnding && count == len(s.unsent)
			_ = c.framer.WriteData(s.id, hasEnded, s.unsent[:count])
			s.unsent, s.sendCredit, c.sendWindow = s.unsent[count:], s.sendCredit-count, c.sendWindow-count
		}
	}
	if s.dropOutput(); !s.isEnding {
		s.wakeHandler()
		return
	}
	if !hasEnded {
		_ = c.framer.WriteData(s.id, true, nil)
	}
	if !s.input.hasEnded {
		s.refundWindow()
	}
	s.closeStream(errStreamEnded)
}

func (c *connection) writeHeader(streamID uint32, fields []hpack.HeaderField, endsStream bool) {
	if now := time.Now(); now.Unix() != c.dateSecond {
		c.date, c.dateSecond = now.UTC().Format(http.TimeFormat), now.Unix()
	}
	c.headerBlock.Reset()
	for _, field := range fields {
		_ = c.encoder.WriteField(field)
	}
	_ = c.encoder.WriteField(hpack.HeaderField{Name: "date", Value: c.date})
	fragment := c.headerBlock.Next(MaxFrameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.headerBlock.Len() == 0})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(MaxFrameBytes)
		_ = c.framer.WriteContinuation(streamID, c.headerBlock.Len() == 0, fragment)
	}
}

// parkOutput copies unsent if that is small and fits the stream's own window, and reports whether it did.
func (s *stream) parkOutput() bool {
	byteCount := parkedStreamBytes + len(s.unsent)
	if len(s.unsent) > min(maxParkedBytes, s.getSendWindow()) || !s.connection.output.changeReservation(byteCount) {
		return false
	}
	s.unsent, s.parkedBytes = slices.Clone(s.unsent), byteCount
	return true
}

func (s *stream) dropOutput() {
	if s.parkedBytes > 0 {
		s.connection.output.changeReservation(-s.parkedBytes)
	}
	s.header, s.unsent, s.parkedBytes = nil, nil, 0
}

func (s *stream) setQueue(queue *list.List) {
	if s.queue != nil {
		s.queue.Remove(s.element)
	}
	if s.queue, s.element = queue, nil; queue != nil {
		s.element = queue.PushBack(s)
	}
}

// resetStream does nothing to a closed stream.
func (s *stream) resetStream(code http2.ErrCode) {
	if s.err == nil {
		_ = s.connection.framer.WriteRSTStream(s.id, code)
		s.closeStream(errStreamReset)
		s.connection.startFlush()
	}
}

func (s *stream) closeStream(cause error) {
	s.err = cause
	s.setQueue(nil)
	s.dropOutput()
	s.discardBody()
	s.wakeHandler()
	if s.cancel != nil {
		s.cancel()
	}
	delete(s.connection.streams, s.id)
	s.connection.lingerIfDrained()
}

func (s *stream) wakeHandler() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// waitUntil releases the mutex until isDone, deadline or the end of the stream. It returns nil only in the first case.
func (s *stream) waitUntil(deadline time.Time, isDone func() bool) error {
	for s.err == nil && !isDone() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return os.ErrDeadlineExceeded
		}
		if s.changed == nil {
			s.changed = make(chan struct{}, 1)
		}
		s.connection.startFlush()
		s.connection.mutex.Unlock()
		timer := time.NewTimer(timeout)
		select {
		case <-s.changed:
		case <-timer.C:
		}
		timer.Stop()
		s.connection.mutex.Lock()
	}
	return s.err
}
