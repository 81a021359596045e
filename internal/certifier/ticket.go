package certifier

import (
	"slices"
	"sort"
	"time"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// Entry names an entry of this validator's chains.
type Entry struct {
	Epoch               uint64
	Lane, Height, Index int
}

// Terminal is what a request tells about the terminal that verifies a certificate.
type Terminal struct {
	Attestors []protocol.ValidatorIndex
	Clock     time.Time
}

// Ticket is a gateway's wait for the certificate of one entry.
type Ticket struct {
	Entry     Entry
	certifier *Certifier
	batch     *batchState
	// finalTick is the first tick in which this validator would have signed the entry, or 0.
	finalTick int
	isRetried bool
}

// NewTicket returns nil unless this validator has the batch of entry, and the seed of its epoch.
func (c *Certifier) NewTicket(entry Entry) *Ticket {
	state := c.lanes[laneKey{entry.Epoch, uint8(entry.Lane)}]
	if state == nil || entry.Height >= len(state.batches) {
		return nil
	}
	return &Ticket{Entry: entry, certifier: c, batch: state.batches[entry.Height]}
}

// IsComplete reports whether the gateway has the signatures for the entry.
func (t *Ticket) IsComplete() bool {
	return t.batch.fetch != nil && t.batch.fetch.countSigners(uint16(t.Entry.Index)) >= t.certifier.rule.Threshold
}

// Await is called in each round while a terminal waits. It queues the requests that are due, and reports whether a
// certificate is still to be expected. hasOutcome tells that the payment is final at this validator.
func (t *Ticket) Await(hasOutcome bool) (isExpected bool) {
	c, batch, index := t.certifier, t.batch, uint16(t.Entry.Index)
	if t.IsComplete() {
		return true
	}
	if t.finalTick == 0 {
		if !c.isLive(batch.Epoch) {
			return false
		}
		if batch.prepareBatch(); hasOutcome {
			// The committee sees what this validator sees: an outcome by another entry, or too many exclusions.
			if !c.updatePending(batch) || batchcert.IsExcluded(batch.pending, index) {
				return false
			}
			t.finalTick = c.tickCount
		}
	}
	if batch.fetch == nil {
		batch.fetch = &fetch{batch: batch}
	}
	current := batch.fetch
	switch {
	case !slices.Contains(current.awaited, index):
		current.awaited, current.unsent = append(current.awaited, index), append(current.unsent, index)
	case t.finalTick == 0:
	case c.tickCount-t.finalTick >= timeoutRounds:
		return false
	case !t.isRetried && (c.tickCount-t.finalTick >= retryRounds || c.tickCount > t.finalTick && c.hasLostAnswer(current)):
		t.isRetried, current.isRetryDue = true, true
	}
	c.listFetch(current)
	return true
}

// CanServe reports whether terminal would accept the seed of the certificate.
func (t *Ticket) CanServe(terminal Terminal) bool { return t.selectVoters(terminal) != nil }

// selectVoters returns the shortest prefix of the terminal's attestors whose commit votes prove the seed, or nil.
func (t *Ticket) selectVoters(terminal Terminal) []protocol.ValidatorIndex {
	source, thresholds := t.batch.lane.seed, t.certifier.thresholds
	if terminal.Clock.Sub(source.time).Abs() > batchcert.SeedLifetime/2 || t.Entry.Epoch <= t.certifier.endedEpoch {
		return nil
	}
	hasVoted := make([]bool, len(terminal.Attestors))
	for rank, attestor := range terminal.Attestors {
		hasVoted[rank] = int(attestor) < len(source.hasVoted) && source.hasVoted[attestor]
	}
	prefixLength := sort.Search(len(hasVoted)+1, func(length int) bool { return params.MeetsAttestationThreshold(thresholds, hasVoted[:length]) })
	if prefixLength > len(hasVoted) {
		return nil
	}
	return terminal.Attestors[:prefixLength]
}

// listVotes returns the commit votes of those of validators that have signed the seed.
func (s *seed) listVotes(validators []protocol.ValidatorIndex) []batchcert.Vote {
	votes := make([]batchcert.Vote, 0, len(validators))
	for _, validator := range validators {
		if offset, hasVoted := slices.BinarySearch(s.certificate.Signers, validator); hasVoted {
			votes = append(votes, batchcert.Vote{Validator: validator, Signature: s.certificate.Signatures[offset]})
		}
	}
	return votes
}

// BuildCertificate returns the encoded certificate for terminal, or nil unless IsComplete and CanServe hold.
func (t *Ticket) BuildCertificate(terminal Terminal) []byte {
	if !t.IsComplete() {
		return nil
	}
	voters := t.selectVoters(terminal)
	if voters == nil {
		return nil
	}
	batch, source, index := t.batch, t.batch.lane.seed, uint16(t.Entry.Index)
	certificate := batchcert.Certificate{
		Lane: batch.lane.lane, LeafCount: batch.subject.LeafCount, LeafIndex: index, Path: batch.tree.GetPath(t.Entry.Index),
		Header: source.header, View: source.certificate.View, Seed: source.certificate.ProposalHash, Votes: source.listVotes(voters),
	}
	var selected positionSet
	batch.fetch.selectSigners(&selected, index, t.certifier.rule.Threshold)
	certificate.Groups = batch.fetch.listGroups(&selected)
	return certificate.Encode()
}
