package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/payment"
)

func TestResultStoreOrdersResultsByIndex(t *testing.T) {
	late := history.Payment{Item: workload.Item{Index: 2*resultsPerBlock + 1, Replaced: &workload.Item{Amount: 7}}, Latency: time.Second}
	warmUp := history.Payment{Item: workload.Item{Index: 1, Offset: -time.Second}}
	var store resultStore
	store.addResult(&completion{record: late, id: payment.ID{1}, lag: 3 * time.Millisecond})
	store.addResult(&completion{record: warmUp, id: payment.ID{2}, lag: time.Second})
	records, ids, lags := store.takeResults()
	require.Len(t, records, int(late.Index)+1)
	require.Equal(t, []history.Payment{{}, warmUp, late}, []history.Payment{records[0], records[1], records[late.Index]})
	require.Equal(t, []payment.ID{{2}, {1}}, []payment.ID{ids[1], ids[late.Index]})
	require.Equal(t, []history.Millis{3}, lags)
}
