package http2server

import (
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// readFrames returns the code for the GOAWAY frame.
func (c *connection) readFrames(input io.Reader) http2.ErrCode {
	if !c.readPreface(input) {
		return http2.ErrCodeProtocol
	}
	framer := http2.NewFramer(nil, input)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), uint32(c.server.base.MaxHeaderBytes)
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.SetReuseFrames()
	for {
		stream, err := c.handleFrame(framer.ReadFrame())
		if err != nil {
			return getErrorCode(err)
		}
		if stream == nil {
			continue
		}
		if intercept := c.server.config.Intercept; intercept == nil || !intercept(stream) {
			c.mutex.Lock()
			c.startHandler(stream, io.EOF)
			c.unlockAndFlush()
		}
	}
}

func getErrorCode(err error) http2.ErrCode {
	if code, isProtocolError := errors.AsType[http2.ConnectionError](err); isProtocolError {
		return http2.ErrCode(code)
	}
	if errors.Is(err, http2.ErrFrameTooLarge) {
		return http2.ErrCodeFrameSize
	}
	return http2.ErrCodeNo
}

func (c *connection) readPreface(input io.Reader) bool {
	var preface [len(http2.ClientPreface)]byte
	timer := time.AfterFunc(c.server.base.ReadHeaderTimeout, func() { _ = c.socket.Close() }) // The read then fails.
	defer timer.Stop()
	_, err := io.ReadFull(input, preface[:])
	return err == nil && string(preface[:]) == http2.ClientPreface
}

// handleFrame takes the result of Framer.ReadFrame. It returns the stream whose request the frame
// completes, if any, or an error that ends the connection.
func (c *connection) handleFrame(frame http2.Frame, err error) (completed *Stream, _ error) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	for c.output.Len() > 2*maxOutputBytes && !c.isClosing {
		c.outputTaken.Wait()
	}
	if c.isClosing {
		return nil, io.EOF
	}
	if err == nil {
		completed, err = c.applyFrame(frame)
	}
	if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		c.lastStreamID = max(c.lastStreamID, failure.StreamID) // The framer rejects some HEADERS frames itself.
		c.resetStream(failure.StreamID, failure.Code)
		return nil, nil
	}
	return completed, err
}

