package checkpoint

import (
	"errors"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const proposalDomain = "voltra/proposal/1"

// Proposal is an immutable proposal that passed the recount (R8).
type Proposal struct {
	Encoded           []byte
	Hash              protocol.Hash
	Epoch             uint64
	PreviousRoot      protocol.Hash
	Reporters         []protocol.ValidatorIndex // ascending
	MedianClockMillis uint64
	// MedianSteadyClockMillis is 0 without UpgradesHeader.
	MedianSteadyClockMillis uint64
	UpgradesHeader          bool
	ForkProofs              []ForkProof
	InvalidBatch            *lane.Sealed
	BalancesLanes           bool
	ClosesLanes             bool
	Operations              [][]byte
	Tally
}

// proposalResult is a memoized result of checking a proposal.
type proposalResult struct {
	proposal *Proposal
	err      error
}

// ComputeProposalHash returns the hash that votes and certificates name.
func ComputeProposalHash(network payment.NetworkID, encoded []byte) protocol.Hash {
	return protocol.ComputeDigest(proposalDomain, network, encoded)
}

// DecodeProposal decodes and recounts a proposal. It verifies no signature, so the
// caller holds a quorum certificate of the proposal or has verified it before.
func DecodeProposal(members *membership.Configuration, cache protocol.Cache, encoded []byte) (*Proposal, error) {
	return checkProposal(members, cache, "checkpoint/decode", encoded, func(*Draft) error { return nil })
}

// VerifyProposal checks every condition for a vote on a proposal that follows the snapshot previous, which has grace.
func VerifyProposal(members *membership.Configuration, keyring protocol.Keyring, cache protocol.Cache, previous *ledger.Header, grace payment.CaptureGrace, keys lane.Authorities, encoded []byte) (*Proposal, error) {
	root := previous.ComputeRoot()
	return checkProposal(members, cache, "checkpoint/verify/"+string(root[:]), encoded, func(draft *Draft) error {
		// R12: a proposal gets no vote from a validator with another root.
		if draft.Epoch != previous.Number+1 || draft.PreviousRoot != root {
			return fmt.Errorf("proposal has epoch %d and previous root %x, expected %d and %x", draft.Epoch, draft.PreviousRoot, previous.Number+1, root)
		}
		for index, proof := range draft.ForkProofs {
			if !verifyForkProof(keyring, previous, proof) {
				return fmt.Errorf("fork proof %d of the proposal is invalid", index)
			}
		}
		if sealed := draft.InvalidBatch; sealed != nil && !isSignedInvalidBatch(members, keyring, keys, previous, grace, sealed) {
			return fmt.Errorf("accused batch of epoch %d, lane %d, height %d is valid or not signed by its batcher", sealed.Epoch, sealed.Lane, sealed.Height)
		}
		if !agreement.VerifySignatures(keyring, draft.listSignatures(members.NetworkID), draft.Response) {
			return errors.New("proposal has a report with an invalid signature")
		}
		return nil
	})
}

// GetProposalSize tells a protocol.Cache that charges for processor time how many bytes were recounted.
func (r proposalResult) GetProposalSize() int {
	if r.proposal == nil {
		return 0
	}
	return len(r.proposal.Encoded)
}

// checkProposal runs verifyDraft before the recount, so that the recount sees at most f invented reports.
func checkProposal(members *membership.Configuration, cache protocol.Cache, namespace string, encoded []byte, verifyDraft func(*Draft) error) (*Proposal, error) {
	hash := ComputeProposalHash(members.NetworkID, encoded)
	result := protocol.Memoize(cache, namespace, func() protocol.Hash { return hash }, func() proposalResult {
		draft, err := DecodeDraft(members, encoded)
		if err == nil {
			err = verifyDraft(draft)
		}
		if err != nil {
			return proposalResult{err: err}
		}
		proposal, err := recountDraft(members, draft)
		if err == nil {
			proposal.Encoded, proposal.Hash = encoded, hash
		}
		return proposalResult{proposal, err}
	})
	return result.proposal, result.err
}

// recountDraft applies R8 and returns a Proposal without Encoded and Hash.
func recountDraft(members *membership.Configuration, draft *Draft) (*Proposal, error) {
	if len(draft.Reports) < getMinReportCount(&members.Parameters) {
		return nil, fmt.Errorf("proposal has %d reports, quorum is %d", len(draft.Reports), members.Parameters.Quorum)
	}
	tally, err := recountEntries(members, draft)
	if err != nil {
		return nil, err
	}
	proposal := &Proposal{
		Epoch: draft.Epoch, PreviousRoot: draft.PreviousRoot, ForkProofs: draft.ForkProofs, InvalidBatch: draft.InvalidBatch,
		BalancesLanes: draft.BalancesLanes, ClosesLanes: draft.ClosesLanes, UpgradesHeader: draft.UpgradesHeader, Operations: draft.Operations, Tally: tally,
	}
	var clocks, steadyClocks []uint64
	for _, report := range draft.Reports {
		proposal.Reporters = append(proposal.Reporters, report.Signer)
		clocks, steadyClocks = append(clocks, report.ClockMillis), append(steadyClocks, report.SteadyClockMillis)
	}
	proposal.MedianClockMillis, proposal.MedianSteadyClockMillis = computeMedian(clocks), computeMedian(steadyClocks)
	return proposal, nil
}

// computeMedian sorts clocks. Fewer than half of a proposal's reports are faulty, so the result lies between two honest clocks (R11).
func computeMedian(clocks []uint64) uint64 {
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}
