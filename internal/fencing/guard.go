package fencing

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// maxAttemptCount covers two failed etcd members and the election of a new leader.
const maxAttemptCount = 4

// maxTakeoverWriteCount returns control to the caller, which can have to stop. An owner of an earlier release yields to no takeover.
const maxTakeoverWriteCount = 16

// Log is the write-ahead log of an open data directory.
type Log interface {
	AppendRecords([]protocol.Record) error
	SyncRecords() error
	DropRecordsThrough(epoch uint64) error
	// GetStoredNumber returns the newest durable checkpoint.
	GetStoredNumber() uint64
}

// Config configures a Guard.
type Config struct {
	Register Register
	// Owner is unique to this process.
	Owner string
	// RetryInterval is the least time between two attempts of one request.
	RetryInterval time.Duration
	// GetWireVersion returns the active wire version.
	GetWireVersion func() int
	// ObserveRequest receives the duration and the result of each request to Register.
	ObserveRequest func(operation string, duration time.Duration, err error)
}

// Guard is a Log whose SyncRecords also registers the records. Before each sync it appends a *stamp*, a record with
// the register's next value. So a log that holds the registered stamp holds every released vote.
//
// A Guard lasts as long as its process, and is not safe for concurrent use. After ErrUnreachable, the caller
// discards all unreleased output, reopens the log and calls AcquireRegister again.
type Guard struct {
	Log
	config Config
	// registered is the last value that this process is known to have written. It is zero before the first.
	registered state
	// unconfirmedValues are those of the writes since then that have timed out, and so can have taken effect.
	unconfirmedValues []string
	// logHash covers the recovered and the appended records, so clones of this process with different votes write different values.
	logHash hash.Hash
	// firstStampNumber is the checkpoint before which this start writes no stamp.
	firstStampNumber uint64
}

// NewGuard returns a Guard that has not acquired the register.
func NewGuard(config Config) *Guard { return &Guard{config: config} }

// SetConfig replaces the configuration, for another connection to the same register. The Guard keeps what it has written, so a fenced one stays fenced.
func (g *Guard) SetConfig(config Config) { g.config = config }

// CheckRegister returns the error that AcquireRegister would return for any data directory. It writes nothing.
func (g *Guard) CheckRegister() error {
	value, err := g.loadValue()
	if err == nil {
		_, err = g.decodeAcquirable(value)
	}
	return err
}

// decodeAcquirable lets no process take the register back, because two processes would then fence each other in turn.
// It compares whole values, because clones of a memory snapshot have the same owner.
func (g *Guard) decodeAcquirable(value string) (state, error) {
	current, err := decodeState(value)
	if err == nil && g.registered.Owner != "" && current != g.registered && !slices.Contains(g.unconfirmedValues, value) {
		err = g.explainMismatch(value)
	}
	return current, err
}

// AcquireRegister fences every other process. records are those that log has recovered, and registerID is the one that its directory names.
// If missingVoteEpoch is not 0, the log is behind the register. isStale tells that the directory is stale for another reason.
func (g *Guard) AcquireRegister(log Log, records []protocol.Record, registerID string, isStale bool) (missingVoteEpoch uint64, err error) {
	g.Log, g.logHash = log, sha256.New()
	g.hashRecords(records)
	value, err := g.loadValue()
	for isWritten, writeCount := false, 0; err == nil && !isWritten; writeCount++ { // The previous owner can write between two requests.
		if writeCount == maxTakeoverWriteCount {
			return 0, fmt.Errorf("%w: its owner has replaced the value before each of %d writes", ErrUnreachable, writeCount)
		}
		var current state
		if current, err = g.decodeAcquirable(value); err != nil {
			return 0, err
		}
		if current.Sequence == 0 && current.ID != registerID {
			return 0, ErrOtherDirectory
		}
		if missingVoteEpoch, err = findMissingVoteEpoch(current, records, log.GetStoredNumber()); err != nil {
			return 0, err
		}
		if g.firstStampNumber = missingVoteEpoch; isStale {
			g.firstStampNumber = current.LastEpoch
		}
		value, isWritten, err = g.writeSuccessor(current)
	}
	return missingVoteEpoch, err
}

// GetFirstStampNumber returns the checkpoint before which the caller must not vote, because no record is registered.
func (g *Guard) GetFirstStampNumber() uint64 { return g.firstStampNumber }

// GetRegisterID returns the ID of the acquired register.
func (g *Guard) GetRegisterID() string { return g.registered.ID }