func (c *connection) applyFrame(frame http2.Frame) (*Stream, error) {
	id := frame.Header().StreamID
	stream := c.streams[id] // nil for a closed stream, whose late frames are ignored
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if id > c.lastStreamID {
			return nil, http2.ConnectionError(http2.ErrCodeProtocol)
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(stream, frame)
	case *http2.DataFrame:
		return c.handleData(stream, frame)
	case *http2.RSTStreamFrame:
		if stream != nil {
			c.closeStream(stream)
		}
	case *http2.WindowUpdateFrame:
		return nil, c.handleWindowUpdate(stream, frame)
	case *http2.SettingsFrame:
		return nil, c.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			return nil, c.framer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil, nil
}

func (c *connection) handleHeaders(stream *Stream, frame *http2.MetaHeadersFrame) (*Stream, error) {
	id := frame.StreamID
	switch {
	case id%2 == 0:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	case stream != nil && (stream.hasEnded || !frame.StreamEnded()):
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case stream != nil: // trailers, which no handler reads
		return c.endRequest(stream)
	case id <= c.lastStreamID:
		return nil, nil
	}
	c.lastStreamID = id
	if c.isStopping || len(c.streams) >= c.server.config.MaxConcurrentStreams {
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	stream = &Stream{
		Method: frame.PseudoValue("method"), Target: frame.PseudoValue("path"), authority: frame.PseudoValue("authority"), fields: frame.RegularFields(),
		connection: c, id: id, startTime: time.Now(), sendWindow: c.initialStreamWindow,
	}
	if c.streams[id] = stream; c.isIdle {
		c.isIdle = false
		c.timer.Reset(timeoutResolution)
	}
	switch {
	case frame.Truncated:
		stream.hasEnded = frame.StreamEnded()
		c.sendResponse(stream, http.StatusRequestHeaderFieldsTooLarge, nil, nil)
		return nil, nil
	case !stream.hasValidHeaders() || frame.PseudoValue("scheme") == "":
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case frame.StreamEnded():
		return c.endRequest(stream)
	case stream.GetHeader("expect") == "100-continue":
		c.writeHeaders(stream, http.StatusContinue, nil, unknownLength)
	}
	headerBytes := 0
	for _, field := range frame.Fields {
		headerBytes += int(field.Size())
	}
	return nil, c.addIncompleteBytes(stream, headerBytes)
}

func (c *connection) handleData(stream *Stream, frame *http2.DataFrame) (*Stream, error) {
	// A body is kept or discarded at once, and a valid one fits the window of its stream.
	if c.unacknowledgedBytes += frame.Length; c.unacknowledgedBytes >= receiveWindow/4 {
		_ = c.framer.WriteWindowUpdate(0, c.unacknowledgedBytes)
		c.unacknowledgedBytes = 0
	}
	switch {
	case stream == nil:
		return nil, nil
	case stream.hasEnded:
		return nil, http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeStreamClosed}
	case stream.isDispatched:
		stream.hasEnded = frame.StreamEnded()
		return nil, nil
	}
	limit, data := c.server.config.MaxBodyBytes, frame.Data()
	data = data[:min(len(data), limit+1-len(stream.Body))]
	stream.Body, stream.receivedBytes = append(stream.Body, data...), stream.receivedBytes+int(frame.Length)
	switch {
	// An oversized body is read as far as the window goes, because curl 7.88 discards an answer that precedes the end of its upload.
	case len(stream.Body) > limit && (frame.StreamEnded() || stream.receivedBytes >= receiveWindow):
		stream.hasEnded = frame.StreamEnded()
		c.startHandler(stream, &http.MaxBytesError{Limit: int64(limit)})
		return nil, nil
	case frame.StreamEnded():
		return c.endRequest(stream)
	}
	return nil, c.addIncompleteBytes(stream, len(data))
}

func (c *connection) endRequest(stream *Stream) (*Stream, error) {
	if stream.hasEnded = true; stream.isDispatched {
		return nil, nil
	}
	if text := stream.GetHeader("content-length"); text != "" {
		if length, err := strconv.ParseUint(text, 10, 32); err != nil || int(length) != len(stream.Body) {
			return nil, http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeProtocol}
		}
	}
	stream.isDispatched = true
	c.releaseIncompleteBytes(stream)
	return stream, nil
}

func (c *connection) addIncompleteBytes(stream *Stream, count int) error {
	stream.incompleteBytes += count
	if c.incompleteBytes += count; c.incompleteBytes > maxIncompleteBytes {
		return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeRefusedStream}
	}
	return nil
}

func (c *connection) releaseIncompleteBytes(stream *Stream) {
	c.incompleteBytes -= stream.incompleteBytes
	stream.incompleteBytes = 0
}

func (c *connection) handleWindowUpdate(stream *Stream, frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if c.sendWindow += int(frame.Increment); c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream != nil {
		if stream.sendWindow += int(frame.Increment); stream.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeFlowControl}
		}
		c.queueStream(stream)
	}
	c.sendBodies()
	return nil
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	window := c.initialStreamWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			window = int(setting.Val)
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	_ = c.framer.WriteSettingsAck()
	if change := window - c.initialStreamWindow; change != 0 {
		c.initialStreamWindow = window
		for _, stream := range c.streams {
			if stream.sendWindow += change; stream.sendWindow > math.MaxInt32 {
				return http2.ConnectionError(http2.ErrCodeFlowControl)
			}
			c.queueStream(stream)
		}
		c.sendBodies()
	}
	return nil
}
