package accountfile

// The reader interprets only the address and the balance. Any other text can give a balance a sign, a scale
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

func findHeaderAmbiguity(reader *csvfile.Reader) string {
	for index, line := range reader.GetTitleRows() {
		if !emptyRowPattern.MatchString(line) {
			return fmt.Sprintf("line %d has the title row %.60q, which can change the unit of the balances or hold an account", index+1, strings.TrimSpace(line))
		}
	}
	for index, title := range reader.GetHeader() {
		if isOtherField(reader, index) && strings.TrimSpace(title) != "" {
			return fmt.Sprintf("line %d has the further column %.60q, which can change the sign, the unit or the column of a balance", reader.GetHeaderLine(), title)
		}
	}
	for _, column := range []int{addressColumn, balanceColumn} {
		if !reader.HasExactTitle(column) {
			return fmt.Sprintf("line %d has the title %.60q, whose further words or symbols can change the meaning of the column", reader.GetHeaderLine(), reader.GetTitle(column))
		}
	}
	return ""
}

func findRowAmbiguity(reader *csvfile.Reader) string {
	for index := range reader.GetHeader() {
		if value := reader.GetField(index); isOtherField(reader, index) && value != "" {
			return fmt.Sprintf("line %d has %.60q in a column without a title, which can be a sign, a unit, a part of the balance or another account", reader.GetLine(), value)
		}
	}
	if balance := reader.GetText(balanceColumn); zeroPaddingPattern.MatchString(balance) {
		return fmt.Sprintf("line %d has the zero-padded balance %q, which can have implied decimal places", reader.GetLine(), balance)
	}
	return ""
}

func isOtherField(reader *csvfile.Reader, index int) bool {
	return index != reader.GetFieldIndex(addressColumn) && index != reader.GetFieldIndex(balanceColumn)
}

// decimalMarks accepts a balance such as "1,250" only if the other balances show that the decimal mark is the point.
type decimalMarks struct {
	commaErr           error // describes the first such balance
	hasPoint, hasComma bool
}

// recordRow requires that the balance of the current row is a valid number.
func (m *decimalMarks) recordRow(reader *csvfile.Reader) {
	balance := reader.GetText(balanceColumn)
	index := strings.LastIndexAny(balance, ",.")
	// A valid balance has at most two decimal places, so three digits follow a thousands separator.
	switch isThousandsSeparator := len(balance)-index > 3; {
	case index < 0:
	case isThousandsSeparator && ambiguousCommaPattern.MatchString(balance):
		if m.commaErr == nil {
			m.commaErr = reader.WrapError(balanceColumn, errors.New("the comma can be a decimal mark or a thousands separator; format the column with two decimal places"))
		}
	case isThousandsSeparator && strings.Trim(balance, "+0,.") == "": // Zero can have any number of decimal places.
	case (balance[index] == ',') == isThousandsSeparator:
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
