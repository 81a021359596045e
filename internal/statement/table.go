package statement

import (
	"bufio"
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"voltra.dev/voltra/payment"
)

// Values of the type column.
const (
	rowOpening = "opening"
	rowCredit  = "credit"
	rowDebit   = "debit"
	rowSelf    = "self" // a payment to the payer, which is a credit and a debit
	rowClosing = "closing"
)

const outputBufferBytes = 256 << 10

// table writes a statement as RFC 4180 CSV. No cell is text from the archive, and none has a sign, so
// none starts a spreadsheet formula. Hex cells start with 0x, so that they are not converted to numbers.
type table struct {
	writer  *csv.Writer
	address payment.Address
	// timeCell is the time of the checkpoint of the last entry.
	checkpoint uint64
	timeCell   string
}

func newTable(output io.Writer, address payment.Address) *table {
	t := &table{writer: csv.NewWriter(bufio.NewWriterSize(output, outputBufferBytes)), address: address}
	t.writer.UseCRLF = true
	t.writeRow("type", "checkpoint", "time_utc", "credit_minor", "debit_minor", "balance_minor", "counterparty", "reference", "payment_id", "snapshot_root")
	return t
}

func (t *table) writeRow(cells ...string) {
	_ = t.writer.Write(cells) // the writer keeps its first error for flushRows
}

func formatInteger(value uint64) string { return strconv.FormatUint(value, 10) }

func formatTime(value time.Time) string { return value.UTC().Format(time.DateTime) }

func (t *table) writeBalance(rowType string, balance *Balance) {
	t.writeRow(rowType, formatInteger(balance.Checkpoint), formatTime(balance.Time), "", "", formatInteger(balance.Balance),
		"", "", "", "0x"+balance.SnapshotRoot.String())
}

func (t *table) writeEntry(entry *Entry) error {
	rowType, counterparty, credit, debit := rowSelf, t.address, formatInteger(entry.Amount), formatInteger(entry.Amount)
	if entry.Payer != t.address {
		rowType, counterparty, debit = rowCredit, entry.Payer, ""
	} else if entry.Payee != t.address {
		rowType, counterparty, credit = rowDebit, entry.Payee, ""
	}
	if entry.Checkpoint != t.checkpoint {
		t.checkpoint, t.timeCell = entry.Checkpoint, formatTime(entry.Time)
	}
	t.writeRow(rowType, formatInteger(entry.Checkpoint), t.timeCell, credit, debit, "",
		counterparty.String(), "0x"+entry.Reference.String(), "0x"+entry.PaymentID.String(), "")
	return nil
}

func (t *table) flushRows() error {
	t.writer.Flush()
	return t.writer.Error()
}
