package promises

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFirstRequestIsTheTrialOfASuspendedGateway(t *testing.T) {
	recorder := &Recorder{config: Config{APIURLs: make([]string, 3)}, suspendedUntil: make([]atomic.Int64, 3)}
	recorder.record.Start = time.Now().Add(-time.Minute)
	recorder.suspendedUntil[2].Store(1)
	for range 1000 {
		recorder.chooseGateway(0, false)
	}
	require.EqualValues(t, 1, recorder.suspendedUntil[2].Load(), "a trial renews the suspension")
	for range 1000 {
		recorder.chooseGateway(-1, false)
	}
	require.Greater(t, recorder.suspendedUntil[2].Load(), int64(1))
}
