package statement

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"time"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// ErrVerification reports an answer of the archive that contradicts the certified snapshots.
var ErrVerification = errors.New("statement verification failed")

// Balance is an account in a certified snapshot.
type Balance struct {
	Checkpoint   uint64       `json:"checkpoint"`
	Time         time.Time    `json:"time"`
	SnapshotRoot payment.Hash `json:"snapshot_root"`
	payment.Account
}

// Summary holds the verified totals of a statement: Opening.Balance + Credits - Debits = Closing.Balance.
type Summary struct {
	Address      payment.Address `json:"address"`
	Opening      Balance         `json:"opening"`
	Closing      Balance         `json:"closing"`
	Credits      uint64          `json:"credits,string"`
	Debits       uint64          `json:"debits,string"`
	PaymentCount int             `json:"payment_count"`
	// IsOpen is Period.IsOpen.
	IsOpen bool `json:"open"`

	closingHeader *ledger.Header
}

// GetClosingHeader returns the verified header of summary.Closing, which renews the trust periods (R22).
func GetClosingHeader(summary *Summary) *ledger.Header { return summary.closingHeader }

func newVerificationError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrVerification, fmt.Errorf(format, arguments...))
}

// exporter holds the progress of one Export. Every entry is proven to be applied, and is distinct. So the sequence numbers
// prove that no debit is missing, and then the balances prove that no credit is, because each has a positive amount.
type exporter struct {
	headers headerVerifier
	source  Source
	summary Summary
	nodes   merkle.NodeCache
	// nextSequence is the sequence number that the next debit must have.
	nextSequence uint64
	// lastCheckpoint and lastLeafIndex are the position of the last entry.
	lastCheckpoint uint64
	lastLeafIndex  uint32
}

// rowWriter receives the verified rows of a period. They are complete only if verifyPeriod succeeds.
type rowWriter interface {
	writeBalance(rowType string, balance *Balance)
	writeEntry(entry *Entry) error
}

// Export writes the statement of address for period to output as CSV. The output is valid only if the error is nil.
func Export(ctx context.Context, network *trust.Chain, source Source, address payment.Address, period Range, output io.Writer) (*Summary, error) {
	table := newTable(output, address)
	summary, err := verifyPeriod(ctx, network, source, address, period, table)
	if err != nil {
		return nil, err
	}
	return summary, table.flushRows()
}

func verifyPeriod(ctx context.Context, network *trust.Chain, source Source, address payment.Address, period Range, output rowWriter) (*Summary, error) {
	if period.FirstCheckpoint == 0 || period.FirstCheckpoint-1 > period.LastCheckpoint {
		return nil, fmt.Errorf("the period from checkpoint %d to %d is reversed or starts before checkpoint 1", period.FirstCheckpoint, period.LastCheckpoint)
	}
	e := &exporter{headers: headerVerifier{network}, source: source, summary: Summary{Address: address}}
	if err := e.proveBalances(ctx, period); err != nil {
		return nil, err
	}
	output.writeBalance(rowOpening, &e.summary.Opening)
	if err := e.addPages(ctx, period, output); err != nil {
		return nil, err
	}
	if err := e.checkTotals(); err != nil {
		return nil, err
	}
	output.writeBalance(rowClosing, &e.summary.Closing)
	return &e.summary, nil
}

func newBalance(header *ledger.Header, account ledger.Account) Balance {
	return Balance{
		Checkpoint: header.Number, Time: convertMillis(header.TimeMillis), SnapshotRoot: header.ComputeRoot(),
		Account: payment.Account{Balance: account.Balance, NextSequence: account.NextSequence},
	}
}

func (e *exporter) proveBalances(ctx context.Context, period Range) error {
	closingHeader, proof, err := e.headers.fetchSnapshot(ctx, e.source, e.summary.Address, period.LastCheckpoint)
	if err != nil {
		return err
	}
	if len(proof) == 0 {
		return fmt.Errorf("%w: %s at checkpoint %d", ErrNoAccount, e.summary.Address, period.LastCheckpoint)
	}
	closing, accountIndex, err := ledger.VerifyAccountProof(closingHeader, &e.summary.Address, proof)
	if err != nil {
		return newVerificationError("closing balance: %w", err)
	}
	openingHeader, proof, err := e.headers.fetchSnapshot(ctx, e.source, e.summary.Address, period.FirstCheckpoint-1)
	if err != nil {
		return err
	}
	// Indexes are permanent, so an index beyond the opening snapshot proves that the account did not exist in it.
	var opening ledger.Account
	if accountIndex < openingHeader.AccountCount {
		if opening, _, err = ledger.VerifyAccountProof(openingHeader, &e.summary.Address, proof); err != nil {
			return newVerificationError("opening balance: %w", err)
		}
	}
	e.summary.Opening, e.summary.Closing = newBalance(openingHeader, opening), newBalance(closingHeader, closing)
	e.summary.closingHeader, e.nextSequence = closingHeader, opening.NextSequence
	return nil
}

