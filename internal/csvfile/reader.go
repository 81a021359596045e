// Package csvfile reads CSV files by column name, in the forms that spreadsheets save them: UTF-8, Windows-1252
// or UTF-16 with a byte order mark, any line ending, a comma, semicolon, tab or vertical bar as the
// delimiter, title rows above the header, empty rows, and columns in any order.
package csvfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	delimiters = ",;\t|"
	// maxHeaderLine is the last line on which the header can be.
	maxHeaderLine = 50
	maxLineBytes  = 1 << 16
	// maxRowBytes covers a row and the blank lines before it, so an unclosed quote or a binary file is not read to its end.
	maxRowBytes = 4 << 20
)

// ErrNoHeader reports a file in which no line names every required column.
var ErrNoHeader = errors.New("no header")

// Reader streams the data rows of one file. Its getters address a column by its position in the
// columns passed to NewReader, required columns first.
type Reader struct {
	records    *csv.Reader
	unread     *io.LimitedReader // the input of records; each row renews its limit
	names      []string
	fieldIndex []int // by column; -1 for an absent optional column
	header     []string
	headerLine int
	titleRows  []string
	fields     []string
	// previousLine is the line on which the last row or the header starts.
	previousLine int
}

// NewReader finds the first line that names every required column. Names are matched without
// regard to case, spaces and punctuation. Other columns are ignored.
func NewReader(input io.Reader, required []string, optional ...string) (*Reader, error) {
	return newReader(input, false, required, optional)
}

// NewSubstringReader is NewReader that also accepts a title which contains a name, if no title equals that name.
func NewSubstringReader(input io.Reader, required []string, optional ...string) (*Reader, error) {
	return newReader(input, true, required, optional)
}

func newReader(input io.Reader, allowsSubstrings bool, required, optional []string) (*Reader, error) {
	decoded := transform.NewReader(input, textunicode.BOMOverride(fallbackDecoder{}))
	lines := bufio.NewReaderSize(&newlineReader{input: decoded}, maxLineBytes)
	names := slices.Concat(required, optional)
	var titleRows []string
	for lineNumber := 1; lineNumber <= maxHeaderLine; lineNumber++ {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return nil, fmt.Errorf("line %d exceeds the size limit of %d bytes for a header", lineNumber, maxLineBytes)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		for _, delimiter := range delimiters {
			header, parseErr := newRecordReader(strings.NewReader(string(line)), delimiter).Read()
			if parseErr != nil {
				continue
			}
			fieldIndex, duplicate := matchHeader(header, names, allowsSubstrings)
			if slices.Contains(fieldIndex[:len(required)], -1) {
				continue
			}
			if duplicate != "" {
				return nil, fmt.Errorf("line %d: the header has two columns for %s; keep one", lineNumber, duplicate)
			}
			unread := &io.LimitedReader{R: lines}
			return &Reader{
				records: newRecordReader(unread, delimiter), unread: unread, names: names,
				fieldIndex: fieldIndex, header: header, headerLine: lineNumber, previousLine: lineNumber, titleRows: titleRows,
			}, nil
		}
		if err != nil {
			break
		}
		titleRows = append(titleRows, string(line))
	}
	return nil, fmt.Errorf("%w with the columns %s in the first %d lines", ErrNoHeader, strings.Join(required, ","), maxHeaderLine)
}

// ReadRow advances to the next row that is not empty. It returns io.EOF after the last one.
func (r *Reader) ReadRow() error {
	for {
		r.unread.N = maxRowBytes
		fields, err := r.records.Read()
		if r.unread.N == 0 {
			return fmt.Errorf("the row after line %d exceeds its size limit of %d bytes", r.previousLine, maxRowBytes)
		}
		if parseErr := (*csv.ParseError)(nil); errors.As(err, &parseErr) {
			return fmt.Errorf("line %d: %w", r.headerLine+parseErr.StartLine, parseErr.Err)
		} else if err != nil {
			return err
		}
		r.fields, r.previousLine = fields, r.GetLine()
		// Some databases export an empty text as one NUL.
		if slices.ContainsFunc(fields, func(field string) bool { return len(field) > 1 && strings.Contains(field, "\x00") }) {
			return fmt.Errorf("line %d has a NUL byte, so the file can be damaged or incomplete; export or copy it again", r.GetLine())
		}
		for len(fields) > 0 && trimField(fields[len(fields)-1]) == "" {
			fields = fields[:len(fields)-1]
		}
		if len(fields) > len(r.header) {
			return r.newFieldCountError()
		}
		if len(fields) > 0 {
			return nil
		}
	}
}

