package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// rebuildApplied returns the payments of the checkpoint of header from the rows of their payers. It serves an
// archive of format version 1 before migrateRows has written tableLeaves, which a full disk prevents.
func (a *Archive) rebuildApplied(keys *ledger.State, header *ledger.Header) ([]payment.Payment, error) {
	payers, err := a.listPossiblePayers(header)
	applied, foundCount := make([]payment.Payment, header.PaymentCount), 0
	for index := 0; index < len(payers) && err == nil; index++ {
		prefix := slices.Clip(appendIndexPrefix(nil, tablePayments, payers[index]))
		err = a.scanRows(appendPosition(prefix, header.Number, 0), appendPosition(prefix, header.Number, header.PaymentCount), func(key, value []byte) (bool, error) {
			row, err := decodePaymentRow(value)
			if err == nil && row.roles&rolePayer != 0 {
				applied[binary.BigEndian.Uint32(key[len(key)-4:])], err = row.getFields(keys, payers[index])
				foundCount++
			}
			return true, err
		})
	}
	if err == nil && foundCount != len(applied) {
		err = fmt.Errorf("checkpoint %d has %d rows of payers, expected %d: %w", header.Number, foundCount, len(applied), wire.ErrMalformed)
	}
	return applied, err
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
