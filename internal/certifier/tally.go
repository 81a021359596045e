package certifier

import (
	"slices"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// signedStatement is one member's statement about a batch.
type signedStatement struct {
	batchcert.Signature
	excluded   []uint16
	digest     protocol.Hash
	isVerified bool
}

// tally holds one statement of each member about one batch. The zero value is ready.
type tally struct {
	// statements is in the order in which the members first signed.
	statements []signedStatement
	// ends is by position: 0, or 1 plus the offset of the member's statement.
	ends [params.MaxCommitteeSize]uint8
	// excludedCounts is by the index of an entry.
	excludedCounts map[uint16]int
}

// findStatement returns the offset of a member's statement, or -1.
func (t *tally) findStatement(position uint8) int { return int(t.ends[position]) - 1 }

// isNewer reports whether a statement would replace the member's present one. An honest member's exclusions only shrink.
func (t *tally) isNewer(position uint8, excluded []uint16) bool {
	offset := t.findStatement(position)
	return offset < 0 || len(excluded) < len(t.statements[offset].excluded)
}

// addStatement replaces any earlier statement of the same member.
func (t *tally) addStatement(added signedStatement) {
	if offset := t.findStatement(added.Position); offset >= 0 {
		t.countExclusions(t.statements[offset].excluded, -1)
		t.statements[offset] = added
	} else {
		t.statements = append(t.statements, added)
		t.ends[added.Position] = uint8(len(t.statements))
	}
	t.countExclusions(added.excluded, 1)
}

func (t *tally) removeStatements(isRemoved func(*signedStatement) bool) {
	kept := t.statements[:0]
	for offset := range t.statements {
		if statement := &t.statements[offset]; isRemoved(statement) {
			t.ends[statement.Position] = 0
			t.countExclusions(statement.excluded, -1)
		} else {
			kept = append(kept, *statement)
			t.ends[statement.Position] = uint8(len(kept))
		}
	}
	t.statements = kept
}

func (t *tally) countExclusions(excluded []uint16, change int) {
	if t.excludedCounts == nil && len(excluded) > 0 {
		t.excludedCounts = map[uint16]int{}
	}
	for _, index := range excluded {
		if t.excludedCounts[index] += change; t.excludedCounts[index] == 0 {
			delete(t.excludedCounts, index)
		}
	}
}

// countSigners returns the number of members whose statement covers the entry at index.
func (t *tally) countSigners(index uint16) int { return len(t.statements) - t.excludedCounts[index] }

// selectSigners adds to selected the first threshold members whose statement covers the entry at index.
func (t *tally) selectSigners(selected *positionSet, index uint16, threshold int) {
	for offset := 0; offset < len(t.statements) && threshold > 0; offset++ {
		if statement := &t.statements[offset]; !batchcert.IsExcluded(statement.excluded, index) {
			selected.addPosition(statement.Position)
			threshold--
		}
	}
}

// listGroups returns the signatures of the selected members.
func (t *tally) listGroups(selected *positionSet) (groups []batchcert.Group) {
	for offset := range t.statements {
		statement := &t.statements[offset]
		if !selected.hasPosition(statement.Position) {
			continue
		}
		groupIndex := slices.IndexFunc(groups, func(group batchcert.Group) bool { return slices.Equal(group.Excluded, statement.excluded) })
		if groupIndex < 0 {
			groupIndex, groups = len(groups), append(groups, batchcert.Group{Excluded: statement.excluded})
		}
		groups[groupIndex].Signatures = append(groups[groupIndex].Signatures, statement.Signature)
	}
	return groups
}

func (s *signedStatement) getSignedDigest(committee []protocol.ValidatorIndex) protocol.SignedDigest {
	return protocol.SignedDigest{Signer: committee[s.Position], Digest: s.digest, Signature: s.Value}
}
