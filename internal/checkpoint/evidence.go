package checkpoint

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A batcher is banned on either of two proofs: two signed headers of one height, or one signed batch that
// is invalid. Fork proofs are small and travel in reports. An invalid batch has a message of its own.

// invalidBatchSenderCount is the expected number of copies that a leader gets of a batch that every validator holds.
const invalidBatchSenderCount = 32

// GetLaneRules returns the rules of the closing epoch (epochOffset 0) or the open one (1) of the applied snapshot, which has grace.
// R11: checkpoint e-2 gives the time for epoch e.
func GetLaneRules(members *membership.Configuration, applied *ledger.Header, grace payment.CaptureGrace, epochOffset int) lane.Rules {
	settledCount, batchCount := [2]uint32{applied.PreviousSettledCount, applied.SettledCount}[epochOffset], members.LaneCount*members.MaxEpochBatches
	maxBatchRecords := max(0, ledger.MaxSettledCount-int(settledCount)) / batchCount
	if members.ProtocolVersion >= wire.Version10 {
		maxBatchRecords = max(maxBatchRecords, ledger.CountReservedRecords(batchCount))
	}
	return lane.Rules{
		NetworkID: members.NetworkID, MaxBatchPayments: members.MaxBatchPayments, MaxEpochBatches: members.MaxEpochBatches,
		AccountCount: [2]uint32{applied.PreviousAccountCount, applied.AccountCount}[epochOffset],
		TimeMillis:   [2]uint64{applied.PreviousTimeMillis, applied.TimeMillis}[epochOffset],

		CaptureGrace:      grace,
		TimeFloorMillis:   applied.GetTimeFloorMillis(epochOffset),
		MaxBatchRecords:   maxBatchRecords,
		AllowsSecretVoids: !applied.IsVersion2() || epochOffset == 0 && applied.UpgradeNumber == applied.Number,
		ReleasesNeedTime:  members.ProtocolVersion >= wire.Version10,
	}
}

func getMaxBatchSize(members *membership.Configuration) int {
	return lane.Rules{MaxBatchPayments: members.MaxBatchPayments}.GetMaxBatchSize()
}

// findBatcher returns the batcher of header, if its epoch is one of the two after previous.
func findBatcher(previous *ledger.Header, header *lane.Header) (protocol.ValidatorIndex, bool) {
	epochOffset := header.Epoch - previous.Number - 1
	if epochOffset > 1 || header.Lane >= len(previous.Schedule.Batchers[epochOffset]) {
		return 0, false
	}
	return previous.Schedule.Batchers[epochOffset][header.Lane], true
}

// listAccusedHeaders returns one header of each proof.
func (p *Proposal) listAccusedHeaders() (headers []*lane.Header) {
	for index := range p.ForkProofs {
		headers = append(headers, &p.ForkProofs[index][0].Header)
	}
	if p.InvalidBatch != nil {
		headers = append(headers, &p.InvalidBatch.Header)
	}
	return headers
}

func verifyForkProof(keyring protocol.Keyring, previous *ledger.Header, proof ForkProof) bool {
	first, second := &proof[0], &proof[1]
	batcher, isKnown := findBatcher(previous, &first.Header)
	if !isKnown || first.Epoch != second.Epoch || first.Lane != second.Lane || first.Height != second.Height || first.Header == second.Header {
		return false
	}
	return keyring.Verify(
		protocol.SignedDigest{Signer: batcher, Digest: first.ComputeHash(previous.NetworkID), Signature: first.Signature},
		protocol.SignedDigest{Signer: batcher, Digest: second.ComputeHash(previous.NetworkID), Signature: second.Signature},
	)
}

// isSignedInvalidBatch runs in a job. It reports whether the batcher has signed sealed and sealed breaks the rules of its epoch.
func isSignedInvalidBatch(members *membership.Configuration, keyring protocol.Keyring, keys lane.Authorities, previous *ledger.Header, grace payment.CaptureGrace, sealed *lane.Sealed) bool {
	batcher, isKnown := findBatcher(previous, &sealed.Header)
	if !isKnown || !keyring.Verify(protocol.SignedDigest{Signer: batcher, Digest: sealed.Hash, Signature: sealed.Signature}) {
		return false
	}
	batch, err := GetLaneRules(members, previous, grace, int(sealed.Epoch-previous.Number-1)).DecodeBatch(sealed, keys)
	return err != nil || !batch.VerifySignatures()
}

// isUnbannedBatcher reports whether a proof about header would add a ban.
func (c *Coordinator) isUnbannedBatcher(header *lane.Header) bool {
	batcher, isKnown := findBatcher(c.config.Previous, header)
	return isKnown && !slices.Contains(c.config.Previous.Schedule.Banned, batcher)
}

// findInvalidBatch returns an invalid batch that this validator holds of a batcher without a ban, or nil.
func (c *Coordinator) findInvalidBatch() *lane.Sealed {
	for _, sealed := range c.config.Lanes.GetInvalidBatches() {
		if c.isUnbannedBatcher(&sealed.Header) && len(sealed.Encoded) <= getMaxBatchSize(c.config.Members) {
			return sealed
		}
	}
	return nil
}

// offerInvalidBatch decides once in each view whether this validator sends the leader an invalid batch.
func (c *Coordinator) offerInvalidBatch() {
	view := c.voter.GetTimerView()
	if c.offeredRank > view {
		return
	}
	if sealed := c.findInvalidBatch(); sealed != nil {
		c.offeredRank = view + 1
		if leader := c.leaders.GetLeader(view); leader != c.config.Self && c.random.IntN(len(c.config.Members.Validators)) < invalidBatchSenderCount {
			c.config.Actions.Send(append(wire.NewMessage(KindInvalidBatch, c.epoch, uint64(view)), sealed.Encoded...), leader)
		}
	}
}

// handleInvalidBatch keeps the first proven batch. A false accusation silences its sender for the epoch.
func (c *Coordinator) handleInvalidBatch(from protocol.ValidatorIndex, view uint32, encoded []byte) {
	members, pool := c.config.Members, &c.pool
	if !c.canLead(view) || pool.invalidBatch != nil || pool.isVerifyingBatch || len(encoded) > getMaxBatchSize(members) {
		return
	}
	sealed, err := lane.ParseSealed(members.NetworkID, encoded)
	if err != nil || !c.isUnbannedBatcher(&sealed.Header) {
		c.faultyPeers.AddPeer(from)
		return
	}
	pool.isVerifyingBatch = true
	c.startJob(func() protocol.Completion {
		isProven := isSignedInvalidBatch(members, c.config.Keyring, c.config.Keys, c.config.Previous, c.config.CaptureGrace, sealed)
		return func(time.Time) {
			if pool.isVerifyingBatch = false; isProven {
				pool.invalidBatch = sealed
			} else {
				c.faultyPeers.AddPeer(from)
			}
		}
	})
}
