package checkpoint

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// extendHeaders returns chain with batchCount more batches without bodies. Different variants give different forks.
func (f fixture) extendHeaders(chain []*lane.Batch, laneIndex, variant, batchCount int) []*lane.Batch {
	chain = slices.Clip(chain)
	for range batchCount {
		header := lane.Header{Epoch: testEpoch, Lane: laneIndex, Height: len(chain), PaymentCount: f.members.MaxBatchPayments}
		if header.BodyHash = (protocol.Hash{byte(variant), byte(variant >> 8)}); len(chain) > 0 {
			header.PreviousHash, header.BodyHash = chain[len(chain)-1].Hash, protocol.ComputeDigest("", f.members.NetworkID, header.BodyHash[:], chain[len(chain)-1].Hash[:])
		}
		chain = append(chain, &lane.Batch{Sealed: &lane.Sealed{SignedHeader: lane.SignedHeader{Header: header}, Hash: header.ComputeHash(f.members.NetworkID)}})
	}
	return chain
}

func listHeaders(chain []*lane.Batch) []ChainHeader {
	headers := make([]ChainHeader, len(chain))
	for height, batch := range chain {
		headers[height] = ChainHeader{batch.Header, batch.Hash}
	}
	return headers
}

// drawBatchReport gives each entry one of the lowest levelCount levels at random.
func drawBatchReport(random *rand.Rand, entryCount int, levelCount Level) BatchReport {
	batch := BatchReport{Level: LevelVote}
	for index := range entryCount {
		if level := Level(random.IntN(int(levelCount))); level != batch.Level {
			batch.Exceptions = append(batch.Exceptions, Exception{index, level})
		}
	}
	return batch
}

func TestFitLaneKeepsEveryLockAndInventsNothing(t *testing.T) {
	f, random := newFixture(t, 5, 1), rand.New(rand.NewPCG(1, 2))
	chain := f.extendHeaders(nil, 0, 0, 12)
	for trial := range 200 {
		batches := make([]BatchReport, len(chain))
		for height := range batches {
			batches[height] = drawBatchReport(random, random.IntN(64), Level(2+random.IntN(8)/7))
		}
		if fitted := (Budget{LevelBytes: 1000, UnsharedBatchCount: 1}).FitLane(chain, batches, 11); !reflect.DeepEqual(fitted.Batches, batches) {
			t.Fatalf("trial %d: a report within its budget has changed", trial)
		}
		fitted := Budget{LevelBytes: random.IntN(100), UnsharedBatchCount: 1}.FitLane(chain, batches, random.IntN(12))
		if fitted.ChainHash != (protocol.Hash{}) && fitted.ChainHash != chain[len(fitted.Batches)-1].Hash {
			t.Fatalf("trial %d: the chain hash is not that of batch %d", trial, len(fitted.Batches)-1)
		}
		for height, batch := range batches {
			var actual BatchReport
			if height < len(fitted.Batches) {
				actual = fitted.Batches[height]
			}
			if !reflect.DeepEqual(actual, batch) && !reflect.DeepEqual(actual, batch.dropVotes()) {
				t.Fatalf("trial %d: batch %d is %+v, expected the levels or the locks of %+v", trial, height, actual, batch)
			}
		}
	}
}

// Every lane has a faulty batcher. All validators share a prefix whose locks use the whole budget and whose votes
// are random, and each has its own fork up to the genesis cap. Every one of the reports must fit the proposal.
func TestWorstCaseReportsFitOneBroadcast(t *testing.T) {
	requireWorstCaseReportsFit(t, 2000)
	requireWorstCaseReportsFit(t, 4000) // KB18
}

