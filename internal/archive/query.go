package archive

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// Query selects payments of one account.
type Query struct {
	Address payment.Address
	// Period must lie within one covered range. Its bounds default to checkpoint 1 and the latest covered one.
	Period statement.Range
	// Reference, if not nil, selects the payments with that reference.
	Reference *payment.Reference
	// HasVoids also selects the voids, which consume sequence numbers. They count toward Limit either way.
	HasVoids bool
	// HasProofs adds the proof of each entry. Such a page can end before Limit.
	HasProofs bool
	// Cursor is the NextCursor of the previous page, or empty.
	Cursor string
	// Limit is clamped to between 1 and statement.MaxPageSize.
	Limit int
}

// ListPayments returns one page. A cursor is the position of the first payment of its page, so it never expires.
func (a *Archive) ListPayments(query Query) (*statement.Page, error) {
	return runGuarded(a.lifetime, a, func() (*statement.Page, error) { return a.readPage(query) })
}

func (a *Archive) readPage(query Query) (*statement.Page, error) {
	current := a.view.Load()
	period, err := current.getCoverage().ResolvePeriod(query.Period)
	if err != nil {
		return nil, err
	}
	if current.keys == nil {
		return nil, ErrLoading
	}
	start, end := appendPosition(nil, period.FirstCheckpoint, 0), appendPosition(nil, period.LastCheckpoint+1, 0)
	if query.Cursor != "" {
		position, err := base64.RawURLEncoding.DecodeString(query.Cursor)
		if err != nil || len(position) != positionSize || bytes.Compare(position, start) < 0 || bytes.Compare(position, end) >= 0 {
			return nil, ErrCursor
		}
		start = position
	}
	page := &statement.Page{Range: period, Payments: []statement.Entry{}}
	account, exists := current.keys.FindIndex(&query.Address)
	if !exists {
		return page, nil
	}
	paymentPrefix := appendIndexPrefix(nil, tablePayments, account)
	prefix := paymentPrefix
	if query.Reference != nil {
		prefix = append(appendIndexPrefix(nil, tableReferences, account), query.Reference[:]...)
	}
	rowCount, prover := 0, pageProver{archive: a, page: page}
	err = a.scanRows(slices.Concat(prefix, start), slices.Concat(prefix, end), func(key, value []byte) (_ bool, err error) {
		position := key[len(prefix):]
		number := binary.BigEndian.Uint64(position)
		if rowCount++; rowCount > min(max(query.Limit, 1), statement.MaxPageSize) || !prover.hasCapacity(number) {
			page.NextCursor = base64.RawURLEncoding.EncodeToString(position)
			return false, nil
		}
		if query.Reference != nil {
			if value, err = a.readValue(slices.Concat(paymentPrefix, position)); err != nil {
				return false, err
			}
		}
		row, err := decodePaymentRow(value)
		if err != nil || row.fields.Amount == 0 && !query.HasVoids {
			return true, err
		}
		if err := a.appendEntry(page, current.keys, account, number, &row); err != nil || !query.HasProofs {
			return true, err
		}
		return true, prover.proveLastEntry(binary.BigEndian.Uint32(position[8:]))
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (a *Archive) appendEntry(page *statement.Page, keys *ledger.State, account uint32, number uint64, row *paymentRow) error {
	fields, err := row.getFields(keys, account)
	if err != nil {
		return fmt.Errorf("a payment row of checkpoint %d: %w", number, err)
	}
	entry := statement.NewEntry(a.options.Genesis.NetworkID, number, &fields)
	if count := len(page.Payments); count > 0 && page.Payments[count-1].Checkpoint == number {
		entry.Time = page.Payments[count-1].Time
	} else if entry.Time, err = a.readTime(number); err != nil {
		return err
	}
	page.Payments = append(page.Payments, entry)
	return nil
}
