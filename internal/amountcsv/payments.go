package amountcsv

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"voltra.dev/voltra/internal/csvfile"
	"voltra.dev/voltra/payment"
)

const (
	referenceColumn = AmountColumn + 1
	// MaxPaymentCount bounds the memory of a list.
	MaxPaymentCount = 1_000_000
	// referenceDomain is the prefix of the bytes from which a reference is computed for a row that has none in hex.
	referenceDomain = "voltra/row/1"
	// maxExactInteger is the highest number of which a spreadsheet keeps every digit.
	maxExactInteger = 999_999_999_999_999
	dateWords       = `(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?|[ap]m)`
)

var (
	// numberPattern matches what a spreadsheet can make of a number or a date.
	numberPattern = regexp.MustCompile(`^\+?\d[\d.,/:'\x{a0}\x{202f}\x{2019} -]*([eE][+-]?\d{1,3})?$`)
	// convertedPattern matches text that a spreadsheet can take for a formula, a number, or an English date or time of day.
	convertedPattern = regexp.MustCompile(`(?i)^[-+=]|^[($.][\d.,) -]*$|^[\d., ]+%$|^(\d[\d.,/: -]*` + dateWords + `[\d.,/: -]*|` + dateWords + `[.,/ -]*\d[\d.,/: -]*)( ?[ap]m)?$`)
	uuidPattern      = regexp.MustCompile(`^\w{8}(-\w{4}){3}-\w{12}$`)
	// payeePattern also matches a mistyped address, whose row a quote can hide as well.
	payeePattern = regexp.MustCompile(`\w{32}`)
	// textPattern admits only text that every encoding keeps.
	textPattern = regexp.MustCompile(`^[ -~]{1,200}$`)
)

var errUnstableReference = errors.New(`a spreadsheet can change this value; use an integer of up to 15 digits or a UUID with hyphens, or start it with a word such as "ref"`)

// ListedPayment is one row of a PaymentList. Its request has no expiry.
type ListedPayment struct {
	Line    int
	Request payment.Request
	// IsLiteral means that the row has its reference as a UUID or as 32 hex digits.
	IsLiteral bool
}

// quotePrefixes are the only apostrophes and spaces that parseReference accepts before a literal reference.
var quotePrefixes = []string{"'", "' ", "''"}

// ListQuotedRequests returns the only other requests that a literal row can have had. No spreadsheet computes
// such a reference, but one can remove the apostrophes that have marked it as text.
func (p *ListedPayment) ListQuotedRequests() (requests []payment.Request) {
	for _, text := range listLiteralForms(p.Request.Reference) {
		for _, prefix := range quotePrefixes {
			requests = append(requests, payment.Request{Payee: p.Request.Payee, Amount: p.Request.Amount, Reference: computeReference(prefix + text)})
		}
	}
	return requests
}

func listLiteralForms(reference payment.Reference) []string {
	text := reference.String()
	return []string{text, text[:8] + "-" + text[8:12] + "-" + text[12:16] + "-" + text[16:20] + "-" + text[20:]}
}

// PaymentList is the content of a CSV file of payments.
type PaymentList struct {
	Payments []ListedPayment
	Total    uint64
	// Ambiguity is that of Table.
	Ambiguity string
}

// ReadPayments reads a CSV file with the columns "payee", "amount" and "reference".
func ReadPayments(input io.Reader) (*PaymentList, error) {
	reader, err := csvfile.NewReader(input, []string{"payee", "amount", "reference"})
	if err != nil {
		return nil, err
	}
	list, table, lines := &PaymentList{}, NewTable(reader, "payment"), map[payment.Request]int{}
	for {
		var request payment.Request
		if request.Payee, request.Amount, err = table.ReadEntry(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := reader.CheckQuotes(payeePattern); err != nil {
			return nil, err
		}
		request.Reference, err = parseReference(reader)
		switch {
		case err != nil:
			return nil, err
		case request.Amount == 0 || request.Amount > math.MaxUint64-list.Total:
			return nil, reader.WrapError(AmountColumn, errors.New("expected at least 0.01, and a total below 2^64 minor units"))
		case lines[request] != 0:
			return nil, fmt.Errorf("line %d has the payee, the amount and the reference of line %d, so it would not be paid; remove it, or give it its own reference", reader.GetLine(), lines[request])
		case len(list.Payments) == MaxPaymentCount:
			return nil, fmt.Errorf("line %d: the file has more than %d payments", reader.GetLine(), MaxPaymentCount)
		}
		lines[request], list.Total = reader.GetLine(), list.Total+request.Amount
		isLiteral := slices.Contains(listLiteralForms(request.Reference), strings.ToLower(reader.GetText(referenceColumn)))
		list.Payments = append(list.Payments, ListedPayment{reader.GetLine(), request, isLiteral})
	}
	if list.Ambiguity = table.Ambiguity; len(list.Payments) == 0 {
		return nil, errors.New("the file has no payment")
	}
	return list, nil
}

// parseReference rejects the values that most spreadsheets change. The caller of ReadPayments detects any other change by the payee and the amount.
func parseReference(reader *csvfile.Reader) (reference payment.Reference, err error) {
	text := reader.GetText(referenceColumn)
	switch isNumber := numberPattern.MatchString(text) && !uuidPattern.MatchString(text); {
	case !isNumber && reference.UnmarshalText([]byte(strings.ReplaceAll(text, "-", ""))) == nil:
		if reference == (payment.Reference{}) {
			return reference, reader.WrapError(referenceColumn, errors.New("is all zeros, which identifies no payment"))
		}
		return reference, nil
	case isNumber:
		number, err := reader.ParseInteger(referenceColumn)
		if err != nil || number > maxExactInteger {
			return reference, reader.WrapError(referenceColumn, errUnstableReference)
		}
		text = strconv.FormatUint(number, 10)
	case convertedPattern.MatchString(text), hasUnlistedQuotePrefix(text):
		return reference, reader.WrapError(referenceColumn, errUnstableReference)
	case !textPattern.MatchString(text):
		return reference, reader.WrapError(referenceColumn, errors.New("expected 1 to 200 ASCII characters, with which a repeated command recognizes the row"))
	}
	return computeReference(text), nil
}

// hasUnlistedQuotePrefix reports whether text is a literal reference after a prefix that quotePrefixes lacks.
func hasUnlistedQuotePrefix(text string) bool {
	unquoted := strings.TrimLeft(text, "' ")
	isLiteral := new(payment.Reference).UnmarshalText([]byte(strings.ReplaceAll(unquoted, "-", ""))) == nil
	return isLiteral && !slices.Contains(quotePrefixes, strings.TrimSuffix(text, unquoted))
}

func computeReference(text string) payment.Reference {
	digest := sha256.Sum256([]byte(referenceDomain + strings.ToLower(strings.Join(strings.Fields(text), " "))))
	return payment.Reference(digest[:])
}
