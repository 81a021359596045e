package csvfile

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
)

var (
	errNotNumber = errors.New("expected a non-negative number such as 1250")
	errCurrency  = errors.New("the value has a currency symbol; format the column as a plain number")
	errAmbiguous = errors.New("the separator can be a decimal mark or a thousands separator; save the number without separators")
	errRounded   = errors.New("this exponent form can have lost digits; save the number with all its digits")

	// groupedPattern matches digits in groups of three, or in the Indian grouping. Its first submatch is the separator.
	groupedPattern   = regexp.MustCompile(`^[1-9]\d{0,2}(?:[,.' _]\d{2,3})*([,.' _])\d{3}$`)
	ambiguousPattern = regexp.MustCompile(`^[1-9]\d{0,2}[,.]\d{3}$`)
	exponentPattern  = regexp.MustCompile(`^(\d)(?:[,.](\d+))?[eE]\+?(\d{1,2})$`)
	currencyPattern  = regexp.MustCompile(`\p{Sc}`)
	digitsPattern    = regexp.MustCompile(`^\d*$`)
	separatorAliases = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "\u2019", "'")
)

// ParseInteger returns a value of the current row as an exact non-negative integer. It accepts
// thousands separators and a fraction of zeros where they are unambiguous.
func (r *Reader) ParseInteger(column int) (uint64, error) {
	text := r.GetText(column)
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		return value, nil
	}
	whole, fraction, err := splitNumber(text, r.records.Comma)
	if err != nil {
		return 0, r.WrapError(column, err)
	}
	if strings.Trim(fraction, "0") != "" {
		return 0, r.WrapError(column, errors.New("expected an integer, without a fraction"))
	}
	value, err := strconv.ParseUint(whole, 10, 64)
	if err != nil {
		return 0, r.WrapError(column, errors.New("the value exceeds 2^64-1"))
	}
	return value, nil
}

// ParseDecimal returns a value of the current row as a non-negative number that can have a fraction.
func (r *Reader) ParseDecimal(column int) (float64, error) {
	whole, fraction, err := r.SplitDecimal(column)
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseFloat(whole+"."+fraction, 64)
	if err != nil {
		return 0, r.WrapError(column, errNotNumber)
	}
	return value, nil
}

// SplitDecimal returns the digits before and after the decimal mark of a non-negative number,
// for callers that need exact decimal arithmetic.
func (r *Reader) SplitDecimal(column int) (whole, fraction string, err error) {
	if whole, fraction, err = splitNumber(r.GetText(column), r.records.Comma); err != nil {
		return "", "", r.WrapError(column, err)
	}
	return whole, fraction, nil
}

func splitNumber(text string, delimiter rune) (whole, fraction string, err error) {
	text = strings.TrimPrefix(separatorAliases.Replace(text), "+")
	if currencyPattern.MatchString(text) {
		return "", "", errCurrency
	}
	if match := exponentPattern.FindStringSubmatch(text); match != nil {
		exponent, _ := strconv.Atoi(match[3]) // one or two digits
		// Spreadsheets round numbers of 12 digits or more to a form such as 1.23457E+11.
		if exponent >= 11 && exponent > len(match[2]) {
			return "", "", errRounded
		}
		digits := match[1] + match[2] + strings.Repeat("0", max(0, exponent-len(match[2])))
		return digits[:1+exponent], digits[1+exponent:], nil
	}
	mark := strings.LastIndexAny(text, ",.")
	switch {
	case ambiguousPattern.MatchString(text):
		// A comma delimiter implies a locale whose decimal mark is the point, but some programs pad
		// integers with three zeros and others use the point for thousands, so "1.000" stays ambiguous.
		if delimiter != ',' || strings.HasSuffix(text, ".000") {
			return "", "", errAmbiguous
		}
		if text[mark] == ',' {
			mark = -1
		}
	case mark >= 0 && strings.Count(text, text[mark:mark+1]) > 1:
		mark = -1
	}
	whole = text
	if mark >= 0 {
		whole, fraction = text[:mark], text[mark+1:]
	}
	if match := groupedPattern.FindStringSubmatch(whole); match != nil {
		whole = strings.ReplaceAll(whole, match[1], "")
	}
	if whole+fraction == "" || !digitsPattern.MatchString(whole+fraction) {
		return "", "", errNotNumber
	}
	if whole == "" {
		whole = "0"
	}
	return whole, fraction, nil
}
