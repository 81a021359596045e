package fencing

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// memoryRegister implements Register. A write that times out stays in delayedWrites.
type memoryRegister struct {
	value, id string
	// timeoutCount is the number of requests that time out next.
	timeoutCount     int
	appliesAtTimeout bool
	delayedWrites    []func()
	processCount     int
	wireVersion      int
}

func newMemoryRegister() *memoryRegister {
	value, id := NewInitialValue()
	return &memoryRegister{value: value, id: id}
}

func (r *memoryRegister) LoadValue() (string, error) {
	if r.timeoutCount > 0 {
		r.timeoutCount--
		return "", context.DeadlineExceeded
	}
	return r.value, nil
}

func (r *memoryRegister) CompareAndSwap(expected, next string) (string, error) {
	write := func() {
		if r.value == expected {
			r.value = next
		}
	}
	if r.timeoutCount == 0 || r.appliesAtTimeout {
		write()
	} else {
		r.delayedWrites = append(r.delayedWrites, write)
	}
	return r.LoadValue()
}

// memoryLog implements Log.
type memoryLog struct {
	records, unsynced []protocol.Record
	storedNumber      uint64
	syncError         error
}

func (l *memoryLog) AppendRecords(records []protocol.Record) error {
	l.unsynced = append(l.unsynced, records...)
	return nil
}

func (l *memoryLog) SyncRecords() error {
	if l.syncError == nil {
		l.records, l.unsynced = slices.Concat(l.records, l.unsynced), nil
	}
	return l.syncError
}

func (l *memoryLog) DropRecordsThrough(epoch uint64) error {
	l.records = slices.DeleteFunc(slices.Clone(l.records), func(record protocol.Record) bool { return record.Epoch <= epoch })
	return nil
}

func (l *memoryLog) GetStoredNumber() uint64 { return l.storedNumber }

func (l *memoryLog) copyDisk() *memoryLog {
	return &memoryLog{records: l.records, storedNumber: l.storedNumber}
}

type testProcess struct {
	*Guard
	log *memoryLog
}

func (r *memoryRegister) newProcess(log *memoryLog) testProcess {
	r.processCount++
	return testProcess{NewGuard(Config{Register: r, Owner: fmt.Sprint(r.processCount), ObserveRequest: func(string, time.Duration, error) {},
		GetWireVersion: func() int { return r.wireVersion }}), log}
}

func (r *memoryRegister) acquireFor(p testProcess) (uint64, error) {
	return p.AcquireRegister(p.log, p.log.records, r.id, false)
}

func (r *memoryRegister) startProcess(t *testing.T, log *memoryLog, expectedEpoch uint64) testProcess {
	t.Helper()
	process := r.newProcess(log)
	missingVoteEpoch, err := r.acquireFor(process)
	require.NoError(t, err)
	require.Equal(t, expectedEpoch, missingVoteEpoch)
	return process
}

// cloneWithMemory returns p as a resumed snapshot of its virtual machine.
func (p testProcess) cloneWithMemory(t *testing.T) testProcess {
	clone := testProcess{new(*p.Guard), p.log.copyDisk()}
	logHash, err := p.logHash.(hash.Cloner).Clone()
	require.NoError(t, err)
	clone.Log, clone.logHash = clone.log, logHash
	return clone
}

func (p testProcess) logVote(epoch uint64, choice byte) error {
	return errors.Join(p.AppendRecords([]protocol.Record{{Epoch: epoch, Kind: wire.RecordConfidence, Payload: []byte{choice}}}), p.SyncRecords())
}

