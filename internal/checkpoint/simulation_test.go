package checkpoint

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// addMixedNodes adds one honest node per validator and returns the first batch of lane 0, of which every
// honest validator reports entry 0 as a lock. Lane 1 is forked, chains have different lengths, and
// the other entries have random levels.
func (n *testNetwork) addMixedNodes() (decided *lane.Batch) {
	straight, trunk := n.extendChain(nil, 0, 0, 4, 0, 9), n.extendChain(nil, 1, 0, 2)
	forks := [][]*lane.Batch{n.extendChain(trunk, 1, 1, 3, 3), n.extendChain(trunk, 1, 2, 5)}
	for index := range n.members.Validators {
		chains := [][]*lane.Batch{straight[:1+n.random.IntN(3)], forks[n.random.IntN(4)/3]}
		var report Report
		for _, chain := range chains {
			report.Lanes = append(report.Lanes, buildLaneReport(chain, LevelLock, func(batch *lane.Batch, entryIndex int) Level {
				if batch == straight[0] && entryIndex == 0 {
					return LevelLock
				}
				return Level(n.random.IntN(3))
			}))
		}
		node := n.addNode(index, chains, report)
		if n.random.IntN(3) == 0 {
			node.lanes.forkProofs = []ForkProof{{forks[0][1].SignedHeader, forks[1][1].SignedHeader}}
		}
	}
	return straight[0]
}

// corruptNode makes a node lie: it denies all of lane 0 or locks all of it, and
// locks an invented chain of lane 1, whose headers it serves or withholds.
func (n *testNetwork) corruptNode(node *testNode) {
	invented := n.extendChain(nil, 1, 10+n.random.IntN(2), 6, 1)
	node.isFaulty = true
	node.report.Lanes = []LaneReport{buildLaneReport(node.lanes.chains[0], Level(2*n.random.IntN(2)), nil), buildLaneReport(invented, LevelLock, nil)}
	node.lanes.chains = [][]*lane.Batch{node.lanes.chains[0], invented[:2*n.random.IntN(2)]}
}

// injectFault crashes or restarts a node, or changes the partition, and schedules the next fault until endTime.
func (n *testNetwork) injectFault(endTime time.Time) {
	if !n.now.Before(endTime) {
		return
	}
	n.scheduleEvent(n.drawDelay(300), func() { n.injectFault(endTime) })
	switch node := n.nodes[n.random.IntN(len(n.nodes))]; {
	case n.random.IntN(2) == 0:
		// Most nodes are on one side. Half of the partitions also hide every lock and certificate from some.
		isApart, isUninformed := map[*testNode]bool{}, map[*testNode]bool{}
		areLocksHidden := n.random.IntN(2) == 0
		for _, other := range n.nodes {
			isApart[other], isUninformed[other] = n.random.IntN(4) == 0, areLocksHidden && n.random.IntN(2) == 0
		}
		n.isBlocked = func(from, to *testNode, payload []byte) bool {
			name := getMessageName(payload)
			return isApart[from] != isApart[to] || name == "certificate_broadcast" || name == "status" ||
				(isUninformed[to] && (name == "lock" || name == "lock_broadcast"))
		}
	case node.coordinator != nil:
		node.crash(n.random.IntN(len(node.records) + 1))
		n.scheduleEvent(min(n.drawDelay(1500), endTime.Sub(n.now)), node.start)
	}
}

// TestAgreementUnderFaults runs each faulty validator as two nodes with one key and different reports, which
// lose their logs in a crash. So faulty leaders equivocate and faulty voters vote twice and ignore locks.
func TestAgreementUnderFaults(t *testing.T) {
	for seed := range uint64(240) {
		validatorCount := 4 + int(seed%12)
		t.Run(fmt.Sprintf("seed=%d/validators=%d", seed, validatorCount), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, newFixture(t, validatorCount, 2), seed)
			decided := n.addMixedNodes()
			for index := range n.members.Parameters.FaultyCount {
				original := n.nodes[index+int(seed/12%2)]
				n.corruptNode(n.addNode(int(original.self), original.lanes.chains, original.report))
				n.corruptNode(original)
			}
			for _, node := range n.nodes {
				node.start()
			}
			n.lossRate, n.maxDelayMillis = 0.3*n.random.Float64(), 10+n.random.IntN(150)
			n.injectFault(n.now.Add(10 * time.Second))
			n.runFor(10*time.Second + time.Millisecond)

			// The faults end. In half of the runs the faulty validators stop, so the quorum is tight.
			n.isBlocked, n.lossRate, n.maxDelayMillis = nil, 0.02, 30
			for _, node := range n.nodes {
				if node.isFaulty && seed/24%2 == 0 {
					node.crash(0)
				}
			}
			n.requireBundles(20 * time.Second)
			eligible := n.nodes[validatorCount-1].bundle.Proposal.Eligible
			if !slices.ContainsFunc(eligible, func(batch EligibleBatch) bool {
				return batch.Hash == decided.Hash && (batch.IsEligible == nil || batch.IsEligible[0])
			}) {
				t.Fatal("R8: an entry that every honest validator locked is not eligible")
			}
		})
	}
}

