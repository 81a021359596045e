package h2filter

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// inputConnection reads from input.
type inputConnection struct {
	net.Conn
	input io.Reader
}

func (c inputConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func TestBodyOfAnAnsweredRequestIsDiscardedFromTheReadAheadBuffer(t *testing.T) {
	input := bytes.NewBufferString(http2.ClientPreface)
	connection := newTestConnection(inputConnection{input: input})
	_, err := io.ReadFull(connection, make([]byte, len(http2.ClientPreface)))
	require.NoError(t, err)
	connection.answeredStreamID, connection.input.onDrained = 1, func() {}

	var expected bytes.Buffer
	passed := http2.NewFramer(io.MultiWriter(input, &expected), nil)
	require.NoError(t, http2.NewFramer(input, nil).WriteData(1, true, []byte("body")))
	require.NoError(t, passed.WritePing(false, [8]byte{1}))
	require.True(t, connection.input.readChunk(func(int) bool { return true }))
	require.NoError(t, passed.WritePing(false, [8]byte{2}))

	output, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, expected.Bytes(), output)
}
