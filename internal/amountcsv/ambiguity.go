package amountcsv

// The reader interprets only the address and the amount. Any other text can give an amount a sign, a scale
// or a currency, so its presence is an ambiguity, whatever it says.

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"voltra.dev/voltra/internal/csvfile"
)

var (
	// emptyRowPattern also matches the line in which Excel names the delimiter.
	emptyRowPattern       = regexp.MustCompile(`^("?sep=)?[\s,;|"]*$`)
	zeroPaddingPattern    = regexp.MustCompile(`^\+?0(\d.*)?[1-9]`)
	ambiguousCommaPattern = regexp.MustCompile(`^\+?[1-9]\d{0,2},\d{3}$`)
)

func findHeaderAmbiguity(reader *csvfile.Reader, noun string) string {
	for index, line := range reader.GetTitleRows() {
		if !emptyRowPattern.MatchString(line) {
			return fmt.Sprintf("line %d has the title row %.60q, which can change the unit of the %ss or hold an account", index+1, strings.TrimSpace(line), noun)
		}
	}
	for index, title := range reader.GetHeader() {
		if !reader.IsNamedField(index) && strings.TrimSpace(title) != "" {
			return fmt.Sprintf("line %d has the further column %.60q, which can change the sign, the unit or the column of a %s", reader.GetHeaderLine(), title, noun)
		}
	}
	for _, column := range []int{addressColumn, AmountColumn} {
		if !reader.HasExactTitle(column) {
			return fmt.Sprintf("line %d has the title %.60q, whose further words or symbols can change the meaning of the column", reader.GetHeaderLine(), reader.GetTitle(column))
		}
	}
	return ""
}

func findRowAmbiguity(reader *csvfile.Reader, noun string) string {
	for index := range reader.GetHeader() {
		if value := reader.GetField(index); !reader.IsNamedField(index) && value != "" {
			return fmt.Sprintf("line %d has %.60q in a column without a title, which can be a sign, a unit, a part of the %s or another account", reader.GetLine(), value, noun)
		}
	}
	if amount := reader.GetText(AmountColumn); zeroPaddingPattern.MatchString(amount) {
		return fmt.Sprintf("line %d has the zero-padded %s %q, which can have implied decimal places", reader.GetLine(), noun, amount)
	}
	return ""
}

// decimalMarks accepts an amount such as "1,250" only if the other amounts show that the decimal mark is the point.
type decimalMarks struct {
	commaErr           error // describes the first such amount
	hasPoint, hasComma bool
}

// recordRow requires that the amount of the current row is a valid number.
func (m *decimalMarks) recordRow(reader *csvfile.Reader) {
	amount := reader.GetText(AmountColumn)
	index := strings.LastIndexAny(amount, ",.")
	// A valid amount has at most two decimal places, so three digits follow a thousands separator.
	switch isThousandsSeparator := len(amount)-index > 3; {
	case index < 0:
	case isThousandsSeparator && ambiguousCommaPattern.MatchString(amount):
		if m.commaErr == nil {
			m.commaErr = reader.WrapError(AmountColumn, errors.New("the comma can be a decimal mark or a thousands separator; format the column with two decimal places"))
		}
	case isThousandsSeparator && strings.Trim(amount, "+0,.") == "": // Zero can have any number of decimal places.
	case (amount[index] == ',') == isThousandsSeparator:
		m.hasPoint = true
	default:
		m.hasComma = true
	}
}

func (m *decimalMarks) checkFile() error {
	if m.hasComma || !m.hasPoint {
		return m.commaErr
	}
	return nil
}
