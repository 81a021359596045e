package checkpoint

import (
	"cmp"
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// The first size limit for one report is twice the median plus a share of slackBytes, which is
	// what all faulty validators together can add to a proposal beyond that.
	slackBytes = 64 << 10
	// doublingsPerTimeout is how often the size limit doubles in one view timeout without a valid proposal.
	doublingsPerTimeout = 8
)

// chainKey identifies a reported chain.
type chainKey struct {
	lane, batchCount int
	hash             protocol.Hash
}

func getChainKey(laneIndex int, section *Section) chainKey {
	return chainKey{lane: laneIndex, batchCount: section.batchCount, hash: section.chainHash}
}

// missingChain is a chain whose headers the leader lacks, with the validators that reported it.
type missingChain struct {
	key       chainKey
	reporters []protocol.ValidatorIndex
}

// selector chooses the reports of a proposal from an immutable copy of a leader's state.
//
// Beyond a quorum, one more report never makes an entry undetermined, so the only reason to leave
// one out is size. The selector takes every report up to a size limit, which grows while no valid
// proposal results. Honest reports alone are always sufficient and they determine the median, so a
// large false report is included only if honest reports stay away for much of the view.
type selector struct {
	members       *membership.Configuration
	epoch         uint64
	reports       []*SignedReport
	ownChains     [][]ChainHeader // by lane
	fetchedChains map[chainKey][]ChainHeader
	doublingCount int
}

// findChain returns the headers of a chain, and how many of them are outside the leader's own chain.
func (s *selector) findChain(key chainKey) (headers []ChainHeader, extraCount int, isKnown bool) {
	own := s.ownChains[key.lane]
	if key.batchCount == 0 || (key.batchCount <= len(own) && own[key.batchCount-1].Hash == key.hash) {
		return own[:key.batchCount], 0, true
	}
	headers, isKnown = s.fetchedChains[key]
	sharedCount := 0
	for sharedCount < min(len(own), len(headers)) && own[sharedCount].Hash == headers[sharedCount].Hash {
		sharedCount++
	}
	return headers, key.batchCount - sharedCount, isKnown
}

// computeCosts returns the bytes that each report adds to a proposal, with shared
// sections and chains divided among their reporters, and the reporters of each chain.
func (s *selector) computeCosts() (costs []int, chainReporters map[chainKey][]protocol.ValidatorIndex) {
	sections, indexes := deduplicateSections(s.reports)
	chainReporters = map[chainKey][]protocol.ValidatorIndex{}
	for position, index := range indexes {
		key := getChainKey(sections[index].lane, sections[index].Section)
		chainReporters[key] = append(chainReporters[key], s.reports[position%len(s.reports)].Signer)
	}
	chainCosts, sectionCosts := s.computeChainCosts(chainReporters), make([]int, len(sections))
	for index, section := range sections {
		sectionCosts[index] = len(section.encoded)/int(section.reportCount) + chainCosts[getChainKey(section.lane, section.Section)]
	}
	costs = make([]int, len(s.reports))
	for position, index := range indexes {
		costs[position%len(s.reports)] += sectionCosts[index]
	}
	return costs, chainReporters
}

// computeChainCosts returns the bytes of headers that each reporter of a chain adds. A header is divided among
// all reports that cover it, so that liars cannot look cheaper than the holders of many prefixes of one fork.
func (s *selector) computeChainCosts(chainReporters map[chainKey][]protocol.ValidatorIndex) map[chainKey]int {
	costs, extraHeaders := map[chainKey]int{}, map[chainKey][]ChainHeader{}
	coveringCounts := map[protocol.Hash]int{}
	for key, reporters := range chainReporters {
		headers, extraCount, isKnown := s.findChain(key)
		if !isKnown {
			costs[key] = extraCount * maxHeaderSize / len(reporters)
			continue
		}
		extraHeaders[key] = headers[len(headers)-extraCount:]
		for _, header := range extraHeaders[key] {
			coveringCounts[header.Hash] += len(reporters)
		}
	}
	const fractionBits = 16
	for key, headers := range extraHeaders {
		for _, header := range headers {
			costs[key] += maxHeaderSize << fractionBits / coveringCounts[header.Hash]
		}
		costs[key] >>= fractionBits
	}
	return costs
}

