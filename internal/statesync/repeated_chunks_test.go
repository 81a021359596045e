package statesync

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
)

func TestPeerCannotDrawAnImageWithoutEnd(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB20", "copies of the image in one minute") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const imageBytes = 1 << 20
		sentBytes := 0
		server := NewServer(&image{number: 1, chunks: [][]byte{make([]byte, imageBytes)}}, func(messages []protocol.Message) {
			sentBytes += len(messages[0].Payload)
		})
		for range 600 {
			server.HandleMessage(1, message{kind: kindChunkRequest, number: 1}.encode())
			time.Sleep(100 * time.Millisecond)
		}
		server.Close()
		require.LessOrEqual(t, sentBytes/imageBytes, int(time.Minute/requestTimeout), "copies of the image in one minute")
	})
}
