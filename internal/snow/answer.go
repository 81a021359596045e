package snow

import (
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A section of a few bytes can cost a pass over every separate entry of a lane. A member gets maxCostlyPasses
// passes over more than costlyEntryCount entries per lane and tick. An honest one sends one status per tick.
const (
	costlyEntryCount = 256
	maxCostlyPasses  = 4
)

// maxDeferredBytes bounds the runs of a deferredSection. The claims beyond it are dropped.
const maxDeferredBytes = 512

// deferredSection is a section that waits for the batch that its chain hash names.
type deferredSection struct {
	length  int
	encoded []byte // the chain hash, then the runs
}

// memberState binds one sample member's claims about a lane to this validator's chain (R3).
//
// An honest validator holds one chain for each lane. So once its chain hash has matched at some length,
// all its claims below that length are about the same entries, whatever its chain has grown to since.
type memberState struct {
	boundLength uint16
	// claimedLength is the longest chain that the member has claimed while this validator's was shorter.
	claimedLength uint16
	// aheadLength and aheadHash are the oldest unchecked tip, which was beyond this validator's chain.
	aheadLength uint16
	// forkLength is the length at which the member's chain hash differed, or 0.
	forkLength uint16
	aheadHash  [ChainHashSize]byte
	// costlyPassCount is for the tick whose low byte is costlyTick.
	costlyTick, costlyPassCount uint8
}

// CountStatus adds the answers in a status message to the tallies, and returns its header.
// It does not retain message. A malformed tail counts as no answer.
func (v *Voter) CountStatus(from protocol.ValidatorIndex, message []byte) (StatusHeader, bool) {
	reader := wire.NewReader(message[1:])
	header := readStatusHeader(&reader)
	if reader.HasFailed() {
		return StatusHeader{}, false
	}
	for remaining := len(v.epochs) * v.config.LaneCount; remaining > 0 && reader.CountRemaining() > 0; remaining-- {
		parsed := readSection(&reader, header.Applied)
		epoch := v.findEpoch(parsed.epoch)
		if reader.HasFailed() || epoch == nil || epoch.isCertified || parsed.lane >= len(epoch.lanes) {
			continue
		}
		// R1: only the epoch's sample counts.
		if position, isMember := epoch.sample.FindPosition(from); isMember {
			chain := &epoch.lanes[parsed.lane]
			v.countSection(chain, position, parsed, chain.firstOpen)
		}
	}
	return header, true
}

// countSection counts a member's claims about the batches from firstHeight on.
func (v *Voter) countSection(chain *laneState, position int, parsed section, firstHeight int) {
	boundLength := chain.bindMember(position, &parsed)
	member := &chain.members[position]
	if member.costlyTick != uint8(v.tick) {
		member.costlyTick, member.costlyPassCount = uint8(v.tick), 0
	}
	length := min(parsed.length, len(chain.batches))
	if member.forkLength != 0 {
		length = min(length, boundLength)
	}
	if length <= firstHeight || member.costlyPassCount == maxCostlyPasses {
		return
	}
	entryCount := 0
	for height := 0; height < length && parsed.runs.CountRemaining() > 0; {
		next := readRun(&parsed.runs)
		if parsed.runs.HasFailed() {
			break
		}
		end := min(height+next.batchCount, length)
		if next.confidence != None {
			for open := max(height, firstHeight); open < end; open++ {
				// R3: a claim that no chain hash binds counts as a preference at most.
				if next.limit = v.beta; open >= boundLength {
					next.limit = Preferred
				}
				v.countClaim(chain.batches[open], position, &next)
				entryCount += len(chain.batches[open].entries)
			}
		}
		height = end
	}
	if entryCount > costlyEntryCount {
		member.costlyPassCount++
	}
}

// bindMember returns the length of the prefix that the member's chain is known to share with this one.
func (l *laneState) bindMember(position int, parsed *section) int {
	member := &l.members[position]
	if parsed.length > len(l.batches) {
		member.claimedLength, l.repair.hasNews = max(member.claimedLength, uint16(parsed.length)), true
	}
	switch {
	case parsed.chainHash == nil || parsed.length <= int(member.boundLength):
	case parsed.length <= len(l.batches):
		l.compareTip(member, parsed.length, (*[ChainHashSize]byte)(parsed.chainHash))
	default:
		if member.aheadLength == 0 {
			member.aheadLength, member.aheadHash = uint16(parsed.length), [ChainHashSize]byte(parsed.chainHash)
		}
		l.deferSection(position, parsed)
	}
	return int(member.boundLength)
}

// deferSection keeps a copy of a member's latest section whose chain hash is beyond this validator's chain.
func (l *laneState) deferSection(position int, parsed *section) {
	if l.deferred == nil {
		l.deferred = make([]deferredSection, len(l.members))
	}
	deferred, reader := &l.deferred[position], parsed.runs
	runs := reader.ReadRemaining()
	deferred.length = parsed.length
	deferred.encoded = append(append(deferred.encoded[:0], parsed.chainHash...), runs[:min(len(runs), maxDeferredBytes)]...)
}

// countDeferred checks the chain hashes that name the newest batch of chain, and counts the claims that they bind.
func (v *Voter) countDeferred(chain *laneState) {
	for position := range chain.deferred {
		member, deferred := &chain.members[position], &chain.deferred[position]
		firstHeight := max(chain.firstOpen, int(member.boundLength))
		if int(member.aheadLength) == len(chain.batches) {
			chain.compareTip(member, len(chain.batches), &member.aheadHash)
			member.aheadLength = 0
		}
		if deferred.length == len(chain.batches) {
			chainHash, runs := deferred.encoded[:ChainHashSize], wire.NewReader(deferred.encoded[ChainHashSize:])
			v.countSection(chain, position, section{length: deferred.length, chainHash: chainHash, runs: runs}, firstHeight)
		}
	}
}

func (l *laneState) compareTip(member *memberState, length int, chainHash *[ChainHashSize]byte) {
	if *chainHash == [ChainHashSize]byte(l.batches[length-1].Hash[:]) {
		member.boundLength = max(member.boundLength, uint16(length))
	} else if member.forkLength == 0 {
		member.forkLength, l.repair.hasNews = uint16(length), true
	}
}
