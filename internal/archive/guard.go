package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"
)

const (
	// maxOperationCount bounds the threads that a hung disk can block.
	maxOperationCount = 1024
	// lookupTimeout bounds the delay of a terminal's lookup, which searches the archive also for a new payment.
	lookupTimeout = 2 * time.Second
	closeTimeout  = 5 * time.Second
)

// ErrFailed reports an archive that a disk fault or an unusable directory has stopped until the next start.
var ErrFailed = errors.New("the archive has failed")

// reportFault stops all use of the database, and releases the callers that wait for it. The validator continues.
func (a *Archive) reportFault(cause error) {
	a.stopOnce.Do(func() {
		a.stop(fmt.Errorf("%w: %s: %w", ErrFailed, a.options.Directory, cause))
		a.options.Logger.Error(ErrFailed.Error()+"; repair the cause, or change storage.archive_directory, and start the validator again",
			"directory", a.options.Directory, "error", cause)
	})
}

// reportWriteError stops the archive unless err is nil, and returns err.
func (a *Archive) reportWriteError(err error) error {
	if err != nil {
		a.reportFault(err)
	}
	return err
}

// CheckAvailable returns ErrLoading until Open has succeeded and after Close, and ErrFailed after a disk fault.
func (a *Archive) CheckAvailable() error {
	if err := context.Cause(a.lifetime); err != nil || a.isOpen.Load() {
		return err
	}
	return ErrLoading
}

// runGuarded calls operation on another goroutine, which a failed disk can block for ever. It returns
// without the result if ctx ends or the archive stops, so operation must not write to its caller's variables.
func runGuarded[T any](ctx context.Context, a *Archive, operation func() (T, error)) (zero T, _ error) {
	if err := context.Cause(a.lifetime); err != nil {
		return zero, err
	}
	if a.operations.Acquire(ctx, 1) != nil {
		return zero, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer a.operations.Release(1)
		defer a.recoverFault()
		var err error
		result, err = operation()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	case <-a.lifetime.Done():
		return zero, context.Cause(a.lifetime)
	}
}

// recoverFault must be deferred. Pebble panics on some kinds of corruption.
func (a *Archive) recoverFault() {
	if cause := recover(); cause != nil {
		a.options.Logger.Debug("an archive operation panicked", "stack", string(debug.Stack()))
		a.reportFault(fmt.Errorf("%v", cause))
	}
}

// Close ends all calls. It abandons a database that has failed or is busy for closeTimeout, which loses no synced batch.
func (a *Archive) Close() error {
	a.stopOnce.Do(func() { a.stop(ErrLoading) })
	if errors.Is(context.Cause(a.lifetime), ErrFailed) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	done := make(chan error, 1)
	go func() {
		defer a.recoverFault()
		if a.operations.Acquire(ctx, maxOperationCount) == nil && a.isOpen.Load() {
			done <- errors.Join(a.index.Close(), a.database.Close())
		}
		close(done)
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return nil
	}
}
