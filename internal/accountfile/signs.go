package accountfile

// Accounting programs can export the sign of a balance in a column of its own.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"voltra.dev/voltra/internal/csvfile"
)

var (
	signTitlePattern = regexp.MustCompile(`(?i)^\s*(sign|\+ ?/ ?-|(d|dr|debit) ?/ ?(c|cr|credit)|(c|cr|credit) ?/ ?(d|dr|debit)|dr[ _]?cr|cr[ _]?dr)\s*$`)
	negativeSigns    = []string{"-", "−", "dr", "debit"}
	// positiveSigns omits "credit", because a column with that and "debit" can hold the types of cards.
	positiveSigns = []string{"+", "cr"}
)

// signColumn holds signs if its title says so, or if it has a positive and a negative one.
type signColumn struct {
	negativeErr     error
	hasPositiveSign bool
}

func (c *signColumn) recordField(reader *csvfile.Reader, index int) {
	value := strings.TrimSuffix(reader.GetField(index), ".")
	isValue := func(sign string) bool { return strings.EqualFold(sign, value) }
	c.hasPositiveSign = c.hasPositiveSign || slices.ContainsFunc(positiveSigns, isValue)
	if c.negativeErr == nil && slices.ContainsFunc(negativeSigns, isValue) {
		c.negativeErr = fmt.Errorf("line %d: column %q has %q, but no balance can be negative; remove the column if it is not the sign of the balances",
			reader.GetLine(), reader.GetHeader()[index], value)
	}
}

func (c *signColumn) checkColumn(title string) error {
	if c.hasPositiveSign || signTitlePattern.MatchString(title) {
		return c.negativeErr
	}
	return nil
}
