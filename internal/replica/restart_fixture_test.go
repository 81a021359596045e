package replica

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
)

// The tests of whole networks expect these values of package recovery.
const (
	reservedEpochCount = 3
	// renewalPeriod and longEpochCount hold up to 128 validators.
	renewalPeriod, renewalMarginCount = 16, 24
	longEpochCount                    = renewalPeriod + renewalMarginCount
	maxTablePagesPerPeer              = 100
	startSaveInterval                 = 250 * time.Millisecond
	reservationRetryInterval          = 200 * time.Millisecond
	maxQueryInterval                  = 2 * time.Second
)

// queryProgress returns the answer of machine to a new start of requester.
func queryProgress(machine *Replica, requester protocol.ValidatorIndex) recovery.Progress {
	return machine.recovery.BuildProgress(requester, uint64(machine.now.UnixNano()))
}

// getFenceEpoch returns the last epoch of the latest reservation that a validator can have lost which recovers at recoveredNumber.
func (n *testNetwork) getFenceEpoch(recoveredNumber uint64) uint64 {
	if n.hasLongReservations {
		return recoveredNumber + longEpochCount - 2
	}
	return recoveredNumber + reservedEpochCount - 2
}

// assumeAllLiveVotes gives a voter at checkpoint 3 or later the state that follows the normal path.
func assumeAllLiveVotes(machine *Replica) { machine.recovery.RecordLag(0) }

// takeStalledPath answers for all other validators, as followers, until the validator with index votes.
func (n *testNetwork) takeStalledPath(index protocol.ValidatorIndex) {
	machine := n.replicas[index]
	n.waitUntil("the validator to vote", func() bool {
		for peer := range protocol.ValidatorIndex(len(n.replicas)) {
			machine.HandleMessage(n.now, peer, recovery.Progress{Nonce: machine.recovery.GetNonce()}.Encode())
			machine.HandleMessage(n.now, peer, new(queryProgress(machine, index).Logged).EncodeAck())
		}
		return machine.isVoting()
	})
}
