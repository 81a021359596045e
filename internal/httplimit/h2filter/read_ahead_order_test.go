package h2filter

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// chunkedConnection returns input in chunks of random lengths.
type chunkedConnection struct {
	net.Conn
	input  io.Reader
	random *rand.Rand
}

func (c chunkedConnection) Read(buffer []byte) (int, error) {
	return c.input.Read(buffer[:min(len(buffer), 1+c.random.IntN(100))])
}

func (chunkedConnection) SetReadDeadline(time.Time) error { return nil }

func TestReadAheadReordersOnlyWindowUpdatesOfTheConnection(t *testing.T) {
	const answeredStreamID = 3
	for seed := range uint64(200) {
		random, input := rand.New(rand.NewPCG(seed, 0)), bytes.NewBufferString(http2.ClientPreface)
		writer := http2.NewFramer(input, nil)
		var expected, received [2][]byte // the payloads of stream 1, and the increments
		for index := range byte(100) {
			switch payload := bytes.Repeat([]byte{index}, random.IntN(40)); random.IntN(3) {
			case 0:
				expected[0] = append(expected[0], payload...)
				require.NoError(t, writer.WriteData(1, false, payload))
			case 1:
				expected[1] = append(expected[1], index+1)
				require.NoError(t, writer.WriteWindowUpdate(0, uint32(index+1)))
			default:
				require.NoError(t, writer.WriteData(answeredStreamID, true, payload))
			}
		}
		filter := newTestConnection(chunkedConnection{input: input, random: random})
		filter.config.HasBacklog = func() bool { return random.IntN(3) > 0 }
		filter.config.ReserveReadAhead, filter.input.onDrained = func(int) bool { return true }, func() {}
		filter.passedStreamID, filter.answeredStreamID = 1, answeredStreamID
		filter.output.sentBytes.Store(1 << 40) // The window stays exhausted.
		_, err := io.ReadFull(filter, make([]byte, len(http2.ClientPreface)))
		for reader := http2.NewFramer(nil, filter); err == nil; {
			var frame http2.Frame
			switch frame, err = reader.ReadFrame(); frame := frame.(type) {
			case *http2.DataFrame:
				received[0] = slices.Concat(received[0], frame.Data())
			case *http2.WindowUpdateFrame:
				received[1] = append(received[1], byte(frame.Increment))
			}
		}
		require.ErrorIs(t, err, io.EOF, "seed %d", seed)
		require.Equal(t, expected, received, "seed %d", seed)
	}
}
