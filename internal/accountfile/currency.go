package accountfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/width"

	"voltra.dev/voltra/internal/csvfile"
)

const (
	wholeUnitsRule = "balances are in whole units such as 3.50"
	// maxCurrencyBytes exceeds the length of every value that isCurrency accepts.
	maxCurrencyBytes = 16
)

var (
	symbolPattern        = regexp.MustCompile(`^[A-Za-z]{0,3}\p{Sc}$`)
	titleSymbolPattern   = regexp.MustCompile(`[\p{Sc}%‰]`)
	currencyTitlePattern = regexp.MustCompile(`(?i)currency|\bccy\b`)
	// subunitPattern matches the fractions of a unit. GBp and GBX are pence.
	subunitPattern = regexp.MustCompile(`^([¢￠₥₰%‰]|GBp|(?i:gbx|ct|(euro|\w+ )?cents?|pence|minor( units?)?))$`)
	// Codes of countries, states and languages resemble those of currencies, as FR, CT and CHE do.
	regionCodePattern  = regexp.MustCompile(`^[A-Z]{2}$`)
	regionTitlePattern = regexp.MustCompile(`(?i)\b(country|nationality|state|province|region|zone|language|locale)s?\b`)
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

// getCurrencySymbols returns the local symbol of each ISO 4217 code, both in lower case. Several codes can share a symbol.
var getCurrencySymbols = sync.OnceValue(func() map[string]string {
	symbols := map[string]string{}
	for units := currency.Query(); units.Next(); {
		symbols[strings.ToLower(units.Unit().String())] = strings.ToLower(fmt.Sprint(currency.NarrowSymbol(units.Unit())))
	}
	symbols["chf"] = "fr" // CLDR has no symbol for it.
	return symbols
})

// getSymbolAliases returns the symbol of each lower-case symbol and common name of a currency.
var getSymbolAliases = sync.OnceValue(func() map[string]string {
	aliases := map[string]string{"us$": "$", "pound sterling": "£"}
	for name, symbol := range map[string]string{"euro": "€", "dollar": "$", "us dollar": "$", "pound": "£", "yen": "¥", "franc": "fr", "rupee": "₹"} {
		aliases[name], aliases[name+"s"] = symbol, symbol
	}
	for _, symbol := range getCurrencySymbols() {
		aliases[symbol] = symbol
	}
	return aliases
})

func normalizeCurrency(value string) string {
	return strings.TrimSuffix(strings.ToLower(width.Fold.String(value)), ".")
}

// isCurrency reports whether value is a code, a symbol or a name of a currency or of a subunit.
// A single ASCII letter is more often a category than a symbol.
func isCurrency(value string) bool {
	return len(value) <= maxCurrencyBytes && !regionCodePattern.MatchString(value) && (isCurrencyCode(value) || symbolPattern.MatchString(value) || subunitPattern.MatchString(value) ||
		len(value) > 1 && getSymbolAliases()[normalizeCurrency(value)] != "")
}

// canBeSameCurrency is true for "$" and "CAD", but not for "USD" and "CAD".
func canBeSameCurrency(first, second string) bool {
	first, second = normalizeCurrency(first), normalizeCurrency(second)
	if isCurrencyCode(first) && isCurrencyCode(second) {
		return first == second
	}
	symbols, aliases := getCurrencySymbols(), getSymbolAliases()
	return cmp.Or(symbols[first], aliases[first], first) == cmp.Or(symbols[second], aliases[second], second)
}

// listTitleUnits returns the currencies and other units in the title of the balance column.
func listTitleUnits(title string) []string {
	codes := slices.DeleteFunc(splitWords(title), func(word string) bool { return !isCurrencyCode(word) })
	return append(codes, titleSymbolPattern.FindAllString(title, -1)...)
}

// mapTitle removes the neutral words and the currency from the title of a column.
func mapTitle(title string) string {
	name := strings.ToLower(strings.Join(slices.DeleteFunc(splitWords(title), isCurrencyCode), ""))
	for _, word := range neutralWords { // Titles such as WalletAddress have no separator.
		name = strings.TrimPrefix(name, word)
	}
	return strings.TrimSuffix(name, "in")
}

// currencySet holds the spellings of one currency, and where the file first has each.
type currencySet struct{ spellings, origins []string }

// addCurrency returns the predicate of a sentence as its error, if value is a subunit or another currency.
func (s *currencySet) addCurrency(value, origin string) error {
	if subunitPattern.MatchString(value) {
		return fmt.Errorf("has %q, but %s", value, wholeUnitsRule)
	}
	for index, spelling := range s.spellings {
		if spelling == value {
			return nil
		} else if !canBeSameCurrency(value, spelling) {
			return fmt.Errorf("has %q, but %s has %q; a network has one currency, so convert the balances to it", value, s.origins[index], spelling)
		}
	}
	s.spellings, s.origins = append(s.spellings, value), append(s.origins, origin)
	return nil
}

// currencyChecker rejects balances in several currencies, because a network has one.
type currencyChecker struct {
	reader  *csvfile.Reader
	columns []currencyColumn // by field index
	// titleUnits holds the currency in the title of the balance column.
	titleUnits currencySet
	rowCount   int
}

// currencyColumn names the currency if its title says so, if most of its values are currencies, or if it starts with two.
type currencyColumn struct {
	isTitled                  bool
	valueCount, currencyCount int
	currencies                currencySet
	// conflict is about the first value that currencies did not accept.
	conflict           error
	startsWithConflict bool
	mentions           currencyMentions
}

func newCurrencyChecker(reader *csvfile.Reader) (*currencyChecker, error) {
	checker := &currencyChecker{reader: reader}
	balanceTitle := reader.GetTitle(balanceColumn)
	units := &checker.titleUnits
	origin := fmt.Sprintf("the title %q", balanceTitle)
	for _, unit := range listTitleUnits(balanceTitle) {
		if err := units.addCurrency(unit, origin); err != nil {
			return nil, fmt.Errorf("line %d: %s %w", reader.GetHeaderLine(), origin, err)
		}
	}
	for _, title := range reader.GetHeader() {
		checker.columns = append(checker.columns, currencyColumn{
			isTitled:   currencyTitlePattern.MatchString(title),
			currencies: currencySet{spellings: slices.Clone(units.spellings), origins: slices.Clone(units.origins)},
		})
	}
	return checker, nil
}

func (c *currencyChecker) recordRow() {
	c.rowCount++
	for index := range c.columns {
		column, value := &c.columns[index], c.reader.GetField(index)
		if value == "" || value == "-" || index == c.reader.GetFieldIndex(balanceColumn) {
			continue
		}
		column.mentions.recordValue(value, c.reader.GetLine())
		if column.valueCount++; !column.isTitled && !isCurrency(value) {
			continue
		}
		if column.currencyCount++; column.conflict != nil || slices.Contains(column.currencies.spellings, value) {
			continue
		}
		origin := fmt.Sprintf("line %d", c.reader.GetLine())
		if err := column.currencies.addCurrency(value, origin); err != nil {
			column.conflict = fmt.Errorf("%s: column %q %w", origin, c.reader.GetHeader()[index], err)
			column.startsWithConflict = column.currencyCount == column.valueCount && column.valueCount > 1
		}
	}
}

func (c *currencyChecker) checkFile() error {
	declared, textColumns := c.titleUnits, []int{}
	for index, column := range c.columns {
		hasCurrencies := column.startsWithConflict || column.currencyCount > column.valueCount/2
		switch title := c.reader.GetHeader()[index]; {
		case regionTitlePattern.MatchString(title):
			hasCurrencies = false
		case strings.Contains(strings.ToLower(title), "name"): // Names such as Bob are also codes.
			hasCurrencies = column.currencyCount >= max(column.valueCount, 2)
		case !column.isTitled:
			textColumns = append(textColumns, index)
		}
		if column.conflict != nil && (column.isTitled || hasCurrencies) {
			return column.conflict
		}
		if column.isTitled || hasCurrencies && column.currencyCount > c.rowCount/2 {
			declared = column.currencies
		}
	}
	for _, index := range textColumns {
		if err := c.columns[index].mentions.checkColumn(c.reader.GetHeader()[index], &declared, c.rowCount); err != nil {
			return err
		}
	}
	return nil
}
