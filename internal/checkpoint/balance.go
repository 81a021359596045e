package checkpoint

import (
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// Gateways avoid a batcher that censors, stalls or has stopped, so its lane has far fewer entries than the others.
// A flooder's lane has far more. These constants are part of the snapshot function (R12); see journal/lane-balance.md.
const (
	substituteOrderDomain = "voltra/substitute-order/1"
	// A lane is unbalanced if its eligible entries differ from the median lane's by a factor of over unbalancedPercent/100.
	unbalancedPercent = 150
	// minBalancedEntries is the least median at which chance does not cause such a difference.
	minBalancedEntries = 1000
	// substituteCount limits the replacements in one term. Anyone can unbalance a lane with payments,
	// and without a limit could repeat that until every batcher is faulty.
	substituteCount = 2
)

// canBalanceLanes holds with a partial sample: each lane then has its own relays, and an unused lane overfills the datagrams of the others.
func canBalanceLanes(members *membership.Configuration) bool {
	return !members.Parameters.IsSampleComplete()
}

// listUnbalancedLanes returns none unless proposal.BalancesLanes is set and canBalanceLanes holds.
func listUnbalancedLanes(members *membership.Configuration, proposal *Proposal) (laneIndexes []int) {
	if !proposal.BalancesLanes || !canBalanceLanes(members) {
		return nil
	}
	entryCounts, eligibleCounts := make([]int, members.LaneCount), make([]int, members.LaneCount)
	for index := range proposal.Eligible {
		batch := &proposal.Eligible[index]
		entryCounts[batch.Lane] += batch.PaymentCount
		eligibleCounts[batch.Lane] += batch.PaymentCount
		for _, isEligible := range batch.IsEligible {
			if !isEligible {
				eligibleCounts[batch.Lane]--
			}
		}
	}
	median := computeMedianCount(eligibleCounts)
	// The flood limit holds at any load, and counts ineligible entries too, because a flooder's rivals are often ineligible.
	floodLimit := unbalancedPercent * max(computeMedianCount(entryCounts), minBalancedEntries) / 100
	for laneIndex, count := range eligibleCounts {
		isFlooded := proposal.UpgradesHeader && entryCounts[laneIndex] > floodLimit // An earlier version keeps its snapshot.
		if isFlooded || median >= minBalancedEntries && 100*max(count, median) > unbalancedPercent*min(count, median) {
			laneIndexes = append(laneIndexes, laneIndex)
		}
	}
	return laneIndexes
}

func computeMedianCount(counts []int) int { return slices.Sorted(slices.Values(counts))[len(counts)/2] }

// chooseSubstitute returns the batcher of the lane two epochs after the proposal. The lane's term has a fixed list of
// substitutes. The result is the first one after batcher that is a reporter and not in excluded, or else batcher.
func chooseSubstitute(members *membership.Configuration, proposal *Proposal, laneIndex int, batcher protocol.ValidatorIndex, excluded []protocol.ValidatorIndex) protocol.ValidatorIndex {
	termEpochs := uint64(members.TermEpochs)
	order := shuffleValidators(members, substituteOrderDomain, (proposal.Epoch+2+termEpochs-getTermOffset(members, laneIndex))/termEpochs)
	var substitutes [substituteCount]protocol.ValidatorIndex
	for rank := range substitutes {
		substitutes[rank] = order[(laneIndex*substituteCount+rank)%len(order)]
	}
	for _, substitute := range substitutes[slices.Index(substitutes[:], batcher)+1:] {
		if _, isReporter := slices.BinarySearch(proposal.Reporters, substitute); isReporter && !slices.Contains(excluded, substitute) {
			return substitute
		}
	}
	return batcher
}