func requireWorstCaseReportsFit(t *testing.T, validatorCount int) {
	t.Helper()
	const sharedLength, variantCount = 60, 16
	f, random := newFixture(t, validatorCount, 8), rand.New(rand.NewPCG(1, 3))
	g, budget := f.members, ComputeBudget(f.members)
	lockedCount := budget.LevelBytes / (3 + g.MaxBatchPayments/8)
	var locked, voted []BatchReport
	for range variantCount {
		locked, voted = append(locked, drawBatchReport(random, g.MaxBatchPayments, 3)), append(voted, drawBatchReport(random, g.MaxBatchPayments, 2))
	}
	selection := &selector{members: g, epoch: testEpoch, fetchedChains: map[chainKey][]ChainHeader{}, doublingCount: 24}
	var shared [][]*lane.Batch
	for laneIndex := range g.LaneCount {
		shared = append(shared, f.extendHeaders(nil, laneIndex, 0, sharedLength))
		selection.ownChains = append(selection.ownChains, listHeaders(shared[laneIndex]))
	}
	// The lanes of one validator have the same levels, to save time. Their chain hashes make the sections differ.
	for signer := range g.Validators {
		batches := slices.Repeat([]BatchReport{{Level: LevelVote}}, sharedLength+8)
		for height := range lockedCount + 2 {
			if batches[height] = voted[random.IntN(variantCount)]; height < lockedCount {
				batches[height] = locked[random.IntN(variantCount)]
			}
		}
		fitted, report := budget.FitLane(f.extendHeaders(shared[0], 0, 1+signer, 8), batches, sharedLength).Batches, Report{}
		for laneIndex := range g.LaneCount {
			chain := f.extendHeaders(shared[laneIndex], laneIndex, 1+signer, max(len(fitted)-sharedLength, 0))[:len(fitted)]
			report.Lanes = append(report.Lanes, LaneReport{ChainHash: chain[len(chain)-1].Hash, Batches: fitted})
			selection.fetchedChains[chainKey{laneIndex, len(chain), chain[len(chain)-1].Hash}] = listHeaders(chain)
		}
		selection.reports = append(selection.reports, SignReport(g, getKeyring(signer), protocol.ValidatorIndex(signer), testEpoch, report))
	}
	draft, _ := selection.selectReports()
	table := draft.encodeTable()
	t.Logf("budget %+v: %d reports, a table of %d bytes", budget, len(draft.Reports), len(table))
	if len(draft.Reports) != len(g.Validators) || len(table) < reportsBytes*3/4 {
		t.Fatalf("%d reports fit in %d bytes, expected all %d near the limit of %d", len(draft.Reports), len(table), len(g.Validators), reportsBytes)
	}
	if size := getMaxProposalSize(g) + getMaxEnvelopeOverhead(g); size > broadcast.MaxPayloadBytes {
		t.Fatalf("a valid envelope can have %d bytes, but a broadcast has at most %d", size, broadcast.MaxPayloadBytes)
	}
}

func TestHoldersOfOneForkShareTheCostOfItsHeaders(t *testing.T) {
	const holderCount = 20
	f := newFixture(t, holderCount, 1)
	fork := f.extendHeaders(nil, 0, 1, 100)
	selection := &selector{members: f.members, ownChains: make([][]ChainHeader, 1), fetchedChains: map[chainKey][]ChainHeader{}}
	for signer := range holderCount {
		report := buildLaneReport(fork[:len(fork)-signer], LevelVote, nil)
		selection.fetchedChains[chainKey{0, len(report.Batches), report.ChainHash}] = listHeaders(fork[:len(report.Batches)])
		selection.reports = append(selection.reports, SignReport(f.members, getKeyring(signer), protocol.ValidatorIndex(signer), testEpoch, Report{Lanes: []LaneReport{report}}))
	}
	costs, _ := selection.computeCosts()
	totalCost := 0
	for _, cost := range costs {
		totalCost += cost
	}
	if limit := len(fork)*maxHeaderSize + holderCount*sectionOverheadBytes; totalCost > limit {
		t.Fatalf("the reports cost %d bytes, expected at most the %d that they add", totalCost, limit)
	}
}
