package api

import (
	"sync"
	"time"

	"voltra.dev/voltra/internal/edverify"
)

// verifyInterval is the least time between two verifications, and so the most that a submission waits for others.
const verifyInterval = 10 * time.Millisecond

// signatureVerifier verifies the signatures of concurrent submissions together. At a low rate it
// verifies each at once. At a high rate a signature costs a fraction of a single verification, the
// event loop wakes once per group, and a flood of invalid signatures occupies at most one thread.
// The quota of waiting payments limits the size of a group. See journal/api-cost.md.
type signatureVerifier struct {
	runMutex sync.Mutex // held while a group is verified

	mutex     sync.Mutex
	lastStart time.Time
	items     []edverify.Item
	callbacks []func(isValid bool)
}

// startVerification calls handleResult on another goroutine, in the order of the calls.
func (v *signatureVerifier) startVerification(item edverify.Item, handleResult func(isValid bool)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.items) == 0 {
		time.AfterFunc(verifyInterval-time.Since(v.lastStart), v.verifyGroup)
	}
	v.items, v.callbacks = append(v.items, item), append(v.callbacks, handleResult)
}

func (v *signatureVerifier) verifyGroup() {
	v.runMutex.Lock()
	defer v.runMutex.Unlock()
	v.mutex.Lock()
	items, callbacks := v.items, v.callbacks
	v.items, v.callbacks, v.lastStart = make([]edverify.Item, 0, len(items)), make([]func(bool), 0, len(items)), time.Now()
	v.mutex.Unlock()

	areAllValid := edverify.VerifyAll(items)
	for index, handleResult := range callbacks {
		handleResult(areAllValid || len(items) > 1 && edverify.Verify(&items[index]))
	}
}
