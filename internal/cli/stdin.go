package cli

import (
	"context"
	"fmt"
	"io"
)

// cancellableStdin ends a blocked read when ctx ends. Closing stdin would not, because it is a blocking descriptor.
type cancellableStdin struct {
	ctx   context.Context
	stdin io.Reader
}

func (c cancellableStdin) Read(destination []byte) (int, error) {
	var count int
	var err error
	buffer, done := make([]byte, len(destination)), make(chan struct{}) // An abandoned read must not write to destination.
	go func() {
		defer close(done)
		count, err = c.stdin.Read(buffer)
	}()
	select {
	case <-done:
		return copy(destination, buffer[:count]), err
	case <-c.ctx.Done():
		return 0, fmt.Errorf("read stdin: %w", context.Cause(c.ctx))
	}
}
