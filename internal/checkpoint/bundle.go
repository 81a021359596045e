package checkpoint

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const bundleVersion = 1

// Bundle is everything that a validator needs to apply one checkpoint. It is immutable.
type Bundle struct {
	Certificate *agreement.Certificate
	Proposal    *Proposal
	// Batches holds the batch of each element of Proposal.Eligible. Their hashes are
	// checked; the batchers' signatures are not, because the certificate covers the hashes.
	Batches []*lane.Sealed
}

// Encode returns the version, then the certificate, the proposal and each batch, with length prefixes.
func (b *Bundle) Encode() []byte {
	certificate := b.Certificate.Encode()
	size := 16 + len(certificate) + len(b.Proposal.Encoded)
	for _, batch := range b.Batches {
		size += 4 + len(batch.Encoded)
	}
	encoded := wire.AppendBytes(wire.AppendBytes(append(make([]byte, 0, size), bundleVersion), certificate), b.Proposal.Encoded)
	for _, batch := range b.Batches {
		encoded = wire.AppendBytes(encoded, batch.Encoded)
	}
	return encoded
}

// DecodeBundle is the inverse of Bundle.Encode. It checks the proposal hash, the recount and the batch
// hashes, and retains encoded. The caller verifies Certificate if the source is a peer.
func DecodeBundle(members *membership.Configuration, cache protocol.Cache, encoded []byte) (*Bundle, error) {
	type result struct {
		bundle *Bundle
		err    error
	}
	decoded := protocol.Memoize(cache, "checkpoint/bundle", func() protocol.Hash { return sha256.Sum256(encoded) }, func() result {
		bundle, err := readBundle(members, cache, encoded)
		return result{bundle, err}
	})
	return decoded.bundle, decoded.err
}

func readBundle(members *membership.Configuration, cache protocol.Cache, encoded []byte) (*Bundle, error) {
	reader := wire.NewReader(encoded)
	if version := reader.ReadUint8(); version != bundleVersion {
		return nil, fmt.Errorf("bundle version is %d, expected %d", version, bundleVersion)
	}
	certificate, err := agreement.DecodeCertificate(reader.ReadBytes())
	if err != nil {
		return nil, err
	}
	proposal, err := DecodeProposal(members, cache, reader.ReadBytes())
	if err != nil {
		return nil, err
	}
	if proposal.Hash != certificate.ProposalHash || proposal.Epoch != certificate.Epoch || proposal.PreviousRoot != certificate.PreviousRoot {
		return nil, fmt.Errorf("certificate %d does not match the bundle's proposal of epoch %d", certificate.Epoch, proposal.Epoch)
	}
	bundle := &Bundle{Certificate: certificate, Proposal: proposal, Batches: make([]*lane.Sealed, len(proposal.Eligible))}
	for index, eligible := range proposal.Eligible {
		batch, err := lane.ParseSealed(members.NetworkID, reader.ReadBytes())
		if err != nil || batch.Hash != eligible.Hash {
			return nil, fmt.Errorf("bundle %d does not hold the eligible batch of lane %d, height %d", proposal.Epoch, eligible.Lane, eligible.Height)
		}
		bundle.Batches[index] = batch
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode bundle %d: %w", proposal.Epoch, err)
	}
	return bundle, nil
}

// Execute prepares the transition of a bundle on state, which must be at the preceding snapshot.
// decoded optionally holds batches by hash, so that they are not decoded again. The caller commits the result.
func Execute(members *membership.Configuration, state ledger.Ledger, bundle *Bundle, decoded map[protocol.Hash]*lane.Batch, cache protocol.Cache) (*ledger.Transition, error) {
	previous, proposal := state.GetHeader(), bundle.Proposal
	if root := previous.ComputeRoot(); proposal.Epoch != previous.Number+1 || proposal.PreviousRoot != root {
		return nil, fmt.Errorf("checkpoint %d follows root %x, but the ledger is at snapshot %d with root %x", proposal.Epoch, proposal.PreviousRoot, previous.Number, root)
	}
	type result struct {
		input ledger.Input
		err   error
	}
	prepared := protocol.Memoize(cache, "checkpoint/input", func() protocol.Hash { return proposal.Hash }, func() result {
		batches, err := DecodeBatches(members, state, bundle.Batches, decoded)
		timeMillis, floorMillis := computeTimes(previous, proposal)
		governed := ApplyOperations(state, proposal.Operations)
		handedOver := members.ListHandedOver(state.GetGovernance().Pending)
		schedule := computeSchedule(members, previous, proposal, handedOver...)
		if proposal.Epoch == previous.BoundaryNumber && len(handedOver) == 0 {
			schedule = translateSchedule(schedule, members, governed.Current, proposal.Reporters)
		}
		return result{ledger.Input{
			Key:             proposal.Hash,
			TimeMillis:      timeMillis,
			TimeFloorMillis: floorMillis,
			UpgradesHeader:  proposal.UpgradesHeader,
			Schedule:        schedule,
			Governance:      governed,
			Eligible:        proposal.ListPayments(batches),
		}, err}
	})
	if prepared.err != nil {
		return nil, prepared.err
	}
	return state.Prepare(prepared.input), nil
}

// computeTimes applies R11 to the checkpoint after previous. The ledger keeps the time floor from decreasing.
// A header of version 1 has no floor, so its time never decreases.
func computeTimes(previous *ledger.Header, proposal *Proposal) (timeMillis, floorMillis uint64) {
	if !proposal.UpgradesHeader && !previous.IsVersion2() {
		timeMillis = max(proposal.MedianClockMillis, previous.TimeMillis)
		return timeMillis, timeMillis
	}
	return proposal.MedianClockMillis, min(proposal.MedianSteadyClockMillis, proposal.MedianClockMillis)
}

// DecodeBatches decodes batches of the epoch after state, unless decoded has them. The result
// has nil for a batch that is nil or invalid, and the error describes the invalid ones.
func DecodeBatches(members *membership.Configuration, state ledger.Ledger, sealedBatches []*lane.Sealed, decoded map[protocol.Hash]*lane.Batch) ([]*lane.Batch, error) {
	batches := make([]*lane.Batch, len(sealedBatches))
	var errs []error
	for index, sealed := range sealedBatches {
		if sealed == nil {
			continue
		}
		if batches[index] = decoded[sealed.Hash]; batches[index] != nil {
			continue
		}
		// A batch of epoch e names accounts of snapshot e-2.
		if batch, err := sealed.Decode(members.NetworkID, state, state.GetHeader().PreviousAccountCount); err != nil {
			errs = append(errs, fmt.Errorf("decode eligible batch of epoch %d, lane %d, height %d: %w", sealed.Epoch, sealed.Lane, sealed.Height, err))
		} else {
			batches[index] = batch
		}
	}
	return batches, errors.Join(errs...)
}

// ListPayments returns the payments of the eligible entries. batches is a result of DecodeBatches, by index in Eligible.
func (t *Tally) ListPayments(batches []*lane.Batch) []*lane.Payment {
	entryCount := 0
	for index := range t.Eligible {
		entryCount += t.Eligible[index].PaymentCount
	}
	payments := make([]*lane.Payment, 0, entryCount)
	for batchIndex, batch := range batches {
		if batch == nil {
			continue
		}
		isEligible := t.Eligible[batchIndex].IsEligible
		for index := range batch.Payments {
			if isEligible == nil || isEligible[index] {
				payments = append(payments, &batch.Payments[index])
			}
		}
	}
	return payments
}
