package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A peer sends a past checkpoint as the bundle from its log or, if it is an archive, as an extract: extractTag; the header,
// certificate n and certificate n+1, with length prefixes; and the fields of the applied payments, without signatures.
// No bundle has the version extractTag.
const extractTag = 0xff

// The time between two searches for the checkpoints of a gap doubles from minRepairDelay to maxRepairDelay, while they find none.
const (
	minRepairDelay = time.Second
	maxRepairDelay = time.Minute
)

// Peers supplies past checkpoints. Nothing that it returns is trusted.
type Peers interface {
	FetchCheckpoint(ctx context.Context, number uint64, isValid func(encoded []byte) bool) (isFound bool)
	// CountReplies returns the number of peers that have answered the last FetchCheckpoint, if that has asked all.
	CountReplies() int
}

type verifiedCheckpoint struct {
	previousRoot [32]byte
	// applyTo applies the checkpoint to the state that precedes it, and archives it.
	applyTo func(*ledger.State) error
}

// Repair fills the gaps from peers and migrates an older format, until ctx ends, when it returns nil. It runs beside Follow.
func (a *Archive) Repair(ctx context.Context, peers Peers) error {
	var delay time.Duration
	var searchAt time.Time
	var lastGaps []statement.Range
	var lastUncompared []span
	var isMigrated, wasWritable bool
	runStep := func() (err error) {
		a.repairMutex.Lock()
		defer a.repairMutex.Unlock()
		current := a.view.Load()
		if current.keys == nil {
			return nil
		}
		gaps, uncompared, isWritable := current.listGaps(), a.confirmations.listUncomparedSpans(), a.canWrite()
		if !slices.Equal(gaps, lastGaps) || !slices.Equal(uncompared, lastUncompared) || isWritable != wasWritable {
			lastGaps, lastUncompared, wasWritable = gaps, uncompared, isWritable
			delay, searchAt = minRepairDelay, time.Time{}
		}
		if !time.Now().Before(searchAt) {
			err = a.FillGaps(ctx, peers)
			searchAt, delay = time.Now().Add(delay), min(2*delay, maxRepairDelay)
		}
		if err == nil && !isMigrated && isWritable {
			isMigrated, err = a.migrateRows(current.keys, migrationBatchRows)
		}
		return err
	}
	return a.pollUntilDone(ctx, func() error {
		_, err := runGuarded(ctx, a, func() (any, error) { return nil, runStep() })
		return err
	})
}

// FillGaps archives the missing checkpoints that peers have now. It starts with the newest gap, which the most peers can fill.
// On a full disk, it only compares the archive's history with theirs.
func (a *Archive) FillGaps(ctx context.Context, peers Peers) error {
	if err := a.compareWithPeers(ctx, peers); err != nil {
		return err
	}
	spans := a.view.Load().spans
	for position := len(spans) - 2; position >= 0; position-- {
		var state *ledger.State // a second copy of the accounts, so it is restored only once a peer has answered
		for number := spans[position].last + 1; number <= spans[position+1].first && a.canWrite(); number++ {
			verified := a.fetchCheckpoint(ctx, peers, number)
			if verified == nil {
				break
			}
			err := a.compareRoot(number-1, verified.previousRoot)
			if err == nil && state == nil {
				state, err = a.restoreState(number - 1)
			}
			if err == nil {
				err = verified.applyTo(state)
			}
			if err != nil {
				return fmt.Errorf("archive %s: fill the gap at checkpoint %d: %w", a.options.Directory, number, err)
			}
			a.confirmations.confirmSpan(span{first: spans[position].first, last: number}, true)
			if number == spans[position+1].first {
				a.options.Logger.Info("the archive has filled a gap", "last", number)
			}
		}
	}
	return nil
}

// fetchCheckpoint returns nil if no peer sends a certified checkpoint number.
func (a *Archive) fetchCheckpoint(ctx context.Context, peers Peers, number uint64) (verified *verifiedCheckpoint) {
	if !peers.FetchCheckpoint(ctx, number, func(encoded []byte) bool {
		var err error
		verified, err = a.verifyCheckpoint(number, encoded)
		return err == nil
	}) {
		return nil
	}
	return verified
}