// TestCrashAtEveryRecord needs all four live validators for a quorum. Validator 0 is stopped in
// half of the runs, so the crashes also cover a view change. Validator 2 has to fetch batches.
func TestCrashAtEveryRecord(t *testing.T) {
	crashCount := 0
	for run := range 5 * 2 * 2 * 10 {
		crashingIndex, isRecordKept, stoppedIndex, recordCount := run%5, run/5%2 == 0, run/10%2*4, 1+run/20
		if crashingIndex == stoppedIndex {
			continue
		}
		n := newTestNetwork(t, newFixture(t, 5, 1), uint64(run))
		for index := range 5 {
			chain := n.extendChain(nil, 0, 0, 3, 2)
			if index == 2 {
				chain = nil
			}
			node := n.addNode(index, [][]*lane.Batch{chain}, Report{Lanes: []LaneReport{buildLaneReport(chain, LevelLock, nil)}})
			if index != stoppedIndex {
				node.start()
			}
		}
		crashing := n.nodes[crashingIndex]
		crashing.onRecord = func() {
			if len(crashing.records) == recordCount {
				keptCount := 0
				if isRecordKept {
					keptCount = recordCount
				}
				crashing.onRecord = nil
				crashing.crash(keptCount)
				n.scheduleEvent(20*time.Millisecond, crashing.start)
				crashCount++
			}
		}
		n.requireBundles(5 * time.Second)
		if len(crashing.records) >= 10 {
			t.Fatalf("validator %d wrote %d records, but the crashes cover only 10", crashingIndex, len(crashing.records))
		}
	}
	if crashCount < 64 {
		t.Fatalf("crash count is %d, expected at least 4 records for each of 16 cases", crashCount)
	}
}

// TestViewsConvergeAfterIsolation isolates every validator for up to ten minutes, from different start times.
func TestViewsConvergeAfterIsolation(t *testing.T) {
	for seed := range uint64(4) {
		n := newTestNetwork(t, newFixture(t, 5, 2), seed)
		n.addMixedNodes()
		n.isBlocked = func(*testNode, *testNode, []byte) bool { return true }
		for _, node := range n.nodes[1:] {
			n.scheduleEvent(n.drawDelay(600_000), node.start)
		}
		n.runFor(601 * time.Second)
		n.isBlocked = nil
		// One view can be nearly over, and the next can have the stopped leader.
		t.Logf("seed %d: %v", seed, n.requireBundles(2*n.nodes[1].coordinator.voter.GetTimeout(70)))
	}
}

// TestLiarsCannotEnlargeProposal has 3 of 15 validators report first, with false locks on the largest invented chains.
func TestLiarsCannotEnlargeProposal(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 15, 2), 1)
	chain := n.extendChain(nil, 0, 0, 5, 5)
	for index := range 15 {
		node := n.addNode(index, [][]*lane.Batch{chain, nil}, Report{Lanes: []LaneReport{buildLaneReport(chain, LevelLock, nil)}})
		if index < 12 {
			n.scheduleEvent(time.Duration(1+index/9*100)*time.Millisecond, node.start)
			continue
		}
		invented := n.extendChain(nil, 1, index, slices.Repeat([]int{128}, n.members.MaxEpochBatches)...)
		node.isFaulty, node.lanes.chains[1] = true, invented
		node.report.Lanes = append(node.report.Lanes, buildLaneReport(invented, LevelLock, func(*lane.Batch, int) Level { return Level(n.random.IntN(3)) }))
		n.scheduleEvent(2*time.Millisecond, node.start)
	}
	n.requireBundles(testViewTimeout / 2)
	if proposal := n.nodes[0].bundle.Proposal; slices.Max(proposal.Reporters) >= protocol.ValidatorIndex(12) || len(proposal.Encoded) > 1500 {
		t.Fatalf("proposal has %d bytes and reporters %v, expected only honest reporters", len(proposal.Encoded), proposal.Reporters)
	}
}
