package statement

import (
	"context"
	"fmt"
	"time"
)

// minProgressBytes in each requestTimeout is about 17 kbit/s.
const minProgressBytes = 64 << 10

var errTransferTimeout = fmt.Errorf("%w: the archive has sent neither a whole message nor %d bytes of it in %s", context.DeadlineExceeded, minProgressBytes, requestTimeout)

// transferTimeout cancels a response or an event that makes no progress for requestTimeout, or that takes over StreamLifetime.
// It is the io.Writer of the received bytes.
type transferTimeout struct {
	timer     *time.Timer
	cancel    context.CancelCauseFunc
	startedAt time.Time
	// byteCount is the count since the last reset of timer.
	byteCount int
}

func startTransferTimeout(ctx context.Context) (context.Context, *transferTimeout) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &transferTimeout{timer: time.AfterFunc(requestTimeout, func() { cancel(errTransferTimeout) }), cancel: cancel, startedAt: time.Now()}
}

// beginMessage restarts the timeout for the next event of a stream.
func (t *transferTimeout) beginMessage() {
	t.startedAt, t.byteCount = time.Now(), 0
	t.timer.Reset(requestTimeout)
}

func (t *transferTimeout) Write(received []byte) (int, error) {
	if t.byteCount += len(received); t.byteCount >= minProgressBytes {
		t.byteCount = 0
		t.timer.Reset(min(requestTimeout, StreamLifetime-time.Since(t.startedAt)))
	}
	return len(received), nil
}

func (t *transferTimeout) cancelTransfer() {
	t.timer.Stop()
	t.cancel(nil)
}
