package node

import (
	"sync"
	"time"

	"voltra.dev/voltra/internal/gateway"
)

const (
	submissionQueueLength = 8192
	// maxSubmissionDelay is half the time in which an overloaded validator must answer 429.
	maxSubmissionDelay = 500 * time.Millisecond
)

// submissionQueue carries submissions from the API to the event loop. It limits their delay as well
// as their count, because a slow event loop can need many seconds for a full queue.
type submissionQueue struct {
	channel chan gateway.Submission

	mutex     sync.Mutex
	sentCount int
	sendTimes [submissionQueueLength]time.Time // a ring, indexed by sentCount
}

func newSubmissionQueue() *submissionQueue {
	return &submissionQueue{channel: make(chan gateway.Submission, submissionQueueLength)}
}

// offerSubmission reports false if the queue is full, or its oldest submission has waited for over maxSubmissionDelay.
func (q *submissionQueue) offerSubmission(now time.Time, submission gateway.Submission) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if length := len(q.channel); length > 0 && now.Sub(q.sendTimes[(q.sentCount-length)%submissionQueueLength]) > maxSubmissionDelay {
		return false
	}
	if !offerValue(q.channel, submission) {
		return false
	}
	q.sendTimes[q.sentCount%submissionQueueLength] = now
	q.sentCount++
	return true
}