func TestStandbyFencesThePrimaryAndIsBehindUntilTheRegisteredEpoch(t *testing.T) {
	register := newMemoryRegister()
	primary := register.startProcess(t, &memoryLog{storedNumber: 5}, 0)
	image := primary.log.copyDisk()
	require.NoError(t, primary.logVote(7, 'x'))
	standby := register.startProcess(t, image, 7)
	require.ErrorIs(t, primary.ConfirmOwnership(), ErrFenced)
	require.ErrorIs(t, primary.logVote(6, 'x'), ErrFenced)
	require.ErrorIs(t, primary.CheckRegister(), ErrFenced)

	// A standby that is behind stays so across its syncs and restarts, and leaves the first disk usable.
	image.storedNumber = 6
	require.NoError(t, standby.SyncRecords())
	register.startProcess(t, image, 7)
	register.startProcess(t, &memoryLog{}, 7)
	register.startProcess(t, primary.log, 0)

	standby = register.startProcess(t, image, 7)
	image.storedNumber = 7
	require.NoError(t, standby.logVote(9, 'y'))
	register.startProcess(t, primary.log, 9)
	register.startProcess(t, image, 0)
}

func TestLogWithoutItsCheckpointIsBehind(t *testing.T) {
	register := newMemoryRegister()
	log := register.startProcess(t, &memoryLog{storedNumber: 5}, 0).log
	log.storedNumber--
	register.startProcess(t, log, 7)
}

func TestCrashBeforeTheSyncLeavesTheDiskCurrent(t *testing.T) {
	register := newMemoryRegister()
	process := register.startProcess(t, &memoryLog{}, 0)
	process.log.syncError = errors.New("power loss")
	require.Error(t, process.logVote(2, 'x'))
	register.startProcess(t, process.log.copyDisk(), 0)
}

func TestProcessResumesAfterAnAmbiguousTimeout(t *testing.T) {
	for _, appliesAtTimeout := range []bool{false, true} {
		register := newMemoryRegister()
		process := register.startProcess(t, &memoryLog{}, 0)
		register.appliesAtTimeout, register.timeoutCount = appliesAtTimeout, maxAttemptCount-1
		require.NoError(t, process.logVote(1, 'x'))
		register.timeoutCount = 2 * maxAttemptCount
		require.ErrorIs(t, process.logVote(2, 'x'), ErrUnreachable)
		require.ErrorIs(t, process.CheckRegister(), ErrUnreachable)
		missingVoteEpoch, err := register.acquireFor(process)
		require.NoError(t, err)
		require.Zero(t, missingVoteEpoch)
		for _, write := range register.delayedWrites {
			write()
		}
		require.NoError(t, process.ConfirmOwnership())
	}
}

// KB2322. The release with wire version 9 acquires only a value of version 1.
func TestRegisterRejectsTheEarlierReleaseFromTheActivationOn(t *testing.T) {
	register := newMemoryRegister()
	register.wireVersion = wire.Version10 - 1
	process := register.startProcess(t, &memoryLog{}, 0)
	require.NoError(t, process.logVote(1, 'x'))
	require.Contains(t, register.value, `"version":1,`)
	earlierDisk := process.log.copyDisk()

	register.wireVersion = wire.Version10
	require.NoError(t, process.logVote(2, 'x'))
	require.Contains(t, register.value, `"version":2,`)
	restarted := register.startProcess(t, process.log.copyDisk(), 0)

	register.wireVersion = wire.Version10 - 1 // A standby has not yet learned of the activation.
	register.startProcess(t, earlierDisk, protocol.LiveEpochCount)
	require.Contains(t, register.value, `"version":2,`)
	require.ErrorIs(t, restarted.ConfirmOwnership(), ErrFenced)
}

func TestDamagedRegisterStopsRunningAndNewProcesses(t *testing.T) {
	register := newMemoryRegister()
	process := register.startProcess(t, &memoryLog{}, 0)
	backup := register.value
	require.NoError(t, errors.Join(process.logVote(1, 'x'), process.logVote(2, 'x')))
	for value, expected := range map[string]error{"": ErrMissing, backup: ErrRolledBack, "text": ErrInvalidValue, `{"version":2}`: ErrInvalidValue} {
		register.value = value
		require.ErrorIs(t, process.ConfirmOwnership(), expected)
		require.ErrorIs(t, process.SyncRecords(), expected)
		_, err := register.acquireFor(register.newProcess(process.log))
		require.ErrorIs(t, err, expected)
		require.Equal(t, value, register.value)
	}
	register.value, register.id = NewInitialValue()
	_, err := register.newProcess(nil).AcquireRegister(&memoryLog{}, nil, process.GetRegisterID(), false)
	require.ErrorIs(t, err, ErrOtherDirectory)
	register.startProcess(t, process.log, 0)
}