// selectReports returns a draft of the reports within the size limit whose chains are known,
// and the chains that the other reports within the limit need, cheapest first.
func (s *selector) selectReports() (*Draft, []missingChain) {
	costs, chainReporters := s.computeCosts()
	order := make([]int, len(s.reports))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(first, second int) int { return cmp.Compare(costs[first], costs[second]) })
	costLimit := (2*costs[order[(len(order)-1)/2]] + slackBytes/max(s.members.Parameters.FaultyCount, 1)) << min(s.doublingCount, 24)

	builder := draftBuilder{draft: Draft{Epoch: s.epoch, UpgradesHeader: true}, isIncluded: map[protocol.Hash]bool{}}
	sizeLimit := getMaxProposalSize(s.members) - 1024 - maxOperationsSize - getMaxForkProofCount(s.members)*maxForkProofSize - getMaxProvisionalSize(s.members)
	var missingChains []missingChain
	hasSpace := true
	chains := make([][]ChainHeader, s.members.LaneCount)
	for _, reportIndex := range order {
		if costs[reportIndex] > costLimit {
			break
		}
		report, areChainsKnown := s.reports[reportIndex], true
		for laneIndex, section := range report.Sections {
			key := getChainKey(laneIndex, section)
			var isKnown bool
			if chains[laneIndex], _, isKnown = s.findChain(key); isKnown {
				continue
			}
			areChainsKnown = false
			if reporters := chainReporters[key]; reporters != nil {
				missingChains, chainReporters[key] = append(missingChains, missingChain{key, reporters}), nil
			}
		}
		// A full draft does not end the loop: a missing chain can be cheaper once it is known.
		if areChainsKnown && hasSpace {
			hasSpace = builder.addReport(report, chains, sizeLimit)
		}
	}
	slices.SortFunc(builder.draft.Reports, func(first, second *SignedReport) int { return cmp.Compare(first.Signer, second.Signer) })
	return &builder.draft, missingChains
}

// draftBuilder accumulates reports with the headers that they need.
type draftBuilder struct {
	draft      Draft
	isIncluded map[protocol.Hash]bool // sections and headers
	size       int                    // an upper bound on the uncompressed size in bytes
}

// addReport adds a report whose chains are given by lane. It returns false, after which the builder
// takes no further report, if the draft would exceed sizeLimit or maxHeaderCount.
func (b *draftBuilder) addReport(report *SignedReport, chains [][]ChainHeader, sizeLimit int) bool {
	headers := b.draft.Headers
	b.size += 80 + 3*len(chains)
	for laneIndex, chain := range chains {
		if section := report.Sections[laneIndex]; !b.isIncluded[section.hash] {
			b.isIncluded[section.hash] = true
			b.size += 4 + len(section.encoded)
		}
		firstNewHeight := len(chain)
		for firstNewHeight > 0 && !b.isIncluded[chain[firstNewHeight-1].Hash] {
			firstNewHeight--
			b.isIncluded[chain[firstNewHeight].Hash] = true
			b.size += maxHeaderSize
		}
		headers = append(headers, chain[firstNewHeight:]...)
	}
	if b.size > sizeLimit || len(headers) > maxHeaderCount {
		return false
	}
	b.draft.Reports, b.draft.Headers = append(b.draft.Reports, report), headers
	return true
}

// listHolders returns the reporters in draft whose chains hold an eligible batch that the leader's own chains lack.
func (s *selector) listHolders(draft *Draft, eligible []EligibleBatch) (holders []protocol.ValidatorIndex) {
	isInChain := func(chain []ChainHeader, batch EligibleBatch) bool {
		return batch.Height < len(chain) && chain[batch.Height].Hash == batch.Hash
	}
	missing := slices.DeleteFunc(slices.Clone(eligible), func(batch EligibleBatch) bool { return isInChain(s.ownChains[batch.Lane], batch) })
	if len(missing) == 0 {
		return nil
	}
	chains := make([][]ChainHeader, s.members.LaneCount)
	for _, report := range draft.Reports {
		for laneIndex, section := range report.Sections {
			chains[laneIndex], _, _ = s.findChain(getChainKey(laneIndex, section))
		}
		if slices.ContainsFunc(missing, func(batch EligibleBatch) bool { return isInChain(chains[batch.Lane], batch) }) {
			holders = append(holders, report.Signer)
		}
	}
	return holders
}
