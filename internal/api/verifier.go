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
	open      *signatureGroup // nil if no signature waits
}

type signatureGroup struct {
	items    []edverify.Item
	isValid  []bool // set once verified is closed
	verified chan struct{}
}

// verifySignatures reports whether each of items is valid. The result is read-only. Its first caller in each group verifies that group.
func (v *signatureVerifier) verifySignatures(items []edverify.Item) (isValid []bool) {
	if len(items) == 0 {
		return nil
	}
	v.mutex.Lock()
	if v.open == nil {
		v.open = &signatureGroup{verified: make(chan struct{})}
	}
	group, index, delay := v.open, len(v.open.items), verifyInterval-time.Since(v.lastStart)
	group.items = append(group.items, items...)
	v.mutex.Unlock()
	if index == 0 {
		time.Sleep(delay)
		v.verifyOpenGroup()
	}
	<-group.verified
	return group.isValid[index : index+len(items)]
}

func (v *signatureVerifier) verifyOpenGroup() {
	v.runMutex.Lock()
	defer v.runMutex.Unlock()
	v.mutex.Lock()
	group := v.open
	v.open, v.lastStart = nil, time.Now()
	v.mutex.Unlock()

	areAllValid := edverify.VerifyAll(group.items)
	group.isValid = make([]bool, len(group.items))
	for index := range group.items {
		group.isValid[index] = areAllValid || len(group.items) > 1 && edverify.Verify(&group.items[index])
	}
	close(group.verified)
}
