package h2filter

import (
	"sync"
	"time"
)

// readDeadlines holds the two uses of the read deadline, of which the earlier applies. The server has none after the preface.
type readDeadlines struct {
	mutex           sync.Mutex
	idle, readAhead time.Time
}

// SetIdleDeadline makes the server send GOAWAY with NO_ERROR and close the connection at deadline. The zero
// time cancels that. It has no effect on a connection of another protocol, and is safe for concurrent use.
func (c *Connection) SetIdleDeadline(deadline time.Time) {
	if c.output.isHTTP2.Load() {
		_ = c.updateDeadline(&c.deadlines.idle, deadline) // If it fails, so does the next read.
	}
}

// updateDeadline sets field, which is part of c.deadlines.
func (c *Connection) updateDeadline(field *time.Time, deadline time.Time) error {
	c.deadlines.mutex.Lock()
	defer c.deadlines.mutex.Unlock()
	*field = deadline
	earliest := c.deadlines.idle
	if other := c.deadlines.readAhead; earliest.IsZero() || !other.IsZero() && other.Before(earliest) {
		earliest = other
	}
	return c.SetReadDeadline(earliest)
}
