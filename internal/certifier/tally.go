package certifier

import (
	"slices"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// claim is what the signers of one group state about a batch.
type claim struct {
	excluded []uint16
	digest   protocol.Hash
}

// signedStatement is one member's statement about a batch.
type signedStatement struct {
	*claim
	batchcert.Signature
	isVerified bool
}

// statementSet holds one statement of each member about one batch. The zero value is ready.
type statementSet struct {
	// statements is in the order in which the members first signed.
	statements []signedStatement
	// ends is by position: 0, or 1 plus the offset of the member's statement.
	ends [params.MaxCommitteeSize]uint8
}

// findStatement returns the offset of a member's statement, or -1.
func (s *statementSet) findStatement(position uint8) int { return int(s.ends[position]) - 1 }

// reserveStatements allocates capacity for count statements in all.
func (s *statementSet) reserveStatements(count int) {
	s.statements = slices.Grow(s.statements, max(count-len(s.statements), 0))
}

// addStatement replaces any earlier statement of the same member.
func (s *statementSet) addStatement(added signedStatement) {
	if offset := s.findStatement(added.Position); offset >= 0 {
		s.statements[offset] = added
	} else {
		s.statements = append(s.statements, added)
		s.ends[added.Position] = uint8(len(s.statements))
	}
}

func (s *statementSet) removeStatements(isRemoved func(*signedStatement) bool) {
	kept := s.statements[:0]
	for offset := range s.statements {
		if statement := &s.statements[offset]; isRemoved(statement) {
			s.ends[statement.Position] = 0
		} else {
			kept = append(kept, *statement)
			s.ends[statement.Position] = uint8(len(kept))
		}
	}
	s.statements = kept
}

// tally is a statementSet that counts the signers of each entry.
type tally struct {
	statementSet
	// excludedCounts is by the index of an entry.
	excludedCounts map[uint16]int
}

// isNewer reports whether a statement would replace the member's present one. An honest member's exclusions only shrink.
func (t *tally) isNewer(position uint8, excluded []uint16) bool {
	offset := t.findStatement(position)
	return offset < 0 || len(excluded) < len(t.statements[offset].excluded)
}

// addStatements takes the statements of distinct members, and replaces their earlier ones.
func (t *tally) addStatements(added ...signedStatement) {
	runLength := 0
	for index, statement := range added {
		if offset := t.findStatement(statement.Position); offset >= 0 {
			t.countExclusions(t.statements[offset].excluded, -1)
		}
		t.addStatement(statement)
		if runLength++; index+1 == len(added) || added[index+1].claim != statement.claim {
			t.countExclusions(statement.excluded, runLength)
			runLength = 0
		}
	}
}

func (t *tally) removeStatements(isRemoved func(*signedStatement) bool) {
	t.statementSet.removeStatements(func(statement *signedStatement) bool {
		if !isRemoved(statement) {
			return false
		}
		t.countExclusions(statement.excluded, -1)
		return true
	})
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
			if groupIndex == 0 { // It usually gets nearly all signatures.
				groups[0].Signatures = make([]batchcert.Signature, 0, selected.countPositions())
			}
		}
		groups[groupIndex].Signatures = append(groups[groupIndex].Signatures, statement.Signature)
	}
	return groups
}

func (s *signedStatement) getSignedDigest(committee []protocol.ValidatorIndex) protocol.SignedDigest {
	return protocol.SignedDigest{Signer: committee[s.Position], Digest: s.digest, Signature: s.Value}
}
