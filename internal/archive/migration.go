package archive

// Format versions 1 and 2 have each payment in up to six rows of the legacy tables. The migration writes the record of one checkpoint
// after the other, each in an atomic batch, and then deletes those tables. Until then, queries read them too.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/wire"
)

// Format version 1 has only the first two tables.
const (
	legacyTablePayments   = 'p'
	legacyTableReferences = 'r'
	legacyTableLeaves     = 'l'
	legacyTableIDs        = 'd'

	legacyIDPrefixSize = 8
)

var legacyTables = []byte{legacyTablePayments, legacyTableReferences, legacyTableLeaves, legacyTableIDs}

// Bits of the first byte of a legacy row, which give the roles of its account.
const (
	rolePayer = 1 << iota
	rolePayee
)

func (a *Archive) listLegacyPositions(prefix []byte, first, last position, maxCount int) (positions []uint64, err error) {
	err = a.scanLegacyRows(prefix, first, last, func(at position, _ []byte) (bool, error) {
		positions = append(positions, uint64(at))
		return len(positions) < maxCount, nil
	})
	return positions, err
}

func (a *Archive) scanLegacyRows(prefix []byte, first, last position, visit func(position, []byte) (bool, error)) error {
	if first > last {
		return nil
	}
	prefix = slices.Clip(prefix)
	return a.scanRows(first.appendEncoded(prefix), append(last.appendEncoded(prefix), 0), func(key, value []byte) (bool, error) {
		return visit(decodePosition(key[len(prefix):]), value)
	})
}

// readLegacyRows returns the payments of checkpoint number, and verifies them against its payments root.
func (a *Archive) readLegacyRows(keys *ledger.State, number uint64) ([]paymentRow, error) {
	header, err := a.readHeader(number)
	if err != nil || header.PaymentCount == 0 {
		return nil, err
	}
	rows, foundCount := make([]paymentRow, header.PaymentCount), 0
	first, last := newPosition(number, 0), newPosition(number, len(rows)-1)
	addRow := func(account uint32, at position, value []byte) (bool, error) {
		reader := wire.NewReader(value)
		if reader.ReadUint8()&rolePayer == 0 {
			return true, nil
		}
		foundCount++
		rows[at.getLeafIndex()] = paymentRow{payer: account, payee: uint32(reader.ReadInt(math.MaxUint32))}
		return true, rows[at.getLeafIndex()].readFields(&reader)
	}
	err = a.scanLegacyRows([]byte{legacyTableLeaves}, first, last, func(at position, value []byte) (bool, error) {
		return addRow(binary.BigEndian.Uint32(value), at, value[4:])
	})
	var payers []uint32
	if err == nil && foundCount < len(rows) { // Format version 1 has only the rows by account.
		payers, err = a.listPossiblePayers(header)
	}
	for index := 0; index < len(payers) && err == nil; index++ {
		err = a.scanLegacyRows(appendIndexPrefix(nil, legacyTablePayments, payers[index]), first, last, func(at position, value []byte) (bool, error) {
			return addRow(payers[index], at, value)
		})
	}
	if err == nil {
		err = completeRows(rows, a.getNewestKeys(keys))
	}
	if err == nil && buildTree(rows).GetRoot() != header.PaymentsRoot {
		err = fmt.Errorf("the rows of checkpoint %d do not match its payments root: %w", number, wire.ErrMalformed)
	}
	return rows, err
}

// migrateCheckpoint migrates the next checkpoint, or deletes the legacy tables after the last one.
// The row of tableMigration has the first checkpoint that can lack its record.
func (a *Archive) migrateCheckpoint(keys *ledger.State) (isDone bool, err error) {
	value, err := a.readValue([]byte{tableMigration})
	if errors.Is(err, pebble.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	for _, archived := range a.view.Load().spans {
		for number := max(binary.BigEndian.Uint64(value), archived.first+1); number <= archived.last; number++ {
			if _, err := a.readValue(newNumberKey(tableRecords, number)); err == nil {
				continue
			} else if !errors.Is(err, pebble.ErrNotFound) {
				return false, err
			}
			rows, err := a.readLegacyRows(keys, number)
			if err != nil {
				return false, fmt.Errorf("migrate checkpoint %d: %w", number, err)
			}
			return false, a.writeBatch(nil, func(writer *rowWriter) {
				writer.setRecord(number, rows)
				writer.setRow([]byte{tableMigration}, binary.BigEndian.AppendUint64(nil, number+1))
			})
		}
	}
	return true, a.deleteLegacyTables()
}

// deleteLegacyTables flushes the deletions, so that Pebble frees the space without waiting for a full memtable.
func (a *Archive) deleteLegacyTables() error {
	err := a.writeBatch(nil, func(writer *rowWriter) {
		a.legacyMutex.Lock() // This waits for the readers of legacy rows. Later ones find a record.
		defer a.legacyMutex.Unlock()
		for _, table := range append([]byte{tableMigration}, legacyTables...) {
			writer.err = errors.Join(writer.err, writer.batch.DeleteRange([]byte{table}, []byte{table + 1}, nil))
		}
	})
	if err != nil {
		return err
	}
	a.options.Logger.Info("the archive has migrated all payments", "version", formatVersion)
	return a.database.Flush()
}

// listPossiblePayers returns the accounts that have paid, among those in the rows of tableChunks that the checkpoint of header wrote.
func (a *Archive) listPossiblePayers(header *ledger.Header) (payers []uint32, _ error) {
	accounts := make([]ledger.Account, min(ledger.AccountsPerChunk, header.AccountCount))
	for chunk := range countChunks(header) {
		value, err := a.readValue(newChunkKey(chunk, header.Number))
		if errors.Is(err, pebble.ErrNotFound) {
			continue
		}
		if clear(accounts); err == nil {
			err = applyChunkValue(accounts, value)
		}
		if err != nil {
			return nil, err
		}
		for offset, account := range accounts {
			if account.NextSequence > 0 {
				payers = append(payers, uint32(chunk*ledger.AccountsPerChunk+offset))
			}
		}
	}
	return payers, nil
}
