package accountfile

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"voltra.dev/voltra/internal/csvfile"
)

const majorCodes = `(eur|usd|gbp|chf|jpy|cad|aud|sek|nok|dkk|pln|czk|inr)`

var (
	// addressPattern also matches a mistyped address.
	addressPattern = regexp.MustCompile(`(?i)vlt1[a-z0-9]{40,}`)
	// scalePattern matches a title row that gives the balances another unit.
	scalePattern = regexp.MustCompile(`(?i)((\bin |\()(euro ?)?cents?|\b((euro)?cents|centavos|centimes|pence|paise|lakhs?|crores?|minor[ _-]units?|smallest (currency )?units?|thousands|[mb]illions)|(^|\D)['’]000s?)\b|` +
		`[(\p{Sc}]000s?\b|\b000s\b|\b(in |x ?)1[,. ]?000\b|(?-i:\b[A-Z]{3} (thousand|million)\b)|` +
		`\bin (thousand|tausend|[mb]illion)\b|(\b` + majorCodes + `|\p{Sc}) ?(k|m|mm|mn|mio|bn|thousand|million)\b|\b(k|t|m|(mn|bn|mio\.?|tsd\.?|thousand|million) )(` + majorCodes + `\b|\p{Sc})|(?-i:\bTsd\b)`)
	// scaleExceptionPattern lists phrases that only resemble a scale. No rule tells "in Thousand Oaks" from "in Thousand Shillings".
	scaleExceptionPattern = regexp.MustCompile(`(?i)\b(and cents|([ye]|co[mn]) centavos|(et|avec) centimes|thousand (oaks|palms|islands|lakes|hills)|m-pesa)\b`)
	// periodBalancePattern matches the title of the balance at the end of a period.
	periodBalancePattern = regexp.MustCompile(`(?i)(^|[^a-z])(closing|ending|end|final|current|new)[^a-z]*(balance|bal\b)|balance[^a-z]*(closing|ending|final|end\b)`)
	// laterBalancePattern matches further such titles, beside that of an opening balance.
	laterBalancePattern = regexp.MustCompile(`(?i)^\s*(closing|ending)\s*($|\()|balance.*\d`)
	openingTitlePattern = regexp.MustCompile(`(?i)opening|initial|starting`)
	// numberedTitlePattern matches a repeated title that a program has made unique. Group 1 is the original title.
	numberedTitlePattern = regexp.MustCompile(`^(\D+)\d\s*$`)
	// balanceAttributePattern matches the title of a column that only describes the balances.
	balanceAttributePattern = regexp.MustCompile(`(?i)balance[^a-z]*(date|currency|type)\s*$`)
	unitTitlePattern        = regexp.MustCompile(`(?i)^\s*(units?|scale)\s*$`)
	// exponentTitlePattern matches the title of a column whose numbers can scale integer balances.
	exponentTitlePattern = regexp.MustCompile(`(?i)^\s*(currency[ _]?)?(exponent|decimals|decimal[ _]?places|scale)\s*$`)

	// absentValuePattern matches the forms in which programs export a missing value.
	absentValuePattern = regexp.MustCompile(`(?i)^(|null|none|nan|#?n/?a|\\N|-+)$`)

	ambiguousCommaPattern = regexp.MustCompile(`^\+?[1-9]\d{0,2},\d{3}$`)
	// splitNumberPattern matches two fields, joined by a comma, that can be the start of one number.
	splitNumberPattern = regexp.MustCompile(`^\+?(\d{1,3},\d{3}(\.\d+)?|\d+([. ']\d{3})*,\d{1,2})$`)
	numericPattern     = regexp.MustCompile(`^\+?[.,]?\d`)
	numberFieldPattern = regexp.MustCompile(`^[-+]?[.,]?\d[\d., ']*$`)
	// textTitlePattern matches an empty title, and that of a column in which a number is unexpected.
	textTitlePattern = regexp.MustCompile(`(?i)^\s*$|(note|comment|memo|remark|description|label|name|currency)s?\s*($|\()`)
)

