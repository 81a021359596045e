package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/payment"
)

const selfIndex, peerIndex = 0, 1

// loopFixture runs an event loop, and is its Machine, its host and its log. It lists what it sees as events.
type loopFixture struct {
	finalAge    atomic.Int64 // of the last published payment
	attestedAge atomic.Int64 // of the last published reply
	t           *testing.T
	received    chan []transport.Received
	submissions chan gateway.Submission
	queries     chan api.AccountQuery
	syncResults chan error // each SyncRecords waits for a value
	result      chan error
	stop        context.CancelFunc

	output, taken     replica.Output // event loop only
	wasSuspended      atomic.Bool
	hasCheckedAccount atomic.Bool

	mutex   sync.Mutex
	events  []string
	scripts []func(*replica.Output) // each message "script" runs the first
}

func startLoopFixture(t *testing.T) *loopFixture { return startGuardedLoopFixture(t, nil) }

func startGuardedLoopFixture(t *testing.T, confirmOwnership func() error) *loopFixture {
	f := &loopFixture{
		t: t, received: make(chan []transport.Received, 8), submissions: make(chan gateway.Submission, 2*maxIterationSubmissions),
		queries: make(chan api.AccountQuery, 1), syncResults: make(chan error), result: make(chan error, 1),
	}
	loop := &eventLoop{
		loopInput: loopInput{received: f.received, submissions: f.submissions, queries: f.queries},
		host:      f, machine: f, self: selfIndex, wal: startWALWriter(f, confirmOwnership), delays: newDelayMetrics(nil),
	}
	var ctx context.Context
	ctx, f.stop = context.WithCancel(t.Context())
	go func() { f.result <- loop.run(ctx) }()
	t.Cleanup(func() { close(f.syncResults) })
	f.expectEvents("tick")
	return f
}

func (f *loopFixture) addEvent(event string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.events = append(f.events, event)
}

// takeEvents waits until all goroutines are blocked, and returns the events since the last call.
func (f *loopFixture) takeEvents() (events []string) {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	events, f.events = f.events, nil
	return events
}

func (f *loopFixture) expectEvents(expected ...string) {
	f.t.Helper()
	if events := f.takeEvents(); !slices.Equal(events, expected) {
		f.t.Fatalf("events are %q, expected %q", events, expected)
	}
}

// runScript makes the Machine produce output.
func (f *loopFixture) runScript(script func(*replica.Output)) {
	f.mutex.Lock()
	f.scripts = append(f.scripts, script)
	f.mutex.Unlock()
	f.received <- []transport.Received{{From: peerIndex, Payload: []byte("script")}}
}

func (f *loopFixture) HandleMessage(_ time.Time, _ protocol.ValidatorIndex, message []byte) {
	if string(message) != "script" {
		f.addEvent("receive " + string(message))
		return
	}
	f.mutex.Lock()
	script := f.scripts[0]
	f.scripts = f.scripts[1:]
	f.mutex.Unlock()
	script(&f.output)
}

func (f *loopFixture) Tick(now time.Time) time.Time {
	f.addEvent("tick")
	return now.Add(time.Second)
}

// TakeOutput clears the previous output, as a Machine that reuses its slices does.
func (f *loopFixture) TakeOutput() *replica.Output {
	clear(f.taken.SyncedMessages)
	clear(f.taken.Records)
	f.taken, f.output = f.output, replica.Output{}
	return &f.taken
}

func (f *loopFixture) Submit(time.Time, gateway.Submission) { f.addEvent("submit") }
func (f *loopFixture) GetStatus() replica.Status            { return replica.Status{IsReady: true} }
func (f *loopFixture) IsAccountCurrent(time.Time, payment.Address) bool {
	f.hasCheckedAccount.Store(true)
	return true
}

func (f *loopFixture) IsCheckpointCurrent(time.Time) bool { return true }
func (f *loopFixture) GetAccount(payment.Address) (ledger.Account, bool) {
	return ledger.Account{Balance: 5}, true
}

func (f *loopFixture) sendMessages(messages []protocol.Message) {
	for _, message := range messages {
		f.addEvent("send " + string(message.Payload))
	}
}

