package httplimit

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"voltra.dev/voltra/internal/httplimit/h2server"
)

// Every request reserves an estimate of its memory, from the start of its handler until its response is written.
const (
	maxPaymentMemoryBytes = 128 << 20
	// maxQueryMemoryBytes applies to every method but POST. A query has twice the stack of a submission, so it gets half the capacity.
	maxQueryMemoryBytes = 64 << 20
	// baseRequestBytes covers the stack and the state of a request with includedHeaderBytes of headers.
	baseRequestBytes    = 16 << 10
	includedHeaderBytes = 2 << 10
	headerFieldBytes    = 64
	// parsedPaymentBytes is the memory of a further payment of a request, apart from its wait.
	parsedPaymentBytes = 1 << 10
	// The first unconditionalResponseBytes of a response are counted, but also written without capacity.
	unconditionalResponseBytes = 16 << 10
	// abortTimeout is how long an aborted request may take to end before its connection is closed. That of HTTP/2 stays open.
	abortTimeout = time.Second
)

var (
	errWaitPreempted   = errors.New("another client has preempted the waiting slot")
	errResponseAborted = errors.New("the response exceeds the client's share of the memory for requests")
)

type openRequestKey struct{}

// openRequest is the http.ResponseWriter of a request, and holds its reservation. Only abortRequest and preemptWait are safe for concurrent use.
type openRequest struct {
	http.ResponseWriter
	// connection can be nil.
	connection *bufferedConnection
	cancel     context.CancelCauseFunc
	memory     ClientReservation
	// reservedBytes is the amount of memory, except during a wait.
	reservedBytes, writtenBytes int
	// hasSharedBody tells that all responses of the route write the same slice.
	hasSharedBody bool
	// furtherPaymentCount counts the calls of ReservePayment that have succeeded.
	furtherPaymentCount int

	mutex        sync.Mutex
	isFinished   bool
	abortTimer   *time.Timer
	retainedSlot *ClientReservation
}

func estimateRequestBytes(request *http.Request) int {
	headerBytes := len(request.Method) + len(request.Host) + len(request.RequestURI) + len(request.URL.Path)
	for name, values := range request.Header {
		for _, value := range values {
			headerBytes += headerFieldBytes + len(name) + len(value)
		}
	}
	if request.Trailer != nil { // The declared names and the trailers each have the limit of the headers.
		headerBytes += 4 * MaxHeaderBytes
	}
	return baseRequestBytes + max(headerBytes-includedHeaderBytes, 0)
}

// serveWithinMemoryLimit calls Config.ServeAdmitted if the client has capacity for request.
func (l *Limiter) serveWithinMemoryLimit(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancelCause(request.Context())
	open := &openRequest{ResponseWriter: writer, connection: getConnection(request), cancel: cancel, hasSharedBody: request.URL.Path == l.config.SharedBodyPath}
	open.memory = ClientReservation{limit: l.queryMemory, client: GetClient(ctx), preempt: func() {
		l.config.OnAbort()
		open.abortRequest()
	}}
	class, clientBytes := classQuery, openQueryBytes
	if request.Method == http.MethodPost {
		open.memory.limit, class, clientBytes = l.paymentMemory, classPayment, openPaymentBytes
	}
	defer open.finishRequest()
	if request.ProtoMajor == 2 && request.Method != http.MethodPost {
		_ = request.Body.Close() // No route reads it, and it would hold a part of the connection's receive window.
	}
	requestBytes := estimateRequestBytes(request)
	clientBytes += requestBytes - baseRequestBytes
	isAdmitted := l.clientMemory.reserveBytes(open.memory.client, class, clientBytes)
	for !isAdmitted && open.connection != nil && open.connection.memory.evictIdle != nil && open.connection.memory.evictIdle() {
		isAdmitted = l.clientMemory.reserveBytes(open.memory.client, class, clientBytes)
	}
	if isAdmitted {
		defer func() {
			l.clientMemory.releaseBytes(open.memory.client, class, clientBytes+open.furtherPaymentCount*openPaymentBytes)
		}()
		l.clientMemory.reclaimExcess()
		isAdmitted = open.reserveBytes(requestBytes)
	}
	if isAdmitted {
		l.config.ServeAdmitted(open, request.WithContext(context.WithValue(ctx, openRequestKey{}, open)))
		return
	}
	// No reservation covers the rejection, so it must not wait for a flow control window. Otherwise the memory of the connection covers it.
	if stream, isStream := writer.(h2server.Stream); isStream {
		l.config.RejectRequest(writer, request, stream.CanSend)
		return
	}
	writer.Header().Set("Connection", "close") // The server would otherwise wait for the request body.
	l.config.RejectRequest(writer, request, func(int) bool { return true })
}

// getOpenRequest requires the context of a request that has passed ServeHTTP.
func getOpenRequest(ctx context.Context) *openRequest {
	return ctx.Value(openRequestKey{}).(*openRequest)
}

// reserveBytes reports whether there was capacity for byteCount further bytes.
func (r *openRequest) reserveBytes(byteCount int) bool {
	isGranted := r.memory.increaseAmount(byteCount)
	if isGranted {
		r.reservedBytes += byteCount
	}
	return isGranted
}

