package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/snow"
)

// interceptedStore calls beforeAppend inside the job that stores a checkpoint, during which the event loop goes on.
type interceptedStore struct {
	Store
	beforeAppend func()
}

func (s interceptedStore) AppendCheckpoint(bundle, certificate []byte, transition *ledger.Transition) error {
	s.beforeAppend()
	return s.Store.AppendCheckpoint(bundle, certificate, transition)
}

// R16, KB140. The rounds decide a payment of the open epoch while checkpoint 4, which applies its rival, is being stored.
func TestCrashAfterStoringCheckpointHidesNoReversal(t *testing.T) {
	for name, needsCredit := range map[string]bool{"funded": false, "funded by a later decision": true} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			spend, credit, all := n.signTransfer(1, 0, 0, 1), n.signTransfer(2, 0, 1, 1), listRange(0, len(n.replicas))
			n.logConfidence(all[1:], n.sealBatch(n.replicas[0], 4, 1, *n.signTransfer(1, 0, 0, 20)), int(snow.Voted))
			n.isLost = isStatusMessage
			n.restartValidators(all)
			machine := n.replicas[0]
			if needsCredit {
				spend = n.signTransfer(1, 0, 0, testBalance+1)
				machine.tracker.AddDecided(5, spend)
			}
			var finalized []finality.Finalized
			machine.config.Store = interceptedStore{n.disks[0], func() {
				machine.tracker.AddDecided(5, spend)
				machine.tracker.AddDecided(5, credit)
				finalized = slices.Clone(machine.output.Finalized)
			}}
			n.waitUntil("checkpoint 4 on disk", func() bool { return len(n.disks[0].bundles) == 4 })
			restarted := n.startValidator(0)
			n.runFor(20 * time.Second)

			require.Nil(t, restarted.GetStatus().Conflict)
			require.Equal(t, []finality.Finalized{{Payment: credit, Epoch: 5, Age: 2 * time.Second}}, finalized, "final payments of a validator without evidence")
		})
	}
}

// R11, R15. The payment can enter epoch 4 and no later one.
func TestProvisionalBatchIsVerifiedByRulesOfClosingEpoch(t *testing.T) {
	runWithSizes(t, "expiry", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		fields, header, quorum := n.createPayment(1, 10).Payment, n.replicas[0].header, listRange(0, n.genesis.Parameters.Quorum)
		fields.ExpiresAt = header.TimeMillis / 1000
		require.Greater(t, fields.ExpiresAt*1000, header.PreviousTimeMillis)
		signed, _ := getWalletKey(1).Sign(n.genesis.NetworkID, fields)
		spend := lane.NewPayment(n.genesis.NetworkID, &signed)
		n.logConfidence(quorum[:1], n.sealBatch(n.replicas[0], 4, 0, spend), n.genesis.Parameters.Beta)
		n.restartValidators(quorum)
		n.requireSpender(quorum, 4, &spend)
	})
}

// KB125: the steps of docs/reference/recovery.md for the side that has detected the fork. startValidator restores no Conflict.
func TestKeptHistoryResumesWithoutItsEvidence(t *testing.T) {
	n, spend := forkFromOldDisks(t)
	kept, discarded := listRange(4, 7), []int{0, 1, 2, 3, 7, 8, 9}
	for _, index := range slices.Repeat(kept, 2) {
		machine := n.startValidator(index)
		n.waitUntil("a conflict while the other history runs", func() bool { return machine.GetStatus().Conflict != nil })
	}
	for _, index := range discarded {
		n.disks[index] = &testDisk{isStale: true}
	}
	n.restartValidators(listRange(0, len(n.replicas)))
	n.runFor(20 * time.Second)
	n.vouchWithLostVotes(discarded)
	n.requireSpender(listRange(0, len(n.replicas)), 15, spend)
	n.waitUntil("a kept validator to be ready", n.replicas[kept[0]].isReady)
}
