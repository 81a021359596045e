// Package multiplex is an HTTP/2 cleartext client for load generators, with an emulated link delay.
//
// It works in ticks. All requests that are due in one tick leave in one write per connection, and a
// request needs no goroutine or timer of its own. It supports small bodies and no trailers.
// journal/load-generator.md compares it with net/http.
package multiplex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

const (
	tickInterval = 2 * time.Millisecond
	// One goroutine of the server decodes a connection, so a host gets
	// another connection for every preferredStreamCount requests in flight, up to maxConnectionCount.
	preferredStreamCount = 256
	maxConnectionCount   = 64
	// maxRequestBytes fits the initial window of a stream. maxFrameBytes is the smallest frame size that a server must accept.
	maxRequestBytes, maxFrameBytes = initialSendWindow, 16384
	maxResponseBytes               = 4 << 20
	minPooledBytes                 = 2048
)

var errClosed = errors.New("the transport is closed")

// Exchange is one request with its response. The caller sets the fields up to OnEnd, and OnEnd can read the other exported ones.
type Exchange struct {
	Method, Host, Path, ContentType string
	// Body has at most maxRequestBytes.
	Body []byte
	// OnEnd runs on the tick loop once the terminal has the response or Err. After CancelExchange, it may not run.
	OnEnd func()

	// isPooled selects a contentBuffer for a large response.
	isPooled bool

	// The tick loop owns these two fields.
	connection *connection
	isCanceled bool

	// connection.mutex guards the following fields until the exchange is complete.
	streamID                     uint32
	isComplete                   bool
	configuration                string
	Status                       int
	RetryAfter, RetryAfterMillis string
	Content                      []byte
	Err                          error
	buffer                       *contentBuffer // or nil
}

// contentBuffer holds a response with the batch certificate of any network.
type contentBuffer [2 * maxFrameBytes]byte

var contentPool = sync.Pool{New: func() any { return new(contentBuffer) }}

// responseBody returns its buffer, if it has one, to contentPool.
type responseBody struct {
	bytes.Reader
	buffer *contentBuffer
}

// Close implements io.Closer.
func (b *responseBody) Close() error {
	if b.Reset(nil); b.buffer != nil {
		contentPool.Put(b.buffer)
	}
	b.buffer = nil
	return nil
}

// eventKind is what arrives at the other end of the link.
type eventKind uint8

const (
	eventRequest eventKind = iota
	eventCancellation
	eventResponse
	eventCall // does not use the link
)

type event struct {
	exchange *Exchange
	call     func()
	kind     eventKind
	tick     int64
	next     *event
}

// Transport implements http.RoundTripper with a few connections per host.
type Transport struct {
	drawDelay func() time.Duration
	origin    time.Time
	lifetime  context.Context
	cancel    context.CancelFunc
	ticks     sync.WaitGroup
	// scheduled wakes the tick loop when it is idle.
	scheduled chan struct{}

	// inbox is a lock-free stack of new events. With a mutex, thousands of callers form a convoy
	// as soon as the machine is busy, and the throughput collapses.
	inbox atomic.Pointer[event]

	// The tick loop owns the following fields.
	connections  map[string][]*connection
	eventsByTick map[int64][]*event
}

// NewTransport returns a transport that delays each request and each response by drawDelay, which
// must be safe for concurrent use, rounded to a tick of 2 ms. The caller must call Close.
func NewTransport(drawDelay func() time.Duration) *Transport {
	t := &Transport{
		drawDelay: drawDelay, origin: time.Now(), scheduled: make(chan struct{}, 1),
		connections: map[string][]*connection{}, eventsByTick: map[int64][]*event{},
	}
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	t.ticks.Go(t.runTicks)
	return t
}

// Close closes the connections, and waits for the end of the tick loop. Requests in flight end with their contexts.
func (t *Transport) Close() {
	t.cancel()
	t.ticks.Wait()
}