// verifyCheckpoint accepts only what a quorum has certified as checkpoint number.
func (a *Archive) verifyCheckpoint(number uint64, encoded []byte) (*verifiedCheckpoint, error) {
	members := a.membership.GetConfiguration(number)
	if len(encoded) > 0 && encoded[0] == extractTag {
		return a.verifyExtract(number, encoded[1:])
	}
	bundle, err := checkpoint.DecodeBundle(members, nil, encoded)
	if err != nil {
		return nil, err
	}
	if bundle.Certificate.Epoch != number {
		return nil, fmt.Errorf("the bundle is of checkpoint %d, expected %d", bundle.Certificate.Epoch, number)
	}
	apply := &verifiedCheckpoint{bundle.Certificate.PreviousRoot, func(state *ledger.State) error { return a.applyBundle(state, bundle) }}
	return apply, bundle.Certificate.Verify(members.NetworkID, members.Parameters.Quorum, a.verifier)
}

// ReadExtract returns checkpoint number in the form that another archive fills a gap with.
func (a *Archive) ReadExtract(number uint64) (encoded []byte, isStored bool) {
	if current := a.view.Load(); !current.hasSnapshot(number) || !current.hasSnapshot(number-1) || !a.confirmations.isConfirmed(number) {
		return nil, false
	}
	manifest, certificate, nextCertificate, err := a.readCertifiedManifest(number)
	if a.reportReadError(err) {
		return nil, false
	}
	applied, isComplete := a.readApplied(manifest.GetHeader())
	if !isComplete {
		return nil, false
	}
	encoded = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes([]byte{extractTag}, manifest.GetHeader().Encode()), certificate), nextCertificate)
	for index := range applied {
		encoded = applied[index].AppendFields(encoded)
	}
	return encoded, true
}

// verifyExtract relies on R10: executing only the payments that a checkpoint applied gives the same snapshot.
func (a *Archive) verifyExtract(number uint64, encoded []byte) (*verifiedCheckpoint, error) {
	network, reader := a.options.Genesis, wire.NewReader(encoded)
	header, err := ledger.DecodeHeader(reader.ReadBytes())
	certificate, nextCertificate, fields := reader.ReadBytes(), reader.ReadBytes(), reader.ReadRemaining()
	if err != nil || reader.HasFailed() || header.Number != number || len(fields) != int(header.PaymentCount)*payment.FieldsSize {
		return nil, fmt.Errorf("extract of checkpoint %d: %w", number, wire.ErrMalformed)
	}
	if err := errors.Join(
		receipt.VerifyHeader(network.NetworkID, network.Parameters.Quorum, a.verifier, header, nextCertificate),
		agreement.VerifyRoot(network.NetworkID, network.Parameters.Quorum, a.verifier, certificate, number, header.PreviousRoot),
	); err != nil {
		return nil, err
	}
	applied, eligible := make([]payment.Payment, header.PaymentCount), make([]*lane.Payment, header.PaymentCount)
	for index := range applied {
		applied[index] = payment.DecodeFields((*[payment.FieldsSize]byte)(fields[index*payment.FieldsSize:]))
		eligible[index] = new(lane.NewPayment(network.NetworkID, &payment.Signed{Payment: applied[index]}))
	}
	if a.buildPaymentsTree(applied).GetRoot() != header.PaymentsRoot {
		return nil, fmt.Errorf("the payments of the extract do not match the payments root of checkpoint %d", number)
	}
	return &verifiedCheckpoint{header.PreviousRoot, func(state *ledger.State) error {
		root := header.ComputeRoot()
		transition := state.Prepare(ledger.Input{TimeMillis: header.TimeMillis, Schedule: header.Schedule, Eligible: eligible})
		if computed := transition.Header.ComputeRoot(); computed != root {
			return fmt.Errorf("its payments give root %x, expected %x", computed, root)
		}
		return a.commitTransition(state, transition, certificate)
	}}, nil
}
