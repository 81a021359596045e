package h2server

import (
	"runtime"
	"slices"
	"sync"
)

const (
	// chunkBytes is the size of one write to the socket, and of the largest TLS record.
	chunkBytes = 16 << 10
	// The output has capacity up to unreservedBytes, which baseBufferBytes covers, or with a reservation up to maxQueuedBytes.
	unreservedBytes, maxQueuedBytes = 8 << 10, 64 << 10
)

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// outputBuffer holds the frames that the socket has not taken, and the reservation of all unsent output.
type outputBuffer struct {
	limits Limits
	chunks [][]byte
	// queuedBytes includes the chunk that is being written.
	queuedBytes   int
	reservedBytes int
	// isEnlarged tells that reservedBytes includes maxQueuedBytes.
	isEnlarged bool
}

// Write implements io.Writer. It ignores the capacity.
func (b *outputBuffer) Write(data []byte) (int, error) {
	b.queuedBytes += len(data)
	for rest := data; len(rest) > 0; {
		if len(b.chunks) == 0 || len(b.chunks[len(b.chunks)-1]) == chunkBytes {
			b.chunks = append(b.chunks, chunkPool.Get().(*[chunkBytes]byte)[:0])
		}
		last := &b.chunks[len(b.chunks)-1]
		count := min(len(rest), chunkBytes-len(*last))
		*last, rest = append(*last, rest[:count]...), rest[count:]
	}
	return len(data), nil
}

func (b *outputBuffer) hasCapacity() bool {
	if b.queuedBytes >= unreservedBytes && !b.isEnlarged {
		b.isEnlarged = b.changeReservation(maxQueuedBytes)
	}
	return b.queuedBytes < unreservedBytes || b.isEnlarged && b.queuedBytes < maxQueuedBytes
}

// changeReservation reports whether there was capacity for change further bytes.
func (b *outputBuffer) changeReservation(change int) bool {
	isGranted := b.limits.ReserveOutput(b.reservedBytes + change)
	if isGranted {
		b.reservedBytes += change
	}
	return isGranted
}

// takeChunk returns nil if the buffer is empty. The caller must pass any other result to releaseChunk.
func (b *outputBuffer) takeChunk() (chunk []byte) {
	if len(b.chunks) > 0 {
		chunk = b.chunks[0]
		b.chunks = slices.Delete(b.chunks, 0, 1)
	} else if b.isEnlarged {
		b.isEnlarged = !b.changeReservation(-maxQueuedBytes)
	}
	return chunk
}

func (b *outputBuffer) releaseChunk(chunk []byte) {
	b.queuedBytes -= len(chunk)
	chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
}

// startFlush requires the mutex. A handler calls it only when it ends, waits or flushes, so that its frames leave in one write.
func (c *connection) startFlush() {
	if !c.isFlushing && c.output.queuedBytes > 0 && !c.isClosed {
		c.isFlushing = true
		go c.flushOutput()
	}
}

func (c *connection) flushOutput() {
	for chunk := []byte(nil); ; {
		if len(chunk) < chunkBytes && !c.hasFullChunk(len(chunk)) {
			runtime.Gosched() // The handlers that are ready add their frames first.
		}
		if chunk = c.exchangeChunk(chunk); chunk == nil {
			return
		}
		if _, err := c.socket.Write(chunk); err != nil {
			c.closeConnection()
			return
		}
	}
}

// hasFullChunk reports whether a whole chunk follows the writtenBytes that are not released yet.
func (c *connection) hasFullChunk(writtenBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.queuedBytes-writtenBytes >= chunkBytes
}

// exchangeChunk takes the chunk that was written, or nil, and returns the next one.
func (c *connection) exchangeChunk(written []byte) (next []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if written != nil {
		c.output.releaseChunk(written)
		c.resumeStreams()
		c.readable.Signal()
	}
	next = c.output.takeChunk()
	c.isFlushing = next != nil
	return next
}

// resumeStreams continues the streams that wait for the connection, oldest first. It requires the mutex.
func (c *connection) resumeStreams() {
	for c.output.hasCapacity() {
		next := c.awaitingCapacity.Front()
		if c.sendWindow > 0 && c.awaitingConnectionWindow.Len() > 0 {
			next = c.awaitingConnectionWindow.Front()
		}
		if next == nil {
			return
		}
		next.Value.(*stream).sendOutput()
	}
}
