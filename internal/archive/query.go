package archive

import (
	"encoding/base64"
	"math"
	"slices"

	"voltra.dev/voltra/internal/lane"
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
	// IsDescending selects the newest payments, and lists the newest first. It excludes HasProofs.
	IsDescending bool
	// Cursor is the NextCursor of the previous page, or empty.
	Cursor string
	// Limit is clamped to between 1 and statement.MaxBinaryPageSize.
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
	} else if !a.confirmations.isConfirmed(period.LastCheckpoint) {
		return nil, ErrUncompared
	}
	first, last := newPosition(period.FirstCheckpoint, 0), newPosition(period.LastCheckpoint, maxLeafIndex)
	if query.Cursor != "" {
		encoded, err := base64.RawURLEncoding.DecodeString(query.Cursor)
		if err != nil || len(encoded) != positionSize || decodePosition(encoded) < first || decodePosition(encoded) > last {
			return nil, ErrCursor
		}
		if query.IsDescending {
			last = decodePosition(encoded)
		} else {
			first = decodePosition(encoded)
		}
	}
	page := &statement.Page{Range: period, Payments: []statement.Entry{}}
	account, exists := current.keys.FindIndex(&query.Address)
	if !exists {
		return page, nil
	}
	selected := selectByAccount(account)
	if query.Reference != nil {
		selected = selectByReference(account, *query.Reference)
	}
	builder := pageBuilder{records: a.newRecordReader(current.keys), page: page, hasProofs: query.HasProofs}
	defer builder.records.log.closeFile()
	rowCount, maxRowCount := 0, min(max(query.Limit, 1), statement.MaxBinaryPageSize)
	page.Payments = make([]statement.Entry, 0, maxRowCount)
	if query.IsDescending {
		var hasEarlier bool
		if first, hasEarlier, err = a.findNewestStart(selected, first, last, maxRowCount); err != nil {
			return nil, err
		} else if hasEarlier {
			page.NextCursor = encodeCursor(first - 1)
		}
	}
	err = builder.records.scanPayments(selected, first, last, maxRowCount+1, func(found foundPayment) (bool, error) {
		if rowCount++; rowCount > maxRowCount || !builder.hasCapacity(found.getNumber()) {
			page.NextCursor = encodeCursor(found.position)
			return false, nil
		}
		if found.getRow().fields.Amount == 0 && !query.HasVoids {
			return true, nil
		}
		return true, builder.addEntry(found)
	})
	if err != nil {
		return nil, err
	}
	if query.IsDescending {
		slices.Reverse(page.Payments)
	}
	return page, nil
}

func encodeCursor(next position) string {
	return base64.RawURLEncoding.EncodeToString(next.appendEncoded(nil))
}

// NewSignerCheck returns the test for the signing key of account in the newest archived snapshot (R26), or ErrLoading.
func (a *Archive) NewSignerCheck(account payment.Address) (func(key payment.Address) bool, error) {
	keys := a.view.Load().keys
	if keys == nil {
		return nil, ErrLoading
	}
	return func(key payment.Address) bool { return keys.IsSigner(&account, lane.NoIndex, &key, math.MaxUint32) }, nil
}