// findMissingVoteEpoch returns current.LastEpoch if a disk with records and checkpoint storedNumber can lack a vote that still binds, and otherwise 0.
func findMissingVoteEpoch(current state, records []protocol.Record, storedNumber uint64) (uint64, error) {
	hasStamp := false
	for _, record := range records {
		if record.Kind != wire.RecordStamp {
			continue
		}
		stamp, err := decodeState(string(record.Payload))
		if err != nil {
			return 0, fmt.Errorf("the write-ahead log has the invalid stamp %q", record.Payload)
		}
		if stamp.ID == current.ID && stamp.Sequence > current.Sequence+1 {
			return 0, fmt.Errorf("%w (its sequence is %d, expected at least %d)", ErrRolledBack, current.Sequence, stamp.Sequence-1)
		}
		hasStamp = hasStamp || stamp.LogHash == current.LogHash
	}
	if storedNumber >= current.LastEpoch || hasStamp && storedNumber+protocol.LiveEpochCount >= current.LastEpoch {
		return 0, nil
	}
	return current.LastEpoch, nil
}

// AppendRecords implements Log.
func (g *Guard) AppendRecords(records []protocol.Record) error {
	g.hashRecords(records)
	return g.Log.AppendRecords(records)
}

func (g *Guard) hashRecords(records []protocol.Record) {
	var header []byte
	for _, record := range records {
		header = wire.AppendUvarint(wire.AppendUvarint(append(header[:0], byte(record.Kind)), record.Epoch), len(record.Payload))
		g.logHash.Write(header)
		g.logHash.Write(record.Payload)
	}
}

// SyncRecords makes the appended records durable, and then registers them. It implies ConfirmOwnership.
func (g *Guard) SyncRecords() error {
	value, isWritten, err := g.writeSuccessor(g.registered)
	if err == nil && !isWritten {
		return g.explainMismatch(value)
	}
	return err
}

// writeSuccessor syncs the log, and then replaces current in the register. It returns the register's value.
func (g *Guard) writeSuccessor(current state) (value string, isWritten bool, err error) {
	next := current
	next.Sequence, next.Owner = current.Sequence+1, g.config.Owner
	if g.config.GetWireVersion() >= wire.Version10 {
		next.Version = wire10StateVersion
	}
	// A log that is behind or stale gets no stamp, so the register goes on naming the disk that has the votes.
	if storedNumber := g.GetStoredNumber(); storedNumber >= g.firstStampNumber {
		g.logHash.Write([]byte(next.encode()))
		next.LogHash, next.LastEpoch = hex.EncodeToString(g.logHash.Sum(nil)), storedNumber+protocol.LiveEpochCount
		if err := g.Log.AppendRecords([]protocol.Record{{Epoch: next.LastEpoch, Kind: wire.RecordStamp, Payload: []byte(next.encode())}}); err != nil {
			return "", false, err
		}
	}
	// The sync comes first, because a crash would otherwise leave an intact disk behind its register.
	if err := g.Log.SyncRecords(); err != nil {
		return "", false, err
	}
	nextValue := next.encode()
	value, err = g.sendRequest("write", func() (string, error) {
		return g.config.Register.CompareAndSwap(current.encode(), nextValue)
	})
	// The value also matches if an earlier attempt has taken effect after its timeout.
	if isWritten = err == nil && value == nextValue; isWritten {
		g.registered, g.unconfirmedValues = next, nil
	} else if err != nil {
		g.unconfirmedValues = append(g.unconfirmedValues, nextValue)
	}
	return value, isWritten, err
}

// ConfirmOwnership returns nil only if no other process had written the register when the call began.
func (g *Guard) ConfirmOwnership() error {
	value, err := g.loadValue()
	if err == nil && value != g.registered.encode() {
		return g.explainMismatch(value)
	}
	return err
}

// explainMismatch returns the error for a value that this process has not written last.
func (g *Guard) explainMismatch(value string) error {
	current, err := decodeState(value)
	switch {
	case err != nil:
		return err
	case current.ID == g.registered.ID && current.Sequence < g.registered.Sequence:
		return fmt.Errorf("%w (its sequence is %d, expected at least %d)", ErrRolledBack, current.Sequence, g.registered.Sequence)
	default:
		return fmt.Errorf("%w: its owner is %q", ErrFenced, current.Owner)
	}
}

// ReplaceValue stores value on behalf of an operator. Unless canOverwrite is set, it returns ErrExists if the register has another.
func (g *Guard) ReplaceValue(value string, canOverwrite bool) error {
	current, err := g.loadValue()
	for err == nil && current != value {
		if current != "" && !canOverwrite {
			return ErrExists
		}
		current, err = g.sendRequest("write", func() (string, error) { return g.config.Register.CompareAndSwap(current, value) })
	}
	return err
}

func (g *Guard) loadValue() (string, error) {
	return g.sendRequest("read", g.config.Register.LoadValue)
}

// sendRequest calls send until it succeeds or has failed maxAttemptCount times.
func (g *Guard) sendRequest(operation string, send func() (string, error)) (value string, err error) {
	for range maxAttemptCount {
		startTime := time.Now()
		value, err = send()
		if g.config.ObserveRequest(operation, time.Since(startTime), err); err == nil {
			return value, nil
		}
		time.Sleep(g.config.RetryInterval - time.Since(startTime))
	}
	return "", fmt.Errorf("%w: %w", ErrUnreachable, err)
}