// ReservePayment reports whether the client of a POST request has the memory for a further payment in it, which counts like a request.
func (l *Limiter) ReservePayment(ctx context.Context) bool {
	r := getOpenRequest(ctx)
	isGranted := r.reserveBytes(parsedPaymentBytes) && l.clientMemory.reserveBytes(r.memory.client, classPayment, openPaymentBytes)
	if isGranted {
		r.furtherPaymentCount++
		l.clientMemory.reclaimExcess()
	}
	return isGranted
}

// AcquireWaitingSlot returns nil if limit has no capacity for the request of ctx. The preemption of the slot ends ctx.
func AcquireWaitingSlot(ctx context.Context, limit *PreemptiveLimit) *ClientReservation {
	return limit.AcquireSlot(GetClient(ctx), getOpenRequest(ctx).preemptWait)
}

func (r *openRequest) preemptWait() {
	r.mutex.Lock()
	r.cancel(errWaitPreempted)
	isWriting := r.retainedSlot != nil
	if r.mutex.Unlock(); isWriting {
		r.memory.preempt()
	}
}

// RetainSlot lets the slot of a finished wait cover baseRequestBytes until the response is written. Many waits can end
// at once, and would leave no capacity for the client's next request.
func RetainSlot(ctx context.Context, slot *ClientReservation) {
	r := getOpenRequest(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if IsWaitPreempted(ctx) || r.retainedSlot != nil {
		slot.ReleaseAmount()
		return
	}
	r.retainedSlot, r.reservedBytes = slot, r.reservedBytes-baseRequestBytes
	r.memory.setAmount(r.reservedBytes)
}

// IsWaitPreempted reports whether another client has taken the waiting slot of the request of ctx.
func IsWaitPreempted(ctx context.Context) bool {
	return errors.Is(context.Cause(ctx), errWaitPreempted)
}

// BeginWait releases baseRequestBytes of the request of ctx, unless RetainSlot has. The caller must hold a waiting slot, whose limit covers them.
func BeginWait(ctx context.Context) {
	if request := getOpenRequest(ctx); request.retainedSlot == nil {
		request.memory.setAmount(request.reservedBytes - baseRequestBytes)
	}
}

// EndWait reserves again what BeginWait has released.
func EndWait(ctx context.Context) {
	request := getOpenRequest(ctx)
	request.memory.setAmount(request.reservedBytes)
}

// Write implements http.ResponseWriter.
func (r *openRequest) Write(data []byte) (int, error) {
	switch r.writtenBytes += len(data); {
	case r.hasSharedBody:
	case r.writtenBytes <= unconditionalResponseBytes:
		r.reservedBytes += len(data)
		r.memory.setAmount(r.reservedBytes)
	case !r.reserveBytes(2 * len(data)): // The handler also holds the value that data encodes.
		r.memory.preempt()
		return 0, errResponseAborted
	}
	count, err := r.ResponseWriter.Write(data)
	if err != nil {
		r.cancel(nil) // huma panics after a failed write unless the context is cancelled.
	}
	return count, err
}

// WriteEvent sends a part of a long response to the request of ctx. That part has its own write timeout, and holds memory only until it is sent.
func WriteEvent(ctx context.Context, data []byte) error {
	r := getOpenRequest(ctx)
	controller, reservedBytes := http.NewResponseController(r.ResponseWriter), r.reservedBytes
	defer func() {
		r.reservedBytes, r.writtenBytes = reservedBytes, 0
		r.memory.setAmount(reservedBytes)
	}()
	if err := cmp.Or(controller.SetWriteDeadline(time.Now().Add(2*readTimeout)), ctx.Err()); err != nil { // An abort can precede that deadline.
		return err
	}
	_, err := r.Write(data)
	return cmp.Or(err, controller.Flush())
}

// abortRequest ends the waits, reads and writes of the handler.
func (r *openRequest) abortRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished || r.abortTimer != nil {
		return
	}
	if stream, isStream := r.ResponseWriter.(h2server.Stream); isStream {
		stream.ResetStream()
		return
	}
	r.abortTimer = time.AfterFunc(abortTimeout, r.closeConnection) // It covers a failure to set a deadline.
	controller, past := http.NewResponseController(r.ResponseWriter), time.Unix(1, 0)
	_ = controller.SetWriteDeadline(past)
	_ = controller.SetReadDeadline(past)
	r.cancel(nil)
}

// closeConnection spares the connection of a trusted proxy, which carries the requests of other clients too.
func (r *openRequest) closeConnection() {
	if r.connection != nil && !r.connection.isProxy {
		r.connection.abortConnection()
	}
}

func (r *openRequest) finishRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished = true; r.abortTimer != nil {
		r.abortTimer.Stop()
	}
	r.cancel(nil)
	if r.memory.ReleaseAmount(); r.retainedSlot != nil {
		r.retainedSlot.ReleaseAmount()
	}
}

// ReceiveValue waits until channel delivers or is closed, ctx ends, or timeout has passed.
// A limit on the count of such waits must cover the request of ctx.
func ReceiveValue[T any](ctx context.Context, channel <-chan T, timeout time.Duration) (value T, isReceived bool) {
	BeginWait(ctx)
	defer EndWait(ctx)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case value = <-channel:
		return value, true
	case <-ctx.Done():
	case <-timer.C:
	}
	return value, false
}

// AcquireAbortingSlot is AcquireWaitingSlot for a slot whose preemption also aborts the response.
func AcquireAbortingSlot(ctx context.Context, limit *PreemptiveLimit) *ClientReservation {
	return limit.AcquireSlot(GetClient(ctx), getOpenRequest(ctx).memory.preempt)
}
