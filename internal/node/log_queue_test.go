package node

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLogQueueCountsTheLinesThatABlockedOutputLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := newLogQueue()
		go queue.writeLines(writer, func(lineCount int64) { _, _ = fmt.Fprintf(queue, "%d dropped", lineCount) })
		for range 1 + maxQueuedLogLines + 7 {
			_, _ = fmt.Fprintln(queue, "line")
			synctest.Wait()
		}
		expected := strings.Repeat("line\n", 1+maxQueuedLogLines) + "7 dropped"
		actual, err := io.ReadAll(io.LimitReader(reader, int64(len(expected))))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		queue.flushAndStop()
	})
}
