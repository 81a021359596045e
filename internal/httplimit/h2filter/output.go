package h2filter

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The server cannot count the filter's bodies against the client's flow control window. So the filter withholds
// a share of a large window from the server. Most clients renew theirs when about half of it is used. Another one
// could wait for the withheld bytes forever, so the server gets them once it has exhausted its own window.
const (
	initialWindowBytes   = 65535
	minSharedWindowBytes = 1 << 20
	windowShareDivisor   = 8
	maxReservedBytes     = 4 << 20
	// maxBodyBytes fits every frame size, and the least stream window with which the filter answers.
	maxBodyBytes = 4 << 10
	// minRefundBytes of discarded request bodies cause one WINDOW_UPDATE.
	minRefundBytes = 16 << 10
)

// Response is an immutable answer.
type Response struct{ headerBlock, body []byte }

// NewResponse returns an answer with header and a Date. body must have at most 4 KiB.
func NewResponse(status int, header http.Header, body []byte) *Response {
	block := appendLiterals(nil, hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range header {
		for _, value := range values {
			block = appendLiterals(block, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	return &Response{headerBlock: block, body: body}
}

// outputState puts the filter's frames between those of the server.
type outputState struct {
	connection io.Writer
	isHTTP2    atomic.Bool
	// grantedBytes is the sum of the increments of the server's connection window.
	grantedBytes atomic.Int64
	sentBytes    atomic.Int64 // scanner.dataBytes
	// hasShare is set while the filter withholds a share of the window. isServerBlocked ends that share.
	hasShare, isServerBlocked atomic.Bool

	// Only Connection.Read uses these fields.
	reservedBytes, reserveTargetBytes uint32
	hasSmallStreamWindow              bool
	settingsCount                     int // of the client's SETTINGS frames

	mutex   sync.Mutex
	scanner frameScanner
	framer  *http2.Framer // writes to frames; nil before its first use
	frames  bytes.Buffer
	// headerBlock is that of response, with dateSeconds as its Date.
	headerBlock []byte
	response    *Response
	dateSeconds int64
	// refundedBytes waits for minRefundBytes and a frame boundary.
	refundedBytes uint32
}

// reserveWindow returns the part of the client's increment that the server gets.
func (o *outputState) reserveWindow(increment uint32) uint32 {
	if increment >= minSharedWindowBytes && !o.hasShare.Swap(true) {
		o.reserveTargetBytes = min(increment/windowShareDivisor, maxReservedBytes)
	}
	taken := min(increment, o.reserveTargetBytes-o.reservedBytes)
	o.reservedBytes += taken
	o.grantedBytes.Add(int64(increment - taken))
	return increment - taken
}

// releaseWindow returns the increment that the server gets because it has exhausted its window.
func (o *outputState) releaseWindow() (increment uint32) {
	if o.isServerBlocked.Load() {
		increment, o.reservedBytes, o.reserveTargetBytes = o.reservedBytes, 0, 0
		o.grantedBytes.Add(int64(increment))
		o.hasShare.Store(false)
		o.isServerBlocked.Store(false)
	}
	return increment
}

// isWindowExhausted reports whether the server has used its whole connection window.
func (o *outputState) isWindowExhausted() bool {
	return o.sentBytes.Load() >= initialWindowBytes+o.grantedBytes.Load()
}

func (o *outputState) applySettings(settings []http2.Setting) {
	for _, setting := range settings {
		if setting.ID == http2.SettingInitialWindowSize {
			o.hasSmallStreamWindow = setting.Val < maxBodyBytes
		}
	}
	o.settingsCount++
}

func (o *outputState) writeFromServer(data []byte) (int, error) {
	if !o.isHTTP2.Load() {
		return o.connection.Write(data)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	count, err := o.connection.Write(data)
	if o.scanner.scanBytes(data[:count]); err == nil {
		err = o.flushRefund()
	}
	o.sentBytes.Store(o.scanner.dataBytes)
	if err == nil && o.isWindowExhausted() && o.scanner.isAtBoundary() && o.hasShare.Load() && !o.isServerBlocked.Swap(true) {
		// The acknowledgment unblocks Connection.Read, which calls releaseWindow. The server ignores it.
		err = o.writeFrames(func(framer *http2.Framer) error { return framer.WritePing(false, [8]byte{}) })
	}
	return count, err
}

// refundWindow returns byteCount to the client's send window.
func (o *outputState) refundWindow(byteCount uint32) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.refundedBytes += byteCount
	return o.flushRefund()
}

func (o *outputState) flushRefund() error {
	if o.refundedBytes < minRefundBytes || !o.scanner.isAtBoundary() {
		return nil
	}
	increment := o.refundedBytes
	o.refundedBytes = 0
	return o.writeFrames(func(framer *http2.Framer) error { return framer.WriteWindowUpdate(0, increment) })
}

// stopUpload resets an answered stream if the output is at a frame boundary. Nothing renews that stream's window.
func (o *outputState) stopUpload(streamID uint32) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.scanner.isAtBoundary() {
		return nil
	}
	return o.writeFrames(func(framer *http2.Framer) error { return framer.WriteRSTStream(streamID, http2.ErrCodeNo) })
}

// writeResponse answers a stream if it can. It adds no RST_STREAM, because curl 7.88 drops the response if that
// arrives before it has sent the request body.
func (o *outputState) writeResponse(streamID uint32, chooseResponse func() *Response) (isWritten bool, err error) {
	if o.hasSmallStreamWindow || o.reservedBytes < maxBodyBytes {
		return false, nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// The first header block after a SETTINGS frame can need an update of the HPACK table size, which is the server's.
	if !o.scanner.isAtBoundary() || o.scanner.appliedSettingsCount < max(o.settingsCount, 1) || o.scanner.hasGoAway {
		return false, nil
	}
	response := chooseResponse()
	o.reservedBytes -= uint32(len(response.body))
	if now := time.Now(); response != o.response || now.Unix() != o.dateSeconds {
		date := hpack.HeaderField{Name: "date", Value: now.UTC().Format(http.TimeFormat)}
		o.headerBlock, o.response, o.dateSeconds = appendLiterals(append(o.headerBlock[:0], response.headerBlock...), date), response, now.Unix()
	}
	return true, o.writeFrames(func(framer *http2.Framer) error {
		return errors.Join(
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: o.headerBlock, EndHeaders: true}),
			framer.WriteData(streamID, true, response.body),
		)
	})
}

// writeFrames writes the frames of encode in one call. It requires the mutex.
func (o *outputState) writeFrames(encode func(*http2.Framer) error) error {
	if o.framer == nil {
		o.framer = http2.NewFramer(&o.frames, nil)
	}
	o.frames.Reset()
	if err := encode(o.framer); err != nil {
		return err
	}
	_, err := o.frames.WriteTo(o.connection)
	return err
}
