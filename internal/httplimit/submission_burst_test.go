package httplimit

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// sendSubmissionHeaders starts one write with the headers of count submissions, as nghttp2 sends them before any body.
func (c *frameClient) sendSubmissionHeaders(t *testing.T, count int) {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	for ; count > 0; count, c.requestCount = count-1, c.requestCount+1 {
		c.block.Reset()
		for _, field := range []hpack.HeaderField{{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: submitPath}} {
			require.NoError(t, c.encoder.WriteField(field))
		}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*c.requestCount + 1), BlockFragment: c.block.Bytes(), EndHeaders: true}))
	}
	go func() { _, _ = c.socket.Write(frames.Bytes()) }()
}

// KB511
func TestBurstBeyondTheMemoryForRejectionsIsAnsweredIfTheClientReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burstCount = 4000
		f := newSmallMemoryFixture()
		f.rejectionMemory = NewPreemptiveLimit(4*baseRequestBytes, 50)
		client := f.servePipes(t, 100).connectFrameClient(1, 1<<16)
		require.NoError(t, client.framer.WriteWindowUpdate(0, 1<<30))
		client.sendSubmissionHeaders(t, burstCount)
		time.Sleep(3 * abortTimeout)
		require.Equal(t, map[string]int{"429": burstCount - testMemoryBytes/2/baseRequestBytes}, client.countStatuses())
		require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", "/livez")))
		require.Zero(t, f.dispatchedBytes.Load())
	})
}

func TestBurstBeyondTheMemoryForRejectionsClosesAConnectionThatIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallMemoryFixture()
		f.rejectionMemory = NewPreemptiveLimit(4*baseRequestBytes, 50)
		client := &frameClient{socket: f.servePipes(t, 100).dialClient(1)}
		client.encoder = hpack.NewEncoder(&client.block)
		preface := bytes.NewBufferString(http2.ClientPreface)
		require.NoError(t, http2.NewFramer(preface, nil).WriteSettings())
		_, err := client.socket.Write(preface.Bytes())
		require.NoError(t, err)
		client.sendSubmissionHeaders(t, maxConcurrentStreams)
		time.Sleep(3 * abortTimeout)
		require.Zero(t, f.paymentMemory.GetTotal()+f.rejectionMemory.GetTotal()+f.GetClientMemoryBytes())
	})
}
