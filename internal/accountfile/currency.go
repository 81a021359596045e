package accountfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"

	"voltra.dev/voltra/internal/csvfile"
)

// neutralWords do not change what a column means. Any other word can, as in "Balance (cents)" or "Email address".
var neutralWords = []string{"wallet", "account", "voltra", "opening", "initial", "starting", "in"}

func splitWords(title string) []string {
	return strings.FieldsFunc(title, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) })
}

func isCurrencyCode(word string) bool {
	_, err := currency.ParseISO(word)
	return err == nil
}

func isCurrencySymbol(value string) bool {
	symbol, size := utf8.DecodeRuneInString(value)
	return size == len(value) && unicode.Is(unicode.Sc, symbol)
}

// mapTitle removes the neutral words and the currency from the title of a column.
func mapTitle(title string) string {
	name := strings.ToLower(strings.Join(slices.DeleteFunc(splitWords(title), isCurrencyCode), ""))
	for _, word := range neutralWords { // Titles such as WalletAddress have no separator.
		name = strings.TrimPrefix(name, word)
	}
	return strings.TrimSuffix(name, "in")
}

// currencyChecker rejects balances in several currencies, because a network has one.
type currencyChecker struct {
	reader  *csvfile.Reader
	columns []currencyColumn
}

// currencyColumn is a field whose title says that it names the currency, or whose values have all been currency codes or symbols.
type currencyColumn struct {
	fieldIndex int
	isTitled   bool
	// expected is the first currency, and origin where the file has it.
	expected, origin string
}

func newCurrencyChecker(reader *csvfile.Reader) *currencyChecker {
	checker := &currencyChecker{reader: reader}
	balanceTitle := reader.GetTitle(balanceColumn)
	words := splitWords(balanceTitle)
	for index, title := range reader.GetHeader() {
		column := currencyColumn{fieldIndex: index, isTitled: strings.Contains(strings.ToLower(title), "currency")}
		if position := slices.IndexFunc(words, isCurrencyCode); position >= 0 && column.isTitled {
			column.expected, column.origin = words[position], fmt.Sprintf("the title %q", balanceTitle)
		}
		checker.columns = append(checker.columns, column)
	}
	return checker
}

func (c *currencyChecker) checkRow() error {
	c.columns = slices.DeleteFunc(c.columns, func(column currencyColumn) bool {
		value := c.reader.GetField(column.fieldIndex)
		return !column.isTitled && value != "" && !isCurrencyCode(value) && !isCurrencySymbol(value)
	})
	for index := range c.columns {
		column := &c.columns[index]
		switch value := c.reader.GetField(column.fieldIndex); {
		case value == "":
		case column.expected == "":
			column.expected, column.origin = value, fmt.Sprintf("line %d", c.reader.GetLine())
		case !strings.EqualFold(value, column.expected):
			return fmt.Errorf("line %d: column %q has %q, but %s has %q; a network has one currency, so convert the balances to it",
				c.reader.GetLine(), c.reader.GetHeader()[column.fieldIndex], value, column.origin, column.expected)
		}
	}
	return nil
}
