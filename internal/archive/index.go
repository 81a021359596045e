package archive

// The index maps IDs, accounts and references to positions. Each record is one batch of it.
// A position is only a candidate: keys are truncated hashes, and the entries of a discarded checkpoint stay. So every search compares the payment.

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"voltra.dev/voltra/internal/archive/runindex"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/payment"
)

const (
	leafIndexBits = 24
	maxLeafIndex  = 1<<leafIndexBits - 1
	maxNumber     = math.MaxUint64 >> leafIndexBits
	// With hashBits bits in a key, a year at 15,000 payments/s gives one false candidate in 600 searches by ID.
	hashBits = 48
)

// The bits above hashBits select the kind of a key.
const (
	accountKeyPrefix = iota << hashBits
	idKeyPrefix
	referenceKeyPrefix
)

// position is a checkpoint number, followed by a leaf index of leafIndexBits bits.
type position uint64

func newPosition(number uint64, leafIndex int) position {
	return position(min(number, maxNumber)<<leafIndexBits | uint64(min(leafIndex, maxLeafIndex)))
}

func (p position) getNumber() uint64 { return uint64(p) >> leafIndexBits }

func (p position) getLeafIndex() int { return int(p & maxLeafIndex) }

// appendEncoded appends the positionSize bytes that cursors and legacy keys have.
func (p position) appendEncoded(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, p.getNumber()), uint32(p.getLeafIndex()))
}

func decodePosition(encoded []byte) position {
	return newPosition(binary.BigEndian.Uint64(encoded), int(binary.BigEndian.Uint32(encoded[8:])))
}

func truncateHash(hash [32]byte) uint64 { return binary.BigEndian.Uint64(hash[:]) >> (64 - hashBits) }

func computeReferenceKey(account uint32, reference *payment.Reference) uint64 {
	var storage [4 + len(reference)]byte
	return referenceKeyPrefix | truncateHash(sha256.Sum256(append(binary.BigEndian.AppendUint32(storage[:0], account), reference[:]...)))
}

func listIndexEntries(number uint64, rows []paymentRow) []runindex.Entry {
	entries := make([]runindex.Entry, 0, 5*len(rows))
	for leafIndex := range rows {
		row, value := &rows[leafIndex], uint64(newPosition(number, leafIndex))
		entries = append(entries, runindex.Entry{Key: idKeyPrefix | truncateHash(row.id), Value: value})
		for _, account := range [...]uint32{row.payer, row.payee} {
			entries = append(entries, runindex.Entry{Key: accountKeyPrefix | uint64(account), Value: value})
			if row.fields.Amount > 0 { // A void has no reference of a shop.
				entries = append(entries, runindex.Entry{Key: computeReferenceKey(account, &row.fields.Reference), Value: value})
			}
		}
	}
	return entries
}

// selector describes the payments of one search.
type selector struct {
	key uint64
	// legacyPrefix precedes their positions in the keys of a legacy table.
	legacyPrefix []byte
	matchesRow   func(*paymentRow) bool
}

func selectByID(id payment.ID) selector {
	return selector{idKeyPrefix | truncateHash(id), append([]byte{legacyTableIDs}, id[:legacyIDPrefixSize]...), func(row *paymentRow) bool { return row.id == id }}
}

func selectByAccount(account uint32) selector {
	return selector{accountKeyPrefix | uint64(account), appendIndexPrefix(nil, legacyTablePayments, account), func(row *paymentRow) bool { return row.hasAccount(account) }}
}

func selectByReference(account uint32, reference payment.Reference) selector {
	return selector{computeReferenceKey(account, &reference), append(appendIndexPrefix(nil, legacyTableReferences, account), reference[:]...), func(row *paymentRow) bool {
		return row.hasAccount(account) && row.fields.Amount > 0 && row.fields.Reference == reference
	}}
}

// scanPayments visits the selected payments from position first to last in order, while visit returns true.
// It reads batchSize candidates at a time. The payment that visit receives is valid until the next call.
func (r *recordReader) scanPayments(selected selector, first, last position, batchSize int, visit func(foundPayment) (bool, error)) error {
	var found foundPayment
	for {
		candidates, err := r.log.archive.listCandidates(selected, first, last, batchSize)
		if err != nil {
			return err
		}
		for _, candidate := range candidates {
			if exists, err := r.readPayment(&found, position(candidate)); err != nil {
				return err
			} else if !exists || !selected.matchesRow(found.getRow()) {
				continue
			}
			if shouldContinue, err := visit(found); err != nil || !shouldContinue {
				return err
			}
		}
		if len(candidates) < batchSize {
			return nil
		}
		first = position(candidates[batchSize-1] + 1)
	}
}

// listCandidates reads the legacy table first, because the migration indexes a payment before it deletes its rows.
func (a *Archive) listCandidates(selected selector, first, last position, maxCount int) ([]uint64, error) {
	legacy, legacyErr := a.listLegacyPositions(selected.legacyPrefix, first, last, maxCount)
	candidates, err := a.index.ListValues(selected.key, uint64(first), uint64(last), maxCount)
	if errors.Is(err, disk.ErrDamaged) {
		a.reportFault(err)
	}
	candidates = append(candidates, legacy...)
	slices.Sort(candidates)
	candidates = slices.Compact(candidates)
	return candidates[:min(len(candidates), maxCount)], errors.Join(legacyErr, err)
}

func (a *Archive) openIndex() error {
	end, err := a.readLogEnd()
	if err != nil {
		return err
	}
	a.index, err = runindex.Open(runindex.Options{
		FS: a.files, Directory: a.options.Directory, IsReadOnly: a.isReadOnly.Load(),
		FlushEntryCount: a.sizes.flushEntryCount, HasSpace: a.hasSpace, OnMergeError: a.reportFault,
	}, end.recordCount)
	return err
}

// completeIndex indexes the records that were only in memory at the last stop, and those of a missing or damaged file.
func (a *Archive) completeIndex(keys *ledger.State) error {
	a.batchMutex.Lock()
	defer a.batchMutex.Unlock()
	end, err := a.readLogEnd()
	if err != nil {
		return err
	}
	records := a.newRecordReader(keys)
	defer records.log.closeFile()
	return a.index.AddMissingBatches(end.recordCount, func(ordinal uint64) ([]runindex.Entry, error) {
		value, err := a.readGuardedValue(newNumberKey(tableRecordOrder, ordinal))
		if err != nil {
			return nil, err
		}
		number := binary.BigEndian.Uint64(value)
		rows, err := records.readRecord(number)
		return listIndexEntries(number, rows), err
	})
}
