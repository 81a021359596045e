package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// observedMachine passes each final payment of its output to onFinalized.
type observedMachine struct {
	Machine
	onFinalized func(finality.Finalized)
}

func (m observedMachine) TakeOutput() *Output {
	output := m.Machine.TakeOutput()
	for _, final := range output.Finalized {
		m.onFinalized(final)
	}
	return output
}

func recordFinalTime(times map[payment.ID]map[int]time.Time, index int, now time.Time, final finality.Finalized) {
	if times[final.Payment.ID] == nil {
		times[final.Payment.ID] = map[int]time.Time{}
	}
	times[final.Payment.ID][index] = now.Add(-final.Age)
}

// recordBoundaryTimes returns the time that each validator gives each payment, once it is final there by the rounds of a later configuration.
func (n *supervisedNetwork) recordBoundaryTimes() map[payment.ID]map[int]time.Time {
	times := map[payment.ID]map[int]time.Time{}
	for index, host := range n.hosts {
		host.config.WrapReplica = func(_ Config, created *Replica) Machine {
			return observedMachine{created, func(final finality.Finalized) { recordFinalTime(times, index, n.now, final) }}
		}
	}
	return times
}

func (n *supervisedNetwork) submitToHost(index int, spend *lane.Payment) {
	n.hosts[index].Submit(n.now, gateway.Submission{RequestID: uint64(n.now.UnixNano()), Payment: spend, Attestors: []protocol.ValidatorIndex{0, 1, 2, 3}, Deadline: n.now.Add(5 * time.Second)})
	n.drainHost(index)
}

// KB2260. The boundary holds the submissions. Validator 4 misses the statuses of 300 ms, so it sees no vote before the others' decisions.
func TestBoundaryDatesNoPaymentBeforeItsSubmission(t *testing.T) {
	n := startSupervisedNetwork(t)
	times := n.recordBoundaryTimes()
	n.runUntilCheckpoint(n.boundary - 1)
	n.runUntil("the drain", n.hosts[0].isDraining)
	submissionTime := n.now
	for index := range uint64(testWalletCount - 1) {
		n.submitToHost([]int{0, 1, 3, 4, 5}[index%5], n.createPayment(1+index, 350))
	}
	n.runUntil("the next configuration", func() bool { return n.isVotingInNext(4) })
	n.isLost = func(next delivery) bool {
		return next.to == 4 && next.from != next.to && getInnerKind(next.payload) == wire.KindStatus
	}
	n.runHostsFor(300 * time.Millisecond)
	n.isLost = nil
	n.runHostsFor(3 * time.Second)
	require.Len(t, times, testWalletCount-1)
	for _, finalTimes := range times {
		require.Contains(t, finalTimes, 4)
		for index, finalTime := range finalTimes {
			require.False(t, finalTime.Before(submissionTime), "validator %d: %v before the submission", index, submissionTime.Sub(finalTime))
		}
	}
}

// Validator 4 receives nothing while the others pass the boundary and finalize a payment.
func TestPaymentAfterAMissedBoundaryIsNotDatedLater(t *testing.T) {
	n := startSupervisedNetwork(t)
	times, spend := n.recordBoundaryTimes(), n.createPayment(1, 350)
	n.runUntilCheckpoint(n.boundary - 1)
	n.runUntil("the drain", n.hosts[0].isDraining)
	n.isLost = func(next delivery) bool { return next.to == 4 && next.from != next.to }
	n.runUntil("the next configuration", func() bool { return n.isVotingInNext(0) })
	n.submitToHost(0, spend)
	n.runUntil("a final payment", func() bool { return !times[spend.ID][0].IsZero() })
	n.runHostsFor(700 * time.Millisecond)
	n.isLost = nil
	n.runUntil("the next configuration at validator 4", func() bool { return n.isVotingInNext(4) })
	require.Greater(t, n.hosts[4].GetStatus().SilenceAge, time.Second, "age of the payments of the next checkpoint")
	n.runHostsFor(3 * time.Second)
	require.False(t, times[spend.ID][4].After(times[spend.ID][0]), "%v after validator 0", times[spend.ID][4].Sub(times[spend.ID][0]))
}
