package snow

import (
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// maxDeferredBytes bounds the claims of a deferredSection. A batch whose exceptions are beyond it gets no answer.
const maxDeferredBytes = 512

// deferredSection is a member's latest section that waits for the batch that its chain hash names.
type deferredSection struct {
	tip    claimedTip
	claims []byte
	// oldestTip is the member's oldest unchecked tip. Its length is 0 if there is none.
	oldestTip claimedTip
}

// claimedTip is the end of a member's chain.
type claimedTip struct {
	length int
	salt   Salt
	hash   SaltedHash
}

func (s *section) getTip() claimedTip {
	return claimedTip{length: s.length, salt: s.salt, hash: SaltedHash(s.chainHash)}
}

// memberState binds one sample member's claims about a lane to this validator's chain (R3).
//
// An honest validator holds one chain for each lane. So once its chain hash has matched at some length,
// all its claims below that length are about the same entries, whatever its chain has grown to since.
type memberState struct {
	boundLength uint16
	// claimedLength is the longest chain that the member has claimed while this validator's was shorter.
	claimedLength uint16
	// receivedLength is the greatest ReceivedChain.Length of the member.
	receivedLength uint16
	// forkLength is the length at which the member's chain hash differed, or 0.
	forkLength uint16
	// lockedLength ends at the last batch that the member has locked before a chain hash bound it.
	lockedLength uint16
	// awaitedLength is lockedLength at memberCoverage.awaitedTime.
	awaitedLength uint16
	// groupIndex is the member's latest group in laneState.groups, or 0.
	groupIndex uint16
	// costlyPassCount is for the tick whose low byte is costlyTick.
	costlyTick, costlyPassCount uint8
}

// groupSections puts the sender of a status into a group for each of its sections.
func (v *Voter) groupSections(status queuedStatus, reader wire.Reader) {
	parsed := section{salt: status.salt}
	for remaining := len(v.epochs) * v.config.LaneCount; hasSection(&reader); remaining-- {
		if parsed.read(&reader, status.applied); reader.HasFailed() || remaining == 0 {
			return
		}
		if epoch, position := v.findMember(status.from, parsed.epoch, parsed.lane); epoch != nil {
			chain := &epoch.lanes[parsed.lane]
			if !epoch.isCertified { // Its locks still matter to reads until its checkpoint is applied.
				chain.groupSection(position, &parsed)
			}
			if member := &chain.members[position]; parsed.length > int(member.boundLength) {
				v.recordLocks(member, &parsed)
			}
		}
	}
	for remaining := len(v.epochs) * v.config.LaneCount; remaining > 0 && reader.CountRemaining() > 0; remaining-- {
		received := readReceivedChain(&reader, status.applied)
		if epoch, position := v.findMember(status.from, received.Epoch, received.Lane); epoch != nil && !reader.HasFailed() {
			member := &epoch.lanes[received.Lane].members[position]
			member.receivedLength = max(member.receivedLength, uint16(received.Length))
		}
	}
}

// findMember returns the position of from in the sample of a live epoch with that lane, or a nil epoch. Only that sample counts (R1).
func (v *Voter) findMember(from protocol.ValidatorIndex, epochNumber uint64, laneIndex int) (*epochState, int) {
	if epoch := v.findEpoch(epochNumber); epoch != nil && laneIndex < len(epoch.lanes) {
		if position, isMember := epoch.sample.FindPosition(from); isMember {
			return epoch, position
		}
	}
	return nil, 0
}

func (l *laneState) groupSection(position int, parsed *section) {
	length := min(parsed.length, len(l.batches))
	boundLength := min(l.bindMember(position, parsed), length)
	if l.members[position].forkLength != 0 {
		length = boundLength
	}
	if length > l.firstOpen {
		l.joinGroup(position, boundClaims{length: length, boundLength: boundLength, claimedLength: parsed.length, encoded: parsed.claims})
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
		l.compareTip(member, parsed.getTip())
	default:
		l.deferSection(position, parsed)
	}
	return int(member.boundLength)
}

// deferSection keeps a copy of a member's latest section whose chain hash is beyond this validator's chain.
func (l *laneState) deferSection(position int, parsed *section) {
	if l.deferred == nil {
		l.deferred = make([]deferredSection, len(l.members))
	}
	deferred := &l.deferred[position]
	deferred.tip, l.deferredLength = parsed.getTip(), max(l.deferredLength, parsed.length)
	if deferred.oldestTip.length == 0 {
		deferred.oldestTip = deferred.tip
	}
	deferred.claims = append(deferred.claims[:0], parsed.claims[:min(len(parsed.claims), maxDeferredBytes)]...)
}

// countDeferred checks the chain hashes that name the newest batch of chain, and counts the claims that they bind.
func (v *Voter) countDeferred(chain *laneState) {
	if len(chain.batches) > chain.deferredLength {
		return
	}
	for position := range chain.deferred {
		member, deferred := &chain.members[position], &chain.deferred[position]
		firstHeight := max(chain.firstOpen, int(member.boundLength))
		if deferred.oldestTip.length == len(chain.batches) {
			chain.compareTip(member, deferred.oldestTip)
			deferred.oldestTip.length = 0
		}
		if tip := &deferred.tip; tip.length == len(chain.batches) {
			chain.groupSection(position, &section{length: tip.length, salt: tip.salt, chainHash: tip.hash[:], claims: deferred.claims})
			v.countGroups(chain, firstHeight)
			v.inbox.resetBounds()
		}
	}
}

func (l *laneState) compareTip(member *memberState, tip claimedTip) {
	if tip.hash == l.batches[tip.length-1].hashChain(tip.salt) {
		member.boundLength = max(member.boundLength, uint16(tip.length))
	} else if member.forkLength == 0 {
		member.forkLength, l.repair.hasNews = uint16(tip.length), true
	}
}
