package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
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

// KB296: the day before the start ends at the same instant.
func TestSwappedAdjacentDatesAreRefused(t *testing.T) {
	from, err := ParseBound("2027-02-01", false)
	require.NoError(t, err)
	to, err := ParseBound("2027-01-31", true)
	require.NoError(t, err)
	network := &genesis.Genesis{}
	network.TimeMillis = uint64(to.Time.UnixMilli())
	_, err = ResolvePeriod(t.Context(), trust.NewChain(network), nil, payment.Address{}, from, to)
	require.ErrorContains(t, err, "starts after its end")
}