// Both clones log different votes during an outage, and then acquire the register with the same owner and sequence.
func TestClonesWithDifferentUnregisteredVotesWriteDifferentValues(t *testing.T) {
	register := newMemoryRegister()
	first := register.startProcess(t, &memoryLog{}, 0)
	commonValue, values := register.value, map[string]bool{}
	for choice, process := range []testProcess{first, first.cloneWithMemory(t)} {
		register.value, register.timeoutCount = commonValue, maxAttemptCount
		require.ErrorIs(t, process.logVote(2, byte(choice)), ErrUnreachable)
		_, err := register.acquireFor(process)
		require.NoError(t, err)
		values[register.value] = true
	}
	require.Len(t, values, 2)
}

// Each epoch has one coin. Processes start on arbitrary earlier disks, are cloned with their memory, and lose requests.
func TestNoScheduleReleasesTwoVotesForOneCoin(t *testing.T) {
	releaseCount := 0
	for seed := range uint64(500) {
		random, register := rand.New(rand.NewPCG(seed, 0)), newMemoryRegister()
		processes, images := []testProcess{register.startProcess(t, &memoryLog{}, 0)}, []*memoryLog{{}}
		releasedChoices := map[uint64]byte{}
		for range 100 {
			index := max(0, len(processes)-1-random.IntN(3))
			process := processes[index]
			switch random.IntN(12) {
			case 0:
				images = append(images, process.log.copyDisk())
			case 1:
				started := register.newProcess(images[random.IntN(len(images))].copyDisk())
				if _, err := register.acquireFor(started); !errors.Is(err, ErrUnreachable) {
					require.NoError(t, err, "seed %d", seed)
					processes = append(processes, started)
				}
			case 2:
				processes = append(processes, process.cloneWithMemory(t))
			case 3:
				register.timeoutCount, register.appliesAtTimeout = []int{1, maxAttemptCount}[random.IntN(2)], random.IntN(2) == 0
			case 4:
				if count := len(register.delayedWrites); count > 0 {
					register.delayedWrites[random.IntN(count)]()
				}
			case 5, 6:
				process.log.storedNumber++
				require.NoError(t, process.DropRecordsThrough(process.log.storedNumber))
			default:
				if process.log.storedNumber < process.GetFirstStampNumber() {
					_ = process.SyncRecords() // A follower releases no vote, whatever the result.
					continue
				}
				epoch := process.log.storedNumber + 1 + random.Uint64N(protocol.LiveEpochCount)
				choice, err := process.castOrRepeatVote(epoch, byte(random.IntN(2)))
				if errors.Is(err, ErrUnreachable) {
					_, _ = register.acquireFor(process) // After a failure, its later requests fail too.
				} else if err == nil {
					earlier, isReleased := releasedChoices[epoch]
					require.False(t, isReleased && earlier != choice, "seed %d releases two votes in epoch %d", seed, epoch)
					releasedChoices[epoch] = choice
					releaseCount++
				}
			}
		}
	}
	require.Greater(t, releaseCount, 2000)
}

func (p testProcess) castOrRepeatVote(epoch uint64, newChoice byte) (choice byte, err error) {
	for _, record := range p.log.records {
		if record.Kind == wire.RecordConfidence && record.Epoch == epoch {
			return record.Payload[0], p.ConfirmOwnership()
		}
	}
	return newChoice, p.logVote(epoch, newChoice)
}
