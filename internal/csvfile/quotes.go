package csvfile

// Two stray quotes, such as ditto marks, are valid CSV: the delimiters and rows between them become one value.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// CheckQuotes rejects the current row if it is also valid with its quotes taken as text, and then has other values.
// A line can be a row if each of the first len(patterns) required columns matches its pattern.
func (r *Reader) CheckQuotes(patterns ...*regexp.Regexp) error {
	delimiter := string(r.records.Comma)
	if slices.ContainsFunc(r.fields, func(field string) bool { return strings.Contains(field, "\n") }) {
		rowCount := 0
		for _, fields := range splitLines(r.fields, delimiter) {
			if r.matchColumns(fields, patterns) {
				rowCount++
			}
		}
		if rowCount > 1 {
			return fmt.Errorf("line %d: a quoted value continues on the next line, and can hide a row; remove the quote or the line break", r.GetLine())
		}
	}
	if len(r.fields) < len(r.header) {
		for _, field := range r.fields[:min(len(r.fields), slices.Max(r.fieldIndex)+1)] {
			if trimmed := strings.Trim(field, " "); strings.HasPrefix(trimmed, delimiter) || strings.HasSuffix(trimmed, delimiter) {
				return fmt.Errorf("line %d: the quoted value %q can span several columns, because the row has %d of %d fields; remove the quotes, or add the missing fields",
					r.GetLine(), field, len(r.fields), len(r.header))
			}
		}
	}
	return nil
}

func (r *Reader) matchColumns(fields []string, patterns []*regexp.Regexp) bool {
	for column, pattern := range patterns {
		if index := r.fieldIndex[column]; index >= len(fields) || !pattern.MatchString(fields[index]) {
			return false
		}
	}
	return true
}

// splitLines returns the fields that each line of a record has if its multiline values are not quoted.
func splitLines(record []string, delimiter string) [][]string {
	var lines [][]string
	var fields []string
	for _, value := range record {
		if !strings.Contains(value, "\n") {
			fields = append(fields, value)
			continue
		}
		for index, part := range strings.Split(value, "\n") {
			if index > 0 {
				lines, fields = append(lines, fields), nil
			}
			fields = append(fields, strings.Split(part, delimiter)...)
		}
	}
	return append(lines, fields)
}
