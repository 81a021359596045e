package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDateIncludesItsDayAndTimeIsExact(t *testing.T) {
	midnight := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	for text, expected := range map[string][2]time.Time{
		"2027-01-31":                {midnight, midnight.Add(24 * time.Hour)},
		"2027-01-31T02:00:00+02:00": {midnight, midnight},
	} {
		for index, isEnd := range []bool{false, true} {
			bound, err := ParseBound(text, isEnd)
			require.NoError(t, err)
			require.Equal(t, expected[index], bound.Time.UTC(), "%s with isEnd %t", text, isEnd)
		}
	}
}
