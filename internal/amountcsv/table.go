// Package amountcsv reads CSV files of addresses and amounts: opening balances, and lists of payments.
package amountcsv

import (
	"cmp"
	"errors"
	"io"
	"strings"

	"voltra.dev/voltra/internal/csvfile"
	"voltra.dev/voltra/payment"
)

// These are the first two required columns of the reader of a Table.
const (
	addressColumn = iota
	AmountColumn
)

// Table reads the address and the amount of each row.
type Table struct {
	// Ambiguity describes the first part of the file so far that can change the meaning of the amounts, or is empty.
	// The caller must then compare their sum with an independent source.
	Ambiguity string
	reader    *csvfile.Reader
	noun      string
	marks     decimalMarks
}

// NewTable takes a reader that has read no row. Messages call an amount "a " + noun.
func NewTable(reader *csvfile.Reader, noun string) *Table {
	return &Table{Ambiguity: findHeaderAmbiguity(reader, noun), reader: reader, noun: noun}
}

// ReadEntry advances the reader. The amount is in minor units. Earlier results are valid only once the error is io.EOF.
func (t *Table) ReadEntry() (address payment.Address, amount uint64, err error) {
	if err = t.reader.ReadRow(); errors.Is(err, io.EOF) {
		return address, 0, cmp.Or(t.marks.checkFile(), err)
	} else if err != nil {
		return address, 0, err
	}
	if address, err = payment.ParseAddress(t.reader.GetText(addressColumn)); err != nil {
		return address, 0, t.reader.WrapError(addressColumn, err)
	}
	if amount, err = parseAmount(t.reader); err != nil {
		return address, 0, err
	}
	if t.marks.recordRow(t.reader); t.Ambiguity == "" {
		t.Ambiguity = findRowAmbiguity(t.reader, t.noun)
	}
	return address, amount, nil
}

// parseAmount accepts zero, unlike payment.ParseAmount, because a shop can open with an empty account.
func parseAmount(reader *csvfile.Reader) (uint64, error) {
	text, fraction, err := reader.SplitDecimal(AmountColumn)
	if err != nil || strings.Trim(text+fraction, "0") == "" {
		return 0, err
	}
	if strings.ContainsAny(reader.GetText(AmountColumn), "eE") {
		return 0, reader.WrapError(AmountColumn, errors.New("scientific notation can drop digits; format the column as a number with two decimal places"))
	}
	if fraction != "" {
		text += "." + fraction
	}
	amount, err := payment.ParseAmount(text)
	if err != nil {
		return 0, reader.WrapError(AmountColumn, err)
	}
	return amount, nil
}