func (f *loopFixture) routeMessage(time.Time, transport.Received) bool { return true }
func (f *loopFixture) handleApplied(time.Time, []*ledger.Transition)   { f.addEvent("applied") }
func (f *loopFixture) publishOutcomes(replies []gateway.Reply, finalized []finality.Finalized) {
	f.addEvent("outcomes")
	for _, reply := range replies {
		f.attestedAge.Store(int64(reply.AttestedAge))
	}
	for _, final := range finalized {
		f.finalAge.Store(int64(final.Age))
	}
}
func (f *loopFixture) publishBatches([]*lane.Batch, []payment.ID) {}
func (f *loopFixture) takeRequestLoad() admission.HostLoad        { return admission.HostLoad{} }
func (f *loopFixture) SetHostLoad(admission.HostLoad)             {}
func (f *loopFixture) publishStatus(time.Time, replica.Status)    {}
func (f *loopFixture) checkSuspend() bool                         { return f.wasSuspended.Swap(false) }
func (f *loopFixture) HandleSuspend()                             { f.addEvent("suspend") }
func (f *loopFixture) AppendRecords([]protocol.Record) error      { return nil }
func (f *loopFixture) SyncRecords() error                         { return <-f.syncResults }
func (f *loopFixture) DropRecordsThrough(uint64) error            { return nil }

func castVote(name string) func(*replica.Output) {
	return func(output *replica.Output) {
		output.AppendRecord(2, 1, []byte(name))
		output.SendAfterSync([]byte(name), peerIndex)
	}
}

func TestOutputWaitsForItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.runScript(func(output *replica.Output) {
			output.AppendRecord(2, 1, []byte("batch"))
			output.Send([]byte("shard"), peerIndex)
		})
		f.expectEvents("send shard")

		// Each of these waits for the record of an earlier output (R4).
		f.runScript(func(output *replica.Output) { output.SendAfterSync([]byte("status"), peerIndex, selfIndex) })
		f.expectEvents()
		f.runScript(func(output *replica.Output) { output.Replies = []gateway.Reply{{}} })
		f.expectEvents()
		f.runScript(func(output *replica.Output) { output.Finalized = []finality.Finalized{{}} })
		f.expectEvents()
		query := api.AccountQuery{Result: make(chan *api.Account, 1)}
		f.queries <- query
		time.Sleep(time.Second)
		f.expectEvents("tick") // The loop runs while the fsync blocks.
		if len(query.Result) != 0 {
			t.Fatal("a balance was released before the fsync")
		}

		f.syncResults <- nil
		f.expectEvents("send status", "outcomes", "outcomes", "receive status")
		if account := <-query.Result; account.Balance != 5 {
			t.Errorf("account is %+v", account)
		}
		f.runScript(func(output *replica.Output) { output.SendAfterSync([]byte("status"), peerIndex) })
		f.expectEvents("send status") // No record is unsynced, so no fsync is needed.
	})
}

// KB2309. Other gateways have reported the payment meanwhile.
func TestAgeOfAFinalPaymentIncludesItsWaitForTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.runScript(func(output *replica.Output) {
			output.AppendRecord(2, 1, []byte("decision"))
			output.Finalized = append(output.Finalized, finality.Finalized{Age: time.Second})
			output.Replies = append(output.Replies, gateway.Reply{AttestedAge: 2 * time.Second})
		})
		f.expectEvents()
		time.Sleep(2 * time.Second)
		f.syncResults <- nil
		synctest.Wait()
		if age := time.Duration(f.finalAge.Load()); age != 3*time.Second {
			t.Errorf("the age is %v, expected 3s", age)
		}
		if age := time.Duration(f.attestedAge.Load()); age != 4*time.Second {
			t.Errorf("the attested age is %v, expected 4s", age)
		}
	})
}

func TestOneSyncCoversAllWaitingOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		for _, name := range []string{"first", "second", "third"} {
			f.runScript(castVote(name))
			f.expectEvents()
		}
		f.syncResults <- nil
		f.expectEvents("send first") // The other records were queued after this fsync began.
		f.syncResults <- nil
		f.expectEvents("send second", "send third")
	})
}

func TestFailedSyncIsFatalAndReleasesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.runScript(castVote("vote"))
		failure := errors.New("input/output error")
		f.syncResults <- failure // A retry would block on this channel, and so would the test.
		if err := <-f.result; !errors.Is(err, failure) {
			t.Errorf("run returned %v, expected %v", err, failure)
		}
		f.expectEvents()
	})
}

func TestStopSyncsRecordsAndWaitsForTheRunningJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.runScript(func(output *replica.Output) {
			output.AppendRecord(2, 1, []byte("batch"))
			for range 2 {
				output.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
					time.Sleep(time.Minute)
					f.addEvent("job")
					return nil
				})
			}
		})
		f.expectEvents()
		f.stop()
		f.syncResults <- nil
		if err := <-f.result; err != nil {
			t.Error(err)
		}
		f.expectEvents("job")
	})
}

