package archive

import (
	"cmp"
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
)

// DiscardUnproven removes the last checkpoint if RestoreDirectory returns ErrUnproven for it, and returns its number.
// It first passes the payments of that checkpoint to savePayments. It must not run concurrently with any other method.
func (a *Archive) DiscardUnproven(savePayments func([]statement.Entry) error) (uint64, error) {
	newest := a.view.Load().getNewestSpan()
	return runGuarded(a.lifetime, a, func() (uint64, error) {
		if err := a.checkProven(newest); !errors.Is(err, ErrUnproven) {
			return 0, cmp.Or(err, fmt.Errorf("the archive proves its last checkpoint, %d, so nothing is discarded", newest.last))
		}
		state, err := a.restoreState(newest)
		if err = errors.Join(err, a.setKeys(state)); err != nil {
			return 0, err
		}
		var applied []paymentRow
		if newest.first < newest.last {
			var isComplete bool
			if applied, isComplete = a.readApplied(state.GetHeader()); !isComplete {
				return 0, fmt.Errorf("the payments of checkpoint %d are unreadable", newest.last)
			}
		}
		entries := make([]statement.Entry, len(applied))
		for index := range applied {
			entries[index] = statement.NewEntry(applied[index].id, newest.last, &applied[index].fields)
			entries[index].Time = convertMillis(state.GetHeader().TimeMillis)
		}
		if err := savePayments(entries); err != nil {
			return 0, err
		}
		return newest.last, a.deleteLastCheckpoint(state)
	})
}

// deleteLastCheckpoint keeps the checkpoint's certificate, which certifies the previous snapshot.
func (a *Archive) deleteLastCheckpoint(state *ledger.State) error {
	header := state.GetHeader()
	row, err := a.readSnapshotRow(header.Number)
	if err != nil {
		return err
	}
	clear(a.lookups[:])
	return a.editView(func(edited *view) error {
		newest := edited.getNewestSpan()
		kept := span{first: newest.first, last: newest.last - 1}
		if edited.spans, edited.keys = edited.spans[:len(edited.spans)-1], nil; kept.first <= kept.last {
			edited.spans, edited.certifiedEnds = append(edited.spans, kept), append(edited.certifiedEnds, kept.last)
		}
		if err := a.storeCheckpointCount(edited.spans); err != nil { // The count is a lower bound, so it decreases first.
			return err
		}
		return a.writeBatch(state, func(writer *rowWriter) {
			writer.isDeleting = true
			writer.setRow(newNumberKey(tableRecords, header.Number), nil)
			for chunk := range countChunks(header) {
				writer.setRow(newChunkKey(chunk, header.Number), nil)
			}
			writer.setCreatedKeys(header.PreviousAccountCount, header.AccountCount)
			writer.setSnapshot(newest, nil)
			if writer.isDeleting = false; kept.first <= kept.last {
				writer.setSpan(kept)
				writer.setRow(newNumberKey(tableEndCertificates, kept.last), row.certificate)
			}
		})
	})
}
