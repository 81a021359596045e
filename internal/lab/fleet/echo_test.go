package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEchoSummaryCoversTheValidatorHostsInThePeriod(t *testing.T) {
	records := []*echoRecord{
		{Role: RoleValidator, RoundTripMillis: map[int64][]int{99: {900}, 100: {10, 30}, 101: {20}}, OffsetMillis: map[int64]float64{80: 9, 90: -2, 200: 7}},
		{Role: RoleValidator, RoundTripMillis: map[int64][]int{100: {5}}},
		{Role: RoleValidator, RoundTripMillis: map[int64][]int{101: {70}}},
		{Role: RoleLoad, RoundTripMillis: map[int64][]int{100: {500}}},
	}
	expected := &EchoSummary{HostCount: 3, P50Millis: 20, P87Millis: 20, P99Millis: 20, SlowestP50Millis: 70, OffsetP50Millis: 2, OffsetP99Millis: 2}
	require.Equal(t, expected, summarizeEchoes(records, time.Unix(100, 0), time.Unix(102, 0)))
	require.Nil(t, summarizeEchoes(records, time.Unix(300, 0), time.Unix(310, 0)))
}
