package h2filter

import (
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestMalformedRequestsAreThoseThatTheServerResets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := connectClient(t, false, 1<<30, useExtensionServer, func(server *http.Server) { server.DisableGeneralOptionsHandler = true })
	resetCounts := map[bool]int{}
	for range 3000 {
		frame := &http2.MetaHeadersFrame{HeadersFrame: &http2.HeadersFrame{FrameHeader: http2.FrameHeader{StreamID: c.nextStreamID}}}
		var namesAndValues []string
		// Each row has the name, the usual value, and the other values. An empty value omits the field.
		for _, row := range [][]string{
			{":method", "GET", "", "CONNECT", "OPTIONS", "a b"},
			{":scheme", "http", "", "https", "ftp"},
			{":path", "/", "", "*", "a", "//[a", "/%", "/%41", "/?%", "/a\tb", "/a b", "/\xff", "http://a/"},
			{":authority", "a", "", "u@a", "a b"},
			{":protocol", "", "websocket"},
			{"host", "", "a", "b"},
			{"host", "", "a"},
		} {
			value := row[1]
			if random.IntN(3) == 0 {
				value = row[1+random.IntN(len(row)-1)]
			}
			if value != "" {
				frame.Fields, namesAndValues = append(frame.Fields, hpack.HeaderField{Name: row[0], Value: value}), append(namesAndValues, row[0], value)
			}
		}
		if random.IntN(20) == 0 {
			frame.Priority.StreamDep = frame.StreamID
		}
		result := c.readResult(c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeFields(namesAndValues...), EndHeaders: true, EndStream: true, Priority: frame.Priority}))
		require.Equal(t, result.status == "", isMalformed(frame), "%q", namesAndValues)
		resetCounts[result.status == ""]++
	}
	require.Greater(t, min(resetCounts[false], resetCounts[true]), 500)
}
