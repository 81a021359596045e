package h2server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// fetchInFragments sends a request with one field of valueBytes, and then the field x-value, in frames of 1,000 bytes.
func (c *testClient) fetchInFragments(valueBytes int, value string) streamResult {
	fragments := slices.Collect(slices.Chunk(c.encodeRequest("/", "x-long", strings.Repeat("~", valueBytes), "x-value", value), 1000))
	streamID := c.openStream(http2.HeadersFrameParam{BlockFragment: fragments[0], EndStream: true})
	for index, fragment := range fragments[1:] {
		require.NoError(c.t, c.WriteContinuation(streamID, index == len(fragments)-2, fragment))
	}
	return c.readResult(streamID)
}

func TestFieldOverTheLimitFailsOnlyItsRequest(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	waitingID := c.startUpload("/")
	require.Equal(t, "first|", c.fetchInFragments(testMaxHeaderBytes/2, "first").body)
	require.Equal(t, "431", c.fetchInFragments(testMaxHeaderBytes*3/2, "second").status)
	require.Equal(t, "second|", c.fetchPath("/", "x-value", "second").body, "the table has the last field of the rejected request")
	c.sendData(waitingID, true, "body", 0)
	require.Equal(t, "|body", c.readResult(waitingID).body)

	c.fetchInFragments(testMaxHeaderBytes*maxBlockFactor, "third")
	require.Equal(t, "PROTOCOL_ERROR", c.goAwayCode)
}