// addPages fetches the next page while it verifies the previous one.
func (e *exporter) addPages(ctx context.Context, period Range, output rowWriter) error {
	group, ctx := errgroup.WithContext(ctx)
	pages, address := make(chan *Page), e.summary.Address
	group.Go(func() error {
		defer close(pages)
		for cursor, isLast := "", period.FirstCheckpoint > period.LastCheckpoint; !isLast; {
			page, err := e.source.ListPayments(ctx, address, period, cursor)
			if err != nil {
				return err
			}
			if cursor, isLast = page.NextCursor, page.NextCursor == ""; !isLast && len(page.Payments) == 0 {
				return newVerificationError("a page without payments has a next cursor")
			}
			select {
			case pages <- page:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for page := range pages {
			if err := e.addPage(page, output); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (e *exporter) addPage(page *Page, output rowWriter) (err error) {
	var header *ledger.Header
	remainingHeaders := page.Checkpoints
	for index := range page.Payments {
		entry := &page.Payments[index]
		if header == nil || header.Number != entry.Checkpoint {
			if len(remainingHeaders) == 0 {
				return newVerificationError("a page lacks the header of checkpoint %d; an archive of an earlier release sends none", entry.Checkpoint)
			}
			if header, err = e.headers.verifyHeader(remainingHeaders[0], entry.Checkpoint); err != nil {
				return err
			}
			remainingHeaders = remainingHeaders[1:]
		}
		if err := e.addEntry(entry, header); err != nil {
			return err
		}
		if entry.Amount == 0 { // A void only accounts for its sequence number.
			continue
		}
		if err := output.writeEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

// addEntry verifies entry against the certified header of its checkpoint, and adds it to the totals.
func (e *exporter) addEntry(entry *Entry, header *ledger.Header) error {
	summary := &e.summary
	isDebit, isCredit := entry.Payer == summary.Address, entry.Payee == summary.Address
	fields, err := entry.GetFields()
	var problem string
	switch {
	case err != nil || entry.PaymentID != fields.ComputeID(header.NetworkID):
		problem = "its fields do not match its ID"
	case !isDebit && !isCredit || entry.Amount == 0 && isDebit != isCredit:
		problem = "it does not change the account"
	case entry.Checkpoint <= summary.Opening.Checkpoint || entry.Checkpoint > summary.Closing.Checkpoint:
		problem = "it is outside the period"
	case entry.Proof == nil || !receipt.IsPathValid(&e.nodes, header, fields.HashLeaf(entry.PaymentID), entry.Proof.LeafIndex, entry.Proof.Path):
		problem = "it has no valid Merkle path to the payments root of that checkpoint"
	case !entry.Time.Equal(convertMillis(header.TimeMillis)):
		problem = "its time is not that of the checkpoint"
	case entry.Checkpoint < e.lastCheckpoint || entry.Checkpoint == e.lastCheckpoint && entry.Proof.LeafIndex <= e.lastLeafIndex:
		problem = "it is repeated or out of order"
	case isDebit && entry.Sequence != e.nextSequence:
		problem = fmt.Sprintf("its sequence number is %d, expected %d", entry.Sequence, e.nextSequence)
	}
	var creditCarry, debitCarry uint64
	if isCredit {
		summary.Credits, creditCarry = bits.Add64(summary.Credits, entry.Amount, 0)
	}
	if isDebit {
		summary.Debits, debitCarry = bits.Add64(summary.Debits, entry.Amount, 0)
		e.nextSequence++
	}
	if problem != "" {
		return newVerificationError("payment %s of checkpoint %d: %s", entry.PaymentID, entry.Checkpoint, problem)
	}
	if creditCarry+debitCarry > 0 {
		return fmt.Errorf("the credits or debits up to checkpoint %d exceed 64 bits; export a shorter period", entry.Checkpoint)
	}
	e.lastCheckpoint, e.lastLeafIndex = entry.Checkpoint, entry.Proof.LeafIndex
	if entry.Amount > 0 {
		summary.PaymentCount++
	}
	return nil
}

func (e *exporter) checkTotals() error {
	summary := &e.summary
	// A key record has no debits, and its sequence number is a mark.
	if recordType, _ := summary.Address.ParseKeyRecord(); recordType == 0 && e.nextSequence != summary.Closing.NextSequence {
		return newVerificationError("the debits end before sequence number %d, expected %d", e.nextSequence, summary.Closing.NextSequence)
	}
	incoming, incomingCarry := bits.Add64(summary.Opening.Balance, summary.Credits, 0)
	outgoing, outgoingCarry := bits.Add64(summary.Closing.Balance, summary.Debits, 0)
	if incoming != outgoing || incomingCarry != outgoingCarry {
		return newVerificationError("opening balance %d + credits %d - debits %d is not the closing balance %d",
			summary.Opening.Balance, summary.Credits, summary.Debits, summary.Closing.Balance)
	}
	return nil
}