// GetLine returns the line number of the current row, counted from 1.
func (r *Reader) GetLine() int {
	line, _ := r.records.FieldPos(0)
	return r.headerLine + line
}

// GetText returns a value of the current row without surrounding white space, or "" if it is absent.
func (r *Reader) GetText(column int) string {
	return r.GetField(r.fieldIndex[column])
}

// GetField is GetText for the field at index in the file, whether or not it has a name.
func (r *Reader) GetField(index int) string {
	if index >= 0 && index < len(r.fields) {
		return trimField(r.fields[index])
	}
	return ""
}

// GetHeader returns the titles of all fields, as the file has them. The result is read-only.
func (r *Reader) GetHeader() []string { return r.header }

// GetTitle returns the title of a required column.
func (r *Reader) GetTitle(column int) string { return r.header[r.fieldIndex[column]] }

// HasExactTitle reports whether the title of a required column differs from its name only in case and surrounding white space.
func (r *Reader) HasExactTitle(column int) bool {
	return strings.EqualFold(trimField(r.GetTitle(column)), r.names[column])
}

// GetHeaderLine returns the line number of the header, counted from 1.
func (r *Reader) GetHeaderLine() int { return r.headerLine }

// GetTitleRows returns the lines above the header. The result is read-only.
func (r *Reader) GetTitleRows() []string { return r.titleRows }

// IsNamedField reports whether the field at index in the file is one of the columns of NewReader.
func (r *Reader) IsNamedField(index int) bool { return slices.Contains(r.fieldIndex, index) }

// newFieldCountError reports that the current row has more fields than the header.
func (r *Reader) newFieldCountError() error {
	return fmt.Errorf("line %d has %d fields and the header has %d; quote values that contain %q", r.GetLine(), len(r.fields), len(r.header), r.records.Comma)
}

// WrapError prefixes err with the line, the column name and the value.
func (r *Reader) WrapError(column int, err error) error {
	return fmt.Errorf("line %d: %s %q: %w", r.GetLine(), r.names[column], r.GetText(column), err)
}

func newRecordReader(input io.Reader, delimiter rune) *csv.Reader {
	records := csv.NewReader(input)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = delimiter, -1, true
	records.TrimLeadingSpace = delimiter != '\t'
	return records
}

// matchHeader returns the field index of each name, and describes a name that two titles have, if any.
func matchHeader(header, names []string, allowsSubstrings bool) (fieldIndex []int, duplicate string) {
	for _, name := range names {
		isMatch := func(title string) bool { return normalizeName(title) == normalizeName(name) }
		if allowsSubstrings && !slices.ContainsFunc(header, isMatch) {
			isMatch = func(title string) bool { return strings.Contains(normalizeName(title), normalizeName(name)) }
		}
		index := slices.IndexFunc(header, isMatch)
		if slices.Contains(fieldIndex, index) {
			index = -1
		} else if offset := slices.IndexFunc(header[index+1:], isMatch); offset >= 0 {
			duplicate = fmt.Sprintf("%s, %q and %q", name, header[index], header[index+1+offset])
		}
		fieldIndex = append(fieldIndex, index)
	}
	return fieldIndex, duplicate
}

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// trimField removes white space, and invisible format and control characters, from both ends.
func trimField(field string) string {
	return strings.TrimFunc(field, func(character rune) bool {
		return character <= ' ' || character > unicode.MaxASCII && (unicode.IsSpace(character) || unicode.Is(unicode.Cf, character))
	})
}

// newlineReader converts CR and CRLF to LF.
type newlineReader struct {
	input     io.Reader
	isAfterCR bool
}

func (n *newlineReader) Read(buffer []byte) (int, error) {
	count, err := n.input.Read(buffer)
	output := buffer[:0]
	for _, value := range buffer[:count] {
		if value == '\r' {
			output = append(output, '\n')
		} else if value != '\n' || !n.isAfterCR {
			output = append(output, value)
		}
		n.isAfterCR = value == '\r'
	}
	return len(output), err
}
