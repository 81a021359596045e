package accountfile

// A note can say that the balance of its row is in another currency.

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// ambiguousCodes are ISO 4217 codes that are more often a word, a name or another abbreviation.
var ambiguousCodes = []string{"ALL", "AMD", "BAM", "BOB", "COP", "CUP", "GEL", "MAD", "MOP", "PEN", "RON", "RUB", "SOS", "TOP", "TRY"}

type currencyMention struct {
	spelling string
	line     int
}

// currencyMentions holds the upper-case currency codes and the symbols in the text of one column.
type currencyMentions struct {
	firstMentions []currencyMention // one for each spelling
	// rowCount counts the values with a mention, and otherCodeCount those that are three other upper-case letters.
	rowCount, otherCodeCount int
}

func hasCodeForm(word string) bool {
	return len(word) == 3 && !strings.ContainsFunc(word, func(character rune) bool { return character < 'A' || character > 'Z' })
}

func (m *currencyMentions) recordValue(value string, line int) {
	var spellings []string
	words := splitWords(value)
	for index, word := range words {
		startsName := index+1 < len(words) && strings.IndexFunc(words[index+1], unicode.IsUpper) == 0 // as in "CAD Design"
		if hasCodeForm(word) && !startsName && getCurrencySymbols()[strings.ToLower(word)] != "" && !slices.Contains(ambiguousCodes, word) {
			spellings = append(spellings, word)
		}
	}
	for word := range strings.FieldsSeq(value) {
		// Beside a number, a symbol is the unit of that number.
		if symbol := strings.TrimFunc(word, unicode.IsPunct); symbolPattern.MatchString(symbol) && !strings.ContainsFunc(value, unicode.IsDigit) {
			spellings = append(spellings, symbol)
		}
	}
	for _, spelling := range spellings {
		if !slices.ContainsFunc(m.firstMentions, func(mention currencyMention) bool { return mention.spelling == spelling }) {
			m.firstMentions = append(m.firstMentions, currencyMention{spelling, line})
		}
	}
	if len(spellings) > 0 {
		m.rowCount++
	} else if hasCodeForm(value) {
		m.otherCodeCount++
	}
}

// checkColumn rejects a mention of another currency than declared, or in at most half of the rows if none is declared.
func (m *currencyMentions) checkColumn(title string, declared *currencySet, fileRowCount int) error {
	if m.otherCodeCount >= m.rowCount && m.otherCodeCount+m.rowCount > fileRowCount/2 { // Codes of branches, for example.
		return nil
	}
	const advice = "remove the column if it is not about the balances"
	for _, mention := range m.firstMentions {
		origin := fmt.Sprintf("line %d", mention.line)
		if len(declared.spellings) == 0 && m.rowCount <= fileRowCount/2 {
			return fmt.Errorf("%s: column %q has %q, but other rows name no currency; add the currency of all balances to their title, as in \"Balance (EUR)\", or %s",
				origin, title, mention.spelling, advice)
		}
		if err := declared.addCurrency(mention.spelling, origin); err != nil {
			return fmt.Errorf("%s: column %q %w, or %s", origin, title, err, advice)
		}
	}
	return nil
}
