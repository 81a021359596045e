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
	signTitlePattern = regexp.MustCompile(`(?i)^\s*(sign|\+ ?/ ?-|s ?/ ?h|cdtdbtind|(d|dr|debit) ?/ ?(c|cr|credit)|(c|cr|credit) ?/ ?(d|dr|debit)|dr[ _]?cr|cr[ _]?dr)( indicator| flag| code)?\s*$`)
	positiveSigns    = []string{"", "+", "1", "+1", "c", "cr", "crdt", "credit", "h", "positive", "plus"}
	// signPairs omits "credit" and "debit", which can be the types of cards.
	signPairs = [...]struct{ positive, negative string }{{"+", "-"}, {"+", "−"}, {"+", "dr"}, {"+", "debit"}, {"cr", "dr"}, {"cr", "debit"}}
)

// signColumn holds signs if its title says so, or if it has both values of one of signPairs.
type signColumn struct {
	// otherValueErr is about the first value that is not one of positiveSigns.
	otherValueErr error
	negativeErrs  [len(signPairs)]error
	hasPositive   [len(signPairs)]bool
}

func (c *signColumn) recordField(reader *csvfile.Reader, index int) {
	value := strings.TrimSuffix(reader.GetField(index), ".")
	isValue := func(sign string) bool { return strings.EqualFold(sign, value) }
	newError := func() error {
		return fmt.Errorf("line %d: column %q has %q, but no balance can be negative; remove the column if it is not the sign of the balances",
			reader.GetLine(), reader.GetHeader()[index], value)
	}
	if c.otherValueErr == nil && !slices.ContainsFunc(positiveSigns, isValue) {
		c.otherValueErr = newError()
	}
	for pairIndex, pair := range signPairs {
		c.hasPositive[pairIndex] = c.hasPositive[pairIndex] || isValue(pair.positive)
		if c.negativeErrs[pairIndex] == nil && isValue(pair.negative) {
			c.negativeErrs[pairIndex] = newError()
		}
	}
}

func (c *signColumn) checkColumn(title string) error {
	if signTitlePattern.MatchString(title) {
		return c.otherValueErr
	}
	for pairIndex, err := range c.negativeErrs {
		if err != nil && c.hasPositive[pairIndex] {
			return err
		}
	}
	return nil
}
