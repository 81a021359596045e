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
	signTitlePattern = regexp.MustCompile(`(?i)^\s*(sign|\+ ?/ ?-|s(oll)? ?/ ?h(aben)?|cdtdbtind|(d|dr|debit) ?/ ?(c|cr|credit)|(c|cr|credit) ?/ ?(d|dr|debit)|dr[ _]?cr|cr[ _]?dr)( indicator| flag| code)?\s*$`)
	positiveSigns    = []string{"", "+", "1", "+1", "c", "cr", "crdt", "credit", "h", "haben", "positive", "plus"}
	// honorificTitlePattern matches the title of a column in which "Dr" is a doctor.
	honorificTitlePattern = regexp.MustCompile(`(?i)t[ií]t(le|el|re|ulo|olo)|salutation|prefix|honorific|anrede|degree`)
	// signPairs omits "credit" and "debit", which can be the types of cards.
	signPairs = [...]struct{ positive, negative string }{{"+", "-"}, {"+", "−"}, {"+", "dr"}, {"+", "debit"}, {"cr", "dr"}, {"cr", "debit"}}
)

// signColumn holds signs if its title says so, or if it has both values of one of signPairs.
// Without other text, "Dr" suffices, and so does any negative value if the column has no title.
type signColumn struct {
	// otherValueErr is about the first value that is not one of positiveSigns.
	otherValueErr error
	negativeErrs  [len(signPairs)]error
	hasPositive   [len(signPairs)]bool
	hasOtherText  bool
}

func (c *signColumn) recordField(reader *csvfile.Reader, index int) {
	value := strings.TrimSuffix(reader.GetField(index), ".")
	isValue := func(sign string) bool { return strings.EqualFold(sign, value) }
	newError := func() error {
		return fmt.Errorf("line %d: column %q has %q, but no balance can be negative; remove the column if it is not the sign of the balances",
			reader.GetLine(), reader.GetHeader()[index], value)
	}
	isSign := slices.ContainsFunc(positiveSigns, isValue)
	if c.otherValueErr == nil && !isSign {
		c.otherValueErr = newError()
	}
	for pairIndex, pair := range signPairs {
		isSign = isSign || isValue(pair.negative)
		c.hasPositive[pairIndex] = c.hasPositive[pairIndex] || isValue(pair.positive)
		if c.negativeErrs[pairIndex] == nil && isValue(pair.negative) {
			c.negativeErrs[pairIndex] = newError()
		}
	}
	c.hasOtherText = c.hasOtherText || !isSign
}

func (c *signColumn) checkColumn(title string) error {
	if signTitlePattern.MatchString(title) {
		return c.otherValueErr
	}
	for pairIndex, err := range c.negativeErrs {
		isSufficient := strings.TrimSpace(title) == "" || signPairs[pairIndex].negative == "dr" && !honorificTitlePattern.MatchString(title)
		if err != nil && (c.hasPositive[pairIndex] || isSufficient && !c.hasOtherText) {
			return err
		}
	}
	return nil
}