func TestJobClassesAreIndependentAndStartAfterApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		newJob := func(name string, duration time.Duration) func() protocol.Completion {
			return func() protocol.Completion {
				time.Sleep(duration)
				return func(time.Time) { f.addEvent(name) }
			}
		}
		f.runScript(func(output *replica.Output) {
			output.Applied = []*ledger.Transition{{Header: &ledger.Header{Number: 1}}}
			output.StartJob(protocol.JobCheckpoint, newJob("slow", 100*time.Millisecond))
			output.StartJob(protocol.JobCheckpoint, newJob("after slow", 0))
			output.StartJob(protocol.JobVoting, newJob("voting", 0))
		})
		time.Sleep(200 * time.Millisecond)
		f.expectEvents("applied", "voting", "slow", "after slow")
	})
}

func TestMessagesComeBeforeSubmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.runScript(func(output *replica.Output) { // It fills the queues while the loop is busy.
			for range cap(f.submissions) {
				f.submissions <- gateway.Submission{}
			}
			f.received <- []transport.Received{{From: peerIndex, Payload: []byte("status")}}
			output.Send([]byte("shard"), peerIndex)
		})
		events := f.takeEvents()
		if events[0] != "receive status" || slices.Index(events, "send shard") != 1+maxIterationSubmissions {
			t.Errorf("the first event is %q, and the output left at event %d", events[0], slices.Index(events, "send shard"))
		}
	})
}

func TestBacklogOfMessagesDelaysNoVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchDuration = 2 * maxOutputDelay
		f := startLoopFixture(t)
		f.runScript(func(output *replica.Output) {
			castVote("vote")(output)
			for range 2 {
				f.runScript(func(*replica.Output) { time.Sleep(batchDuration) })
			}
			f.received <- []transport.Received{{From: peerIndex, Payload: []byte("last")}}
			time.Sleep(batchDuration)
		})
		time.Sleep(batchDuration * 3 / 2)
		f.expectEvents()
		f.syncResults <- nil
		time.Sleep(batchDuration)
		f.expectEvents("send vote")
		time.Sleep(batchDuration)
		f.expectEvents("receive last")
	})
}

func TestLoopEndsOnFatalErrorOrSnapshotNeed(t *testing.T) {
	failure := errors.New("root mismatch")
	for expected, script := range map[error]func(*replica.Output){
		errNeedsSnapshot: func(output *replica.Output) { output.NeedsSnapshot = true },
		failure: func(output *replica.Output) {
			output.Fatal = failure
			output.SendAfterSync([]byte("status"), peerIndex)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startLoopFixture(t)
			f.runScript(script)
			if err := <-f.result; !errors.Is(err, expected) {
				t.Errorf("run returned %v, expected %v", err, expected)
			}
			f.expectEvents()
		})
	}
}

func TestRejectionsDoNotWaitForTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.runScript(castVote("vote"))
		for decline, expected := range map[gateway.Decline][]string{
			gateway.DeclineOverloaded: {"outcomes"}, gateway.DeclineNotReady: {"outcomes"}, gateway.DeclineInsufficientFunds: nil,
		} {
			f.runScript(func(output *replica.Output) { output.Replies = []gateway.Reply{{Decline: decline}} })
			f.expectEvents(expected...)
		}
		f.syncResults <- nil
		f.expectEvents("send vote", "outcomes")
		f.stop()
	})
}

func TestOutputMovesTheNextTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.runScript(func(output *replica.Output) { output.NextTick = time.Now().Add(time.Hour) })
		time.Sleep(time.Minute)
		f.expectEvents()
		f.runScript(func(output *replica.Output) { output.NextTick = time.Now().Add(time.Millisecond) })
		f.expectEvents()
		time.Sleep(time.Millisecond)
		f.expectEvents("tick")
	})
}

// Only IsAccountCurrent starts a read poll for an account.
func TestQueryForAProofStartsNoReadPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		for _, isForProof := range []bool{true, false} {
			query := api.AccountQuery{IsForProof: isForProof, Result: make(chan *api.Account, 1)}
			f.queries <- query
			if account := <-query.Result; account.Balance != 5 || f.hasCheckedAccount.Load() == isForProof {
				t.Errorf("IsForProof is %t: account is %+v, and hasCheckedAccount is %t", isForProof, account, f.hasCheckedAccount.Load())
			}
		}
	})
}
