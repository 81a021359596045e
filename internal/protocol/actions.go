package protocol

import (
	"time"

	"voltra.dev/voltra/internal/wire"
)

// Message is one payload for a list of validators, which can include the sender. Delivery is
// unreliable and unordered, but authenticated and whole. The first payload byte is a wire.Kind.
// Nobody modifies To or Payload once the message exists.
type Message struct {
	To      []ValidatorIndex
	Payload []byte
}

// Record is a write-ahead log record. The log can drop it once checkpoint Epoch is stored.
type Record struct {
	Epoch   uint64
	Kind    wire.RecordKind
	Payload []byte
}

// JobClass selects the worker of a Job. Jobs of one class run one at a time, in order.
type JobClass uint8

// Job classes. A job that the whole network waits for never shares a class with work that grows with the load.
const (
	JobVoting     JobClass = iota // verification of other validators' batches; with a partial sample it has a lower processor priority
	JobPacking                    // verification of this validator's next batch
	JobAgreement                  // reports, proposals, votes and certificates
	JobCheckpoint                 // execution of checkpoints, and other writes to the store; it has a lower processor priority
	JobService                    // reads on behalf of peers and terminals
	JobProof                      // verification of the batch certificates for terminals
	JobClassCount
)

// Completion runs on the event loop after its Job.
type Completion func(now time.Time)

// Job is work that runs off the event loop. Run accesses only immutable or synchronized data.
type Job struct {
	Class JobClass
	Run   func() Completion
}

// Actions collects what the host must do on behalf of the protocol packages.
type Actions struct {
	// Messages can be sent at once.
	Messages []Message
	// Records are appended to the write-ahead log, in order.
	Records []Record
	// SyncedMessages are sent only after Records, and all earlier records, are durable (R4).
	SyncedMessages []Message
	Jobs           []Job
}

// Send queues a message that depends on no durable state.
func (a *Actions) Send(payload []byte, to ...ValidatorIndex) {
	a.Messages = append(a.Messages, Message{To: to, Payload: payload})
}

// SendAfterSync queues a message that must wait for every record appended so far (R4).
func (a *Actions) SendAfterSync(payload []byte, to ...ValidatorIndex) {
	a.SyncedMessages = append(a.SyncedMessages, Message{To: to, Payload: payload})
}

// AppendRecord queues a write-ahead log record.
func (a *Actions) AppendRecord(epoch uint64, kind wire.RecordKind, payload []byte) {
	a.Records = append(a.Records, Record{Epoch: epoch, Kind: kind, Payload: payload})
}

// StartJob queues a job.
func (a *Actions) StartJob(class JobClass, run func() Completion) {
	a.Jobs = append(a.Jobs, Job{Class: class, Run: run})
}