// RoundTrip implements http.RoundTripper. Of the headers, it sends only Content-Type and returns only Retry-After, Retry-After-Ms and Voltra-Configuration.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := readBody(request)
	if err != nil {
		return nil, err
	}
	if t.lifetime.Err() != nil {
		return nil, errClosed
	}
	done := make(chan struct{})
	current := &Exchange{
		Method: request.Method, Host: request.URL.Host, Path: request.URL.RequestURI(), ContentType: request.Header.Get("Content-Type"),
		Body: body, OnEnd: func() { close(done) }, isPooled: true,
	}
	t.StartExchange(current)
	select {
	case <-done:
	case <-request.Context().Done():
		t.CancelExchange(current)
		return nil, request.Context().Err()
	}
	if current.Err != nil {
		return nil, current.Err
	}
	response := &http.Response{
		StatusCode: current.Status, Status: http.StatusText(current.Status), ProtoMajor: 2, Request: request, Header: http.Header{},
		ContentLength: int64(len(current.Content)), Body: &responseBody{Reader: *bytes.NewReader(current.Content), buffer: current.buffer},
	}
	if current.configuration != "" {
		response.Header.Set(trust.ConfigurationHeader, current.configuration)
	}
	if current.RetryAfter != "" {
		response.Header.Set("Retry-After", current.RetryAfter)
		response.Header.Set(payment.RetryAfterMillisHeader, current.RetryAfterMillis)
	}
	return response, nil
}

func readBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer func() { _ = request.Body.Close() }() // It is read-only.
	if request.ContentLength < 0 || request.ContentLength > maxRequestBytes {
		return nil, fmt.Errorf("the request has the length %d; expected 0 to %d", request.ContentLength, maxRequestBytes)
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	return body, err
}

// StartExchange sends a request, and does not block.
func (t *Transport) StartExchange(current *Exchange) { t.scheduleEvent(current, eventRequest) }

// CancelExchange resets the stream of a request, and does not block.
func (t *Transport) CancelExchange(current *Exchange) { t.scheduleEvent(current, eventCancellation) }

// ScheduleCall runs call on the tick loop, in the tick nearest to dueTime that has not begun. It does not block.
func (t *Transport) ScheduleCall(dueTime time.Time, call func()) {
	t.pushEvent(&event{call: call, kind: eventCall}, dueTime.Sub(t.origin))
}

func (t *Transport) scheduleEvent(current *Exchange, kind eventKind) {
	t.pushEvent(&event{exchange: current, kind: kind}, time.Since(t.origin)+t.drawDelay())
}

func (t *Transport) pushEvent(created *event, offset time.Duration) {
	created.tick = int64((offset + tickInterval/2) / tickInterval)
	for {
		head := t.inbox.Load()
		if created.next = head; t.inbox.CompareAndSwap(head, created) {
			if head == nil {
				signalChannel(t.scheduled)
			}
			return
		}
	}
}

func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (t *Transport) runTicks() {
	for nextTick := int64(0); t.lifetime.Err() == nil; time.Sleep(time.Until(t.origin.Add(time.Duration(nextTick) * tickInterval))) {
		if len(t.eventsByTick) == 0 {
			select {
			case <-t.scheduled:
			case <-t.lifetime.Done():
			}
		}
		for current := t.inbox.Swap(nil); current != nil; current, current.next = current.next, nil {
			tick := max(current.tick, nextTick)
			t.eventsByTick[tick] = append(t.eventsByTick[tick], current)
		}
		for last := int64(time.Since(t.origin) / tickInterval); nextTick <= last; nextTick++ {
			t.runEvents(t.eventsByTick[nextTick])
			delete(t.eventsByTick, nextTick)
		}
	}
}

func (t *Transport) runEvents(events []*event) {
	for _, current := range events {
		switch exchange := current.exchange; {
		case current.kind == eventRequest && !exchange.isCanceled:
			exchange.connection = t.getConnection(exchange.Host)
			exchange.connection.queueExchange(exchange)
		case current.kind == eventCancellation && exchange.connection != nil:
			exchange.connection.cancelExchange(exchange)
		case current.kind == eventCancellation:
			exchange.isCanceled = true
		}
	}
	// The writers wake only now, so that each finds all its frames of this tick.
	for _, current := range events {
		switch {
		case current.kind == eventCall:
			current.call()
		case current.kind == eventResponse:
			current.exchange.OnEnd()
		case current.exchange.connection != nil:
			signalChannel(current.exchange.connection.writable)
		}
	}
}

// getConnection returns the first connection to host that has capacity, and drops those that have failed.
func (t *Transport) getConnection(host string) *connection {
	connections := slices.DeleteFunc(t.connections[host], func(current *connection) bool { return current.lifetime.Err() != nil })
	index := slices.IndexFunc(connections, func(current *connection) bool { return current.openCount.Load() < preferredStreamCount })
	if index < 0 && len(connections) < maxConnectionCount {
		index, connections = len(connections), append(connections, startConnection(t, host))
	} else if index < 0 {
		index = rand.IntN(len(connections))
	}
	t.connections[host] = connections
	return connections[index]
}
