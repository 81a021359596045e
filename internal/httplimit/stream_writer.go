package httplimit

import (
	"io"
	"net/http"
)

const (
	// For each frame, the write scheduler scans the streams that wait for a flow control window.
	// So it gets at most maxConcurrentWrites small bodies of a connection, and the others wait in order.
	maxConcurrentWrites = 64
	// A larger body can exhaust the window of its own stream, which must not stop the other streams.
	maxSmallBodyBytes = 16 << 10
	// maxDataFrameBytes bounds the buffer that a connection keeps for its largest frame, which a client can allow to be 16 MiB.
	maxDataFrameBytes = 4 << 10
)

// streamWriter writes an HTTP/2 response before its handler returns, so that the limits of the handler cover the wait for the client.
type streamWriter struct {
	queuedWriter
	requestBody        io.Closer
	streamClosed       <-chan struct{}
	isQuery, hasHeader bool
	writtenBytes       int
}

// newStreamWriter closes a request body that no route reads. An unread one holds a part of the connection's receive window.
func newStreamWriter(writer http.ResponseWriter, request *http.Request, connection *bufferedConnection) *streamWriter {
	isQuery := request.Method != http.MethodPost
	if isQuery {
		_ = request.Body.Close() // It cannot fail over HTTP/2.
	}
	return &streamWriter{
		queuedWriter: queuedWriter{ResponseWriter: writer, connection: connection}, requestBody: request.Body, streamClosed: request.Context().Done(), isQuery: isQuery,
	}
}

// WriteHeader implements http.ResponseWriter.
func (w *streamWriter) WriteHeader(status int) {
	if !w.hasHeader {
		w.hasHeader = true
		_ = w.requestBody.Close() // It cannot fail over HTTP/2.
		if w.isQuery {
			w.connection.unwrittenQueryCount.Add(1)
			defer w.connection.unwrittenQueryCount.Add(-1)
		}
		w.queuedWriter.WriteHeader(status)
	}
}

// Write implements http.ResponseWriter.
func (w *streamWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.writtenBytes += len(data); w.writtenBytes <= maxSmallBodyBytes {
		if w.isQuery {
			w.connection.unwrittenQueryCount.Add(1)
			defer w.connection.unwrittenQueryCount.Add(-1)
		}
		select {
		case w.connection.writePermits <- struct{}{}:
			defer func() { <-w.connection.writePermits }()
		case <-w.streamClosed:
			return 0, io.ErrClosedPipe
		}
	}
	for offset := 0; offset < len(data); offset += maxDataFrameBytes {
		if count, err := w.ResponseWriter.Write(data[offset:min(offset+maxDataFrameBytes, len(data))]); err != nil {
			return offset + count, err
		}
	}
	return len(data), http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap serves http.ResponseController.
func (w *streamWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
