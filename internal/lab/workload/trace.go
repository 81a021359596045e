package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/csvfile"
)

const (
	maxTraceRowCount = 50_000_000
	maxTraceDuration = 24 * time.Hour
	maxWalletIndex   = math.MaxInt32 - 1
)

const (
	columnTime = iota
	columnPayer
	columnPayee
	columnAmount
	columnGroup
)

// numberPatterns has an element for each column up to columnAmount.
var numberPatterns = slices.Repeat([]*regexp.Regexp{regexp.MustCompile(`^\W*\d`)}, columnAmount+1)

// Row is one payment of a trace.
type Row struct {
	Offset       time.Duration
	Amount       uint64
	Payer, Payee uint32
	Group        uint32 // shared by two or more rows of one payer, else 0
}

// Trace is a list of rows in ascending time.
type Trace []Row

// ReadTrace parses a CSV with the columns time_ms, payer, payee, amount and group.
// Rows can be in any order; rows with equal times keep the order of the file.
func ReadTrace(input io.Reader) (Trace, error) {
	reader, err := csvfile.NewReader(input, []string{"time_ms", "payer", "payee", "amount", "group"})
	if err != nil {
		return nil, err
	}
	var trace Trace
	firstRowOfGroup := map[string]int{}
	for err = reader.ReadRow(); err == nil; err = reader.ReadRow() {
		if len(trace) == maxTraceRowCount {
			return nil, fmt.Errorf("the trace has more than %d rows", maxTraceRowCount)
		}
		row, err := parseRow(reader)
		if err != nil {
			return nil, err
		}
		name := reader.GetText(columnGroup)
		if first, isKnown := firstRowOfGroup[name]; isKnown {
			if trace[first].Payer != row.Payer {
				return nil, reader.WrapError(columnGroup, fmt.Errorf(
					"the rows of a group spend one coin, but this one has the payers %d and %d; leave group empty for an ordinary payment",
					trace[first].Payer, row.Payer))
			}
			row.Group = uint32(first + 1)
			trace[first].Group = row.Group
		} else if name != "" {
			firstRowOfGroup[strings.Clone(name)] = len(trace)
		}
		trace = append(trace, row)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(trace) == 0 {
		return nil, errors.New("the trace has no rows")
	}
	slices.SortStableFunc(trace, func(a, b Row) int { return cmp.Compare(a.Offset, b.Offset) })
	return trace, nil
}

func parseRow(reader *csvfile.Reader) (Row, error) {
	if err := reader.CheckQuotes(numberPatterns...); err != nil {
		return Row{}, err
	}
	millis, err := reader.ParseDecimal(columnTime)
	if err != nil {
		return Row{}, err
	}
	if millis > float64(maxTraceDuration.Milliseconds()) {
		return Row{}, reader.WrapError(columnTime, fmt.Errorf("expected milliseconds since the start of the trace, at most %d", maxTraceDuration.Milliseconds()))
	}
	var values [columnAmount + 1]uint64
	for column := columnPayer; column <= columnAmount; column++ {
		if values[column], err = reader.ParseInteger(column); err != nil {
			return Row{}, err
		}
		if column != columnAmount && values[column] > maxWalletIndex {
			return Row{}, reader.WrapError(column, fmt.Errorf("expected a test wallet index of at most %d", maxWalletIndex))
		}
	}
	if values[columnAmount] == 0 {
		return Row{}, reader.WrapError(columnAmount, errors.New("expected at least 1 minor unit"))
	}
	return Row{
		Offset: time.Duration(millis * float64(time.Millisecond)), Amount: values[columnAmount],
		Payer: uint32(values[columnPayer]), Payee: uint32(values[columnPayee]),
	}, nil
}

// CountWallets returns the highest wallet index of the trace plus one.
func (t Trace) CountWallets() int {
	count := 0
	for _, row := range t {
		count = max(count, int(row.Payer)+1, int(row.Payee)+1)
	}
	return count
}

// GetDuration returns the time of the last row, rounded up to the next second.
func (t Trace) GetDuration() time.Duration {
	return t[len(t)-1].Offset.Truncate(time.Second) + time.Second
}

// ComputePeakRate returns the highest number of rows in any interval of one second.
func (t Trace) ComputePeakRate() int {
	peak, first := 0, 0
	for last := range t {
		for t[last].Offset-t[first].Offset >= time.Second {
			first++
		}
		peak = max(peak, last-first+1)
	}
	return peak
}