// checkTitleRows rejects a line above the header that holds an account or changes the unit, and a header with a second balance.
func checkTitleRows(reader *csvfile.Reader) error {
	balanceTitle := reader.GetTitle(balanceColumn)
	hasOpeningBalance, hasAmount := openingTitlePattern.MatchString(balanceTitle), mapTitle(balanceTitle) == "amount"
	if index := slices.IndexFunc(reader.GetHeader(), func(title string) bool {
		if match := numberedTitlePattern.FindStringSubmatch(title); match != nil && mapTitle(match[1]) == mapTitle(balanceTitle) {
			return true
		}
		return periodBalancePattern.MatchString(title) || hasOpeningBalance && laterBalancePattern.MatchString(title) ||
			hasAmount && strings.Contains(strings.ToLower(title), "balance") && !balanceAttributePattern.MatchString(title)
	}); index >= 0 {
		return fmt.Errorf("line %d: both %q and %q can hold the balances; remove one, and name the other \"balance\"",
			reader.GetHeaderLine(), reader.GetTitle(balanceColumn), reader.GetHeader()[index])
	}
	for index, line := range reader.GetTitleRows() {
		if addressPattern.MatchString(line) {
			return fmt.Errorf("line %d has an address, but the header is on line %d; move the row below the header, or remove it", index+1, reader.GetHeaderLine())
		}
		if scale := scalePattern.FindString(scaleExceptionPattern.ReplaceAllString(line, "")); scale != "" {
			return fmt.Errorf("line %d has %q, but %s", index+1, strings.TrimPrefix(scale, "("), wholeUnitsRule)
		}
	}
	return nil
}

// checkQuotes rejects a row in which stray quotes can hide an account, also one whose address is in the wrong column.
func checkQuotes(reader *csvfile.Reader) error {
	addressIndex := reader.GetFieldIndex(addressColumn)
	for index := range reader.CountFields() {
		field, separators := reader.GetRawField(index), "\n"
		if index == addressIndex || !strings.Contains(field, "\n") {
			continue
		}
		if index < addressIndex { // The value can also hold the address of its first line.
			separators += string(reader.GetDelimiter())
		}
		if addressPattern.MatchString(field[strings.IndexAny(field, separators):]) {
			return reader.NewLineBreakError()
		}
	}
	return reader.CheckQuotes(addressPattern)
}

// ambiguityChecker rejects a file in which a balance has two readings. Some depend on the other rows, so checkFile reports them.
type ambiguityChecker struct {
	reader *csvfile.Reader

	// commaErr is about the first balance such as "1,250". The other balances show which decimal marks the file has.
	commaErr                         error
	hasDecimalPoint, hasDecimalComma bool

	// exponentErr is about the first nonzero number in one of exponentIndexes. It applies if no balance shows a decimal mark.
	exponentErr     error
	exponentIndexes []int

	// splitErr is about the longest row whose balance can continue in the next field. That row has splitFieldCount fields.
	splitErr                       error
	splitFieldCount, minFieldCount int
	hasTextAfterBalance            bool

	// A missing or excess field before the balance shifts the numbers of a row. leftRow is the shortest row with a number
	// before the balance, and rightRow the longest with text before it and a number after it.
	leftRow, rightRow rowLength
	// hasUnshiftedText reports a row with text before the balance and no number after it.
	hasUnshiftedText bool
	// hasWordAfterBalance is hasTextAfterBalance without the values of absentValuePattern.
	hasWordAfterBalance bool

	signColumns []signColumn // by field index
	unitIndexes []int        // of the columns whose title names the unit or the currency
}

type rowLength struct{ line, fieldCount int }

func newAmbiguityChecker(reader *csvfile.Reader) *ambiguityChecker {
	checker := &ambiguityChecker{reader: reader, minFieldCount: math.MaxInt, leftRow: rowLength{fieldCount: math.MaxInt}, signColumns: make([]signColumn, len(reader.GetHeader()))}
	for index, title := range reader.GetHeader() {
		if unitTitlePattern.MatchString(title) || currencyTitlePattern.MatchString(title) {
			checker.unitIndexes = append(checker.unitIndexes, index)
		}
		if exponentTitlePattern.MatchString(title) {
			checker.exponentIndexes = append(checker.exponentIndexes, index)
		}
	}
	return checker
}

