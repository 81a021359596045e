package statement

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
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
}

func newVerificationError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrVerification, fmt.Errorf(format, arguments...))
}

// exporter holds the progress of one Export.
type exporter struct {
	network *genesis.Genesis
	source  Source
	summary Summary
	// nextSequence is the sequence number that the next debit must have.
	nextSequence uint64
	// latest is the checkpoint of the last entry, and seenIDs holds the entries of that checkpoint.
	latest  Balance
	seenIDs map[payment.ID]bool
}

// Export writes the statement of address for period to output as CSV. The output is valid only if the error is nil.
func Export(ctx context.Context, network *genesis.Genesis, source Source, address payment.Address, period Range, output io.Writer) (*Summary, error) {
	if period.FirstCheckpoint == 0 || period.FirstCheckpoint > period.LastCheckpoint {
		return nil, fmt.Errorf("the period from checkpoint %d to %d is empty or starts before checkpoint 1", period.FirstCheckpoint, period.LastCheckpoint)
	}
	e := &exporter{network: network, source: source, summary: Summary{Address: address}, seenIDs: make(map[payment.ID]bool)}
	if err := e.proveBalances(ctx, period); err != nil {
		return nil, err
	}
	table := newTable(output, address)
	table.writeBalance(rowOpening, &e.summary.Opening)
	for cursor, isLast := "", false; !isLast; {
		page, err := source.ListPayments(ctx, address, period, cursor)
		if err != nil {
			return nil, err
		}
		if cursor, isLast = page.NextCursor, page.NextCursor == ""; !isLast && len(page.Payments) == 0 {
			return nil, newVerificationError("a page without payments has a next cursor")
		}
		for index := range page.Payments {
			if err := e.addEntry(&page.Payments[index]); err != nil {
				return nil, err
			}
			if page.Payments[index].Amount > 0 { // A void only accounts for its sequence number.
				table.writeEntry(&page.Payments[index])
			}
		}
	}
	if err := e.checkTotals(); err != nil {
		return nil, err
	}
	table.writeBalance(rowClosing, &e.summary.Closing)
	return &e.summary, table.flushRows()
}

// fetchSnapshot returns the archive's answer for snapshot number, with its header, which a quorum has certified (R12).
func fetchSnapshot(ctx context.Context, network *genesis.Genesis, source Source, address payment.Address, number uint64) (*ledger.Header, []byte, error) {
	answer, err := source.ProveBalance(ctx, address, number)
	if err != nil {
		return nil, nil, err
	}
	header, err := ledger.DecodeHeader(answer.Header)
	if err != nil {
		return nil, nil, newVerificationError("header of snapshot %d: %w", number, err)
	}
	if header.NetworkID != network.NetworkID || header.Number != number {
		return nil, nil, newVerificationError("the header is of snapshot %d of network %s, expected snapshot %d of network %s",
			header.Number, header.NetworkID, number, network.NetworkID)
	}
	verifier := keyring.New([32]byte{}, network.GetPublicKeys())
	if err := receipt.VerifyHeader(network.NetworkID, network.Parameters.Quorum, verifier, header, answer.Certificate); err != nil {
		return nil, nil, newVerificationError("snapshot %d: %w", number, err)
	}
	return header, answer.Proof, nil
}

func newBalance(header *ledger.Header, account ledger.Account) Balance {
	return Balance{
		Checkpoint: header.Number, Time: time.UnixMilli(int64(header.TimeMillis)).UTC(), SnapshotRoot: header.ComputeRoot(),
		Account: payment.Account{Balance: account.Balance, NextSequence: account.NextSequence},
	}
}

func (e *exporter) proveBalances(ctx context.Context, period Range) error {
	closingHeader, proof, err := fetchSnapshot(ctx, e.network, e.source, e.summary.Address, period.LastCheckpoint)
	if err != nil {
		return err
	}
	if len(proof) == 0 {
		return fmt.Errorf("the archive reports that account %s does not exist at checkpoint %d", e.summary.Address, period.LastCheckpoint)
	}
	closing, accountIndex, err := ledger.VerifyAccountProof(closingHeader, &e.summary.Address, proof)
	if err != nil {
		return newVerificationError("closing balance: %w", err)
	}
	openingHeader, proof, err := fetchSnapshot(ctx, e.network, e.source, e.summary.Address, period.FirstCheckpoint-1)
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
	e.nextSequence, e.latest = opening.NextSequence, e.summary.Opening
	return nil
}

func (e *exporter) addEntry(entry *Entry) error {
	summary := &e.summary
	if entry.Checkpoint != e.latest.Checkpoint {
		clear(e.seenIDs)
	}
	isDebit, isCredit := entry.Payer == summary.Address, entry.Payee == summary.Address
	var problem string
	switch {
	case entry.PaymentID != entry.ComputeID(e.network.NetworkID):
		problem = "its fields do not match its ID"
	case !isDebit && !isCredit || entry.Amount == 0 && isDebit != isCredit:
		problem = "it does not change the account"
	case entry.Checkpoint <= summary.Opening.Checkpoint || entry.Checkpoint > summary.Closing.Checkpoint || entry.Time.After(summary.Closing.Time):
		problem = "it is outside the period"
	case entry.Checkpoint < e.latest.Checkpoint || entry.Time.Before(e.latest.Time) || e.seenIDs[entry.PaymentID]:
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
	e.latest.Checkpoint, e.latest.Time, e.seenIDs[entry.PaymentID] = entry.Checkpoint, entry.Time, true
	if entry.Amount > 0 {
		summary.PaymentCount++
	}
	return nil
}

func (e *exporter) checkTotals() error {
	summary := &e.summary
	if e.nextSequence != summary.Closing.NextSequence {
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
