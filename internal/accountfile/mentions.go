package accountfile

// A note can say that the balance of its row is in another currency.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// ambiguousCodes are ISO 4217 codes that are more often a word, a name or another abbreviation.
var ambiguousCodes = []string{"ALL", "AMD", "BAM", "BOB", "COP", "CUP", "GEL", "MAD", "MOP", "PEN", "RON", "RUB", "SOS", "TOP", "TRY"}

// acronymCodes are ISO 4217 codes that are also common acronyms, as in "PHP developer".
var acronymCodes = []string{"AED", "BSD", "CAD", "CRC", "CVE", "NPR", "PHP", "SAR", "SDG"}

var (
	// monetaryWordPattern matches a word beside which a code is a currency.
	monetaryWordPattern = regexp.MustCompile(`(?i)\b((account|acct|amount|balance|card|deposit|dirham|dollar|fund|ledger|loan|payment|payout|peso|rate|riyal|saving|unit|value|wallet)s?|` +
		`cash|checking|chequing|currency|denominated|equivalent|float|money|not|only|paid|salary|(un)?conver[st]\w*)\b`)
	// occupationPattern matches a word after which one of acronymCodes is no currency.
	occupationPattern = regexp.MustCompile(`^(admin|analyst|consultant|course|design|develop|draft|engineer|operator|programm|software|technician|train)`)
	// identifierPattern matches a value such as "KES-1042".
	identifierPattern = regexp.MustCompile(`^[A-Z]{3}([-_/#]\d+)+$`)
	majorCodePattern  = regexp.MustCompile(`(?i)^` + majorCodes)
)

type currencyMention struct {
	spelling string
	line     int
}

// currencyMentions holds the upper-case currency codes and the symbols in the text of one column.
type currencyMentions struct {
	firstMentions []currencyMention // one for each spelling
	// rowCount counts the values with a mention, and otherCodeCount those that are three other upper-case letters.
	rowCount, otherCodeCount int
	// identifierCount counts the values of rowCount that are identifiers and start with no major currency.
	identifierCount int
}

func hasCodeForm(word string) bool {
	return len(word) == 3 && !strings.ContainsFunc(word, func(character rune) bool { return character < 'A' || character > 'Z' })
}

// startsPhrase reports whether words[index] of value is part of a name or a term, as in "CAD Design" or "PHP developer".
func startsPhrase(value string, words []string, index int) bool {
	if index+1 == len(words) || index > 0 && strings.EqualFold(words[index-1], "in") {
		return false
	}
	code, next := words[index], words[index+1]
	if strings.IndexFunc(next, unicode.IsUpper) == 0 {
		return !monetaryWordPattern.MatchString(next)
	}
	return slices.Contains(acronymCodes, code) && occupationPattern.MatchString(next) && strings.Contains(value, code+" "+next) && !monetaryWordPattern.MatchString(value)
}

func (m *currencyMentions) recordValue(value string, line int) {
	var spellings []string
	words := splitWords(value)
	for index, word := range words {
		if hasCodeForm(word) && getCurrencySymbols()[strings.ToLower(word)] != "" && !slices.Contains(ambiguousCodes, word) && !startsPhrase(value, words, index) {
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
		if identifierPattern.MatchString(value) && !majorCodePattern.MatchString(value) {
			m.identifierCount++
		}
	} else if hasCodeForm(value) {
		m.otherCodeCount++
	}
}

// checkColumn rejects a mention of another currency than declared, or in at most half of the rows if none is declared.
func (m *currencyMentions) checkColumn(title string, declared *currencySet, fileRowCount int) error {
	if m.otherCodeCount >= m.rowCount && m.otherCodeCount+m.rowCount > fileRowCount/2 { // Codes of branches, for example.
		return nil
	}
	if m.identifierCount == m.rowCount && len(m.firstMentions) == 1 && m.rowCount <= fileRowCount/2 { // One prefix of identifiers among other values.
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
