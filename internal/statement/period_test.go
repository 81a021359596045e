package statement

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"voltra.dev/voltra/payment"
)

// getCheckpointTime puts checkpoint number at noon of that day of January.
func getCheckpointTime(number uint64) time.Time {
	return time.Date(2027, time.January, int(number), 12, 0, 0, 0, time.UTC)
}

func startArchiveServer(t *testing.T, coverage Coverage) *Client {
	findCheckpoint := func(request *http.Request) (status int, body any) {
		instant, err := time.Parse(time.RFC3339, request.URL.Query().Get("time"))
		if err != nil {
			return http.StatusOK, coverage
		}
		for _, covered := range coverage.Ranges {
			for number := covered.FirstCheckpoint; number <= covered.LastCheckpoint; number++ {
				if !getCheckpointTime(number).Before(instant) {
					return http.StatusOK, CheckpointNumber{Number: number}
				}
			}
		}
		return http.StatusNotFound, payment.Problem{Code: CodeNotCovered}
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status, body := findCheckpoint(request)
		writer.WriteHeader(status)
		if err := json.NewEncoder(writer).Encode(body); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(server.Close)
	return NewClient(server.URL+"/", nil)
}

func TestPeriodIsResolvedAndNeverShortenedByGap(t *testing.T) {
	client := startArchiveServer(t, Coverage{Ranges: []Range{{1, 10}, {20, 30}}})
	var notCovered Range
	for _, test := range []struct {
		from, to string
		expected Range
	}{
		{"", "", notCovered},
		{"3", "", notCovered},
		{"", "25", notCovered},
		{"23", "", Range{23, 30}},
		{"", "7", Range{1, 7}},
		{"2026-06-01", "2027-01-05", Range{1, 5}},
		{"2027-01-22", "2027-01-22", Range{22, 22}},
		{"2027-01-22T12:00:00Z", "2027-01-25T13:00:00+01:00", Range{22, 24}},
		{"2027-01-25", "2027-03-01", Range{25, 30}},
		{"2027-01-05", "2027-03-01", notCovered},
		{"2027-01-15", "2027-01-25", notCovered},
		{"2027-01-05", "2027-01-15", notCovered},
		{"", "2026-12-31", notCovered},
		{"2027-03-01", "", notCovered},
		{"9", "8", notCovered},
	} {
		from, fromErr := ParseBound(test.from, false)
		to, toErr := ParseBound(test.to, true)
		period, err := client.ResolvePeriod(t.Context(), from, to)
		if err = errors.Join(fromErr, toErr, err); err == nil {
			opening, closing := period.FirstCheckpoint-1, period.LastCheckpoint
			summary := Summary{Opening: Balance{Checkpoint: opening, Time: getCheckpointTime(opening)}, Closing: Balance{Time: getCheckpointTime(closing)}}
			err = summary.CheckBounds(from, to)
		}
		if test.expected == notCovered && !errors.Is(err, ErrNotCovered) || test.expected != notCovered && (err != nil || period != test.expected) {
			t.Errorf("from %q to %q gives %v and %v, expected %v", test.from, test.to, period, err, test.expected)
		}
	}
}
