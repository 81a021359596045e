package archive

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// The time between two searches for the checkpoints of a gap doubles from minRepairDelay to maxRepairDelay, while they find none.
const (
	minRepairDelay = time.Second
	maxRepairDelay = time.Minute
)

// Peers supplies past checkpoints. Nothing that it returns is trusted.
type Peers interface {
	FetchCheckpoint(ctx context.Context, number uint64, part int, isValid func(encoded []byte) bool) (isFound bool)
	// CountReplies returns the number of peers that have answered the last FetchCheckpoint, if that has asked all.
	CountReplies() int
}

// verifiedCheckpoint is a bundle or an extract that a quorum has certified.
type verifiedCheckpoint struct {
	encoded, certificate []byte
	previousRoot         [32]byte
	operations           [][]byte
	// matchesState is nil for a bundle. For an extract, it reports whether operations give the certified result on the preceding state.
	matchesState func(*ledger.State) bool
	// prepareTransition executes the checkpoint on the state that precedes it.
	prepareTransition func(*ledger.State) (*ledger.Transition, error)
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
		gaps, uncompared, isWritable := current.getCoverage().Gaps, a.confirmations.listUncomparedSpans(), a.canWrite()
		if !slices.Equal(gaps, lastGaps) || !slices.Equal(uncompared, lastUncompared) || isWritable != wasWritable {
			lastGaps, lastUncompared, wasWritable = gaps, uncompared, isWritable
			delay, searchAt = minRepairDelay, time.Time{}
		}
		if !time.Now().Before(searchAt) {
			err = a.FillGaps(ctx, peers)
			searchAt, delay = time.Now().Add(delay), min(2*delay, maxRepairDelay)
		}
		for start := time.Now(); err == nil && !isMigrated && ctx.Err() == nil && time.Since(start) < minRepairDelay && a.canWrite(); {
			isMigrated, err = a.migrateCheckpoint(current.keys)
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
		if err := a.fillGap(ctx, peers, spans[position], spans[position+1].first); err != nil {
			return fmt.Errorf("archive %s: fill the gap after checkpoint %d: %w", a.options.Directory, spans[position].last, err)
		}
	}
	return nil
}

// fillGap archives what peers have between archived and the span that starts at nextFirst.
func (a *Archive) fillGap(ctx context.Context, peers Peers, archived span, nextFirst uint64) (err error) {
	for {
		if archived, err = a.extendSpan(ctx, peers, archived, nextFirst); err != nil || !a.canWrite() {
			return err
		}
		if archived.last == nextFirst {
			a.options.Logger.Info("the archive has filled a gap", "last", nextFirst)
			return nil
		}
		if err := a.certifySpanEnd(ctx, peers, archived); err != nil {
			return err
		}
		first, err := a.startSpanFromPeers(ctx, peers, archived.last+1, nextFirst)
		if err != nil || first == 0 {
			return err
		}
		archived = span{first: first, last: first}
	}
}

// extendSpan appends the checkpoints that peers have, up to maxNumber.
func (a *Archive) extendSpan(ctx context.Context, peers Peers, archived span, maxNumber uint64) (span, error) {
	// This is a second copy of the accounts, so it is restored only once a peer has answered.
	getState := sync.OnceValues(func() (*ledger.State, error) { return a.restoreState(archived) })
	for archived.last < maxNumber && a.canWrite() {
		verified := a.fetchCheckpoint(ctx, peers, archived.last+1, func(extract *verifiedCheckpoint) bool {
			state, err := getState()
			return err != nil || extract.matchesState(state)
		})
		if verified == nil {
			break
		}
		err := a.compareRoot(archived.last, verified.previousRoot)
		var state *ledger.State
		if err == nil {
			state, err = getState()
		}
		if err == nil {
			err = a.applyCheckpoint(state, verified)
		}
		if err != nil {
			return archived, err
		}
		archived.last++
		a.confirmations.confirmSpan(archived, true)
	}
	return archived, nil
}

// fetchCheckpoint returns nil if no peer sends a certified checkpoint number.
func (a *Archive) fetchCheckpoint(ctx context.Context, peers Peers, number uint64, matchesState func(*verifiedCheckpoint) bool) (verified *verifiedCheckpoint) {
	if !peers.FetchCheckpoint(ctx, number, PartContent, func(encoded []byte) bool {
		var err error
		verified, err = a.verifyCheckpoint(number, encoded)
		return err == nil && (verified.matchesState == nil || matchesState(verified))
	}) {
		return nil
	}
	return verified
}

// verifyCheckpoint accepts only what a quorum has certified as checkpoint number.
func (a *Archive) verifyCheckpoint(number uint64, encoded []byte) (*verifiedCheckpoint, error) {
	members := a.membership.GetConfiguration(number)
	if isExtract(encoded) {
		return a.verifyExtract(number, encoded)
	}
	bundle, err := checkpoint.DecodeBundle(members, nil, encoded)
	if err != nil {
		return nil, err
	}
	if bundle.Certificate.Epoch != number {
		return nil, fmt.Errorf("the bundle is of checkpoint %d, expected %d", bundle.Certificate.Epoch, number)
	}
	verified := &verifiedCheckpoint{encoded, bundle.Certificate.Encode(), bundle.Certificate.PreviousRoot, bundle.Proposal.Operations, nil, func(state *ledger.State) (*ledger.Transition, error) {
		return checkpoint.Execute(members, state, bundle, nil, nil)
	}}
	return verified, imagefile.VerifyRoot(a.membership, verified.certificate, number, verified.previousRoot)
}