// checkRow requires that the balance of the current row is a valid number.
func (c *ambiguityChecker) checkRow() error {
	reader := c.reader
	fieldCount, headerCount, balanceIndex := reader.CountFields(), len(reader.GetHeader()), reader.GetFieldIndex(balanceColumn)
	for index := range fieldCount {
		// Each excess field can have moved the balance, or a part of it, by one column.
		if index > balanceIndex && index <= balanceIndex+fieldCount-headerCount && numericPattern.MatchString(reader.GetField(index)) {
			return reader.NewFieldCountError()
		}
	}
	for index := range c.signColumns {
		c.signColumns[index].recordField(reader, index)
	}
	if err := c.checkUnits(); err != nil {
		return err
	}
	balance, next := reader.GetField(balanceIndex), reader.GetField(balanceIndex+1)
	c.recordDecimalMark(balance)
	c.minFieldCount = min(c.minFieldCount, fieldCount)
	isNextNumeric := numberFieldPattern.MatchString(next)
	c.hasTextAfterBalance = c.hasTextAfterBalance || next != "" && !isNextNumeric
	c.hasWordAfterBalance = c.hasWordAfterBalance || !isNextNumeric && !absentValuePattern.MatchString(next)
	c.recordRowLength(reader.GetField(balanceIndex-1), isNextNumeric)
	isSplit := splitNumberPattern.MatchString(balance+","+next) || balanceIndex > 0 && splitNumberPattern.MatchString(reader.GetField(balanceIndex-1)+","+balance)
	if reader.GetDelimiter() == ',' && isNextNumeric && fieldCount > c.splitFieldCount && isSplit {
		c.splitFieldCount = fieldCount
		c.splitErr = reader.WrapError(balanceColumn, fmt.Errorf("the next field, %q, can be a part of it; write the balance in the form 1234.00", next))
	}
	return nil
}

func (c *ambiguityChecker) checkUnits() error {
	newError := func(index int) error {
		return fmt.Errorf("line %d: column %q has %q, but %s", c.reader.GetLine(), c.reader.GetHeader()[index], c.reader.GetField(index), wholeUnitsRule)
	}
	for _, index := range c.exponentIndexes {
		if value := c.reader.GetField(index); c.exponentErr == nil && value != "0" && numberFieldPattern.MatchString(value) {
			c.exponentErr = newError(index)
		}
	}
	for _, index := range c.unitIndexes {
		if scalePattern.MatchString(c.reader.GetField(index)) {
			return newError(index)
		}
	}
	return nil
}

func (c *ambiguityChecker) recordRowLength(previous string, isNextNumeric bool) {
	row := rowLength{c.reader.GetLine(), c.reader.CountFields()}
	switch isPreviousNumeric := numberFieldPattern.MatchString(previous); {
	case isPreviousNumeric && row.fieldCount < c.leftRow.fieldCount:
		c.leftRow = row
	case isPreviousNumeric || absentValuePattern.MatchString(previous):
	case !isNextNumeric:
		c.hasUnshiftedText = true
	case row.fieldCount > c.rightRow.fieldCount:
		c.rightRow = row
	}
}

func (c *ambiguityChecker) recordDecimalMark(balance string) {
	index := strings.LastIndexAny(balance, ",.")
	// A valid balance has at most two decimal places, so three digits follow a thousands separator.
	switch isThousandsSeparator := len(balance)-index > 3; {
	case index < 0:
	case isThousandsSeparator && ambiguousCommaPattern.MatchString(balance):
		if c.commaErr == nil {
			c.commaErr = c.reader.WrapError(balanceColumn, errors.New("the comma can be a decimal mark or a thousands separator; format the column with two decimal places"))
		}
	case isThousandsSeparator && strings.Trim(balance, "+0,.") == "": // Zero can have any number of decimal places.
	case (balance[index] == ',') == isThousandsSeparator:
		c.hasDecimalPoint = true
	default:
		c.hasDecimalComma = true
	}
}

func (c *ambiguityChecker) checkFile() error {
	for index, title := range c.reader.GetHeader() {
		if err := c.signColumns[index].checkColumn(title); err != nil {
			return err
		}
	}
	if c.splitErr != nil {
		nextTitle := c.reader.GetHeader()[c.reader.GetFieldIndex(balanceColumn)+1]
		if c.splitFieldCount > c.minFieldCount || c.splitFieldCount < len(c.reader.GetHeader()) || c.hasTextAfterBalance || textTitlePattern.MatchString(nextTitle) {
			return c.splitErr
		}
	}
	// An excess field and an omitted last one leave the length of a row equal.
	if c.leftRow.fieldCount < c.rightRow.fieldCount || c.leftRow.fieldCount == c.rightRow.fieldCount && c.hasWordAfterBalance && !c.hasUnshiftedText {
		return fmt.Errorf("lines %d and %d can have their balances in different columns; add missing fields and quote values that contain %q, or remove the columns beside the balance",
			c.leftRow.line, c.rightRow.line, c.reader.GetDelimiter())
	}
	if c.exponentErr != nil && !c.hasDecimalComma && !c.hasDecimalPoint {
		return c.exponentErr
	}
	if c.hasDecimalComma || !c.hasDecimalPoint {
		return c.commaErr
	}
	return nil
}
