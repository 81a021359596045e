package main

// A spreadsheet can rewrite almost any text, and a row is known only by its reference. So the command does not predict those changes:
// it asks before it pays a new reference whose payee and amount the wallet has paid under a reference that the list lacks.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/amountcsv"
	"voltra.dev/voltra/payment"
)

const codeListUnconfirmed = "list_unconfirmed"

// computeListDigest covers the references, so that a confirmation does not apply to a list that was saved since.
func computeListDigest(requests []payment.Request) string {
	hash := sha256.New()
	for _, request := range requests {
		hash.Write(append(binary.BigEndian.AppendUint64(request.Payee[:], request.Amount), request.Reference[:]...))
	}
	return fmt.Sprintf("%.6x", hash.Sum(nil))
}

// checkRepeatedRows returns a *client.DeclinedError if list can be a saved form of an earlier one, unless confirmedDigest is its digest.
func checkRepeatedRows(wallet *client.Wallet, list *amountcsv.PaymentList, confirmedDigest string) error {
	requests := make([]payment.Request, len(list.Payments))
	for index, row := range list.Payments {
		requests[index] = row.Request
	}
	digest := computeListDigest(requests)
	if strings.EqualFold(digest, confirmedDigest) {
		return nil
	}
	similar, err := wallet.FindSimilarPayments(requests)
	if err != nil {
		return err
	}
	var repeatedIndexes []int
	for index, row := range list.Payments {
		isRepeated := similar[index] != nil
		if isRepeated && row.IsLiteral {
			if isRepeated, err = wallet.HasPayment(row.ListQuotedRequests()...); err != nil {
				return err
			}
		}
		if isRepeated {
			repeatedIndexes = append(repeatedIndexes, index)
		}
	}
	if len(repeatedIndexes) == 0 {
		return nil
	}
	row, earlier := list.Payments[repeatedIndexes[0]], similar[repeatedIndexes[0]]
	return &client.DeclinedError{Code: codeListUnconfirmed, Detail: fmt.Sprintf(
		"%d of %d rows have the payee and the amount of an earlier payment with another reference, as after a spreadsheet has changed the references. "+
			"The first is line %d, whose earlier payment has the expiry %s. If all of them are further payments, repeat the command with --confirm-new-list %s",
		len(repeatedIndexes), len(requests), row.Line, payment.FormatTime(earlier.ExpiresAt), digest)}
}
