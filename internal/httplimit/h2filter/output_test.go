package h2filter

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestDiscardedBodiesReturnToTheSendWindow(t *testing.T) {
	c := connectClient(t, true, 1<<30)
	for range 500 {
		streamID := c.startUpload(excessPath)
		c.sendData(streamID, true, rejectionBody, 255)
		require.Equal(t, "429", c.readResult(streamID).status)
	}
	c.exchangePing()
	require.Greater(t, c.sendWindowBytes, initialWindowBytes-minRefundBytes)
}

func TestFilterAnswersOnlyWithinItsShareOfTheWindow(t *testing.T) {
	for increment, shareBytes := range map[int]int{minSharedWindowBytes - 1: 0, minSharedWindowBytes: minSharedWindowBytes / windowShareDivisor, 1 << 30: maxReservedBytes} {
		c := connectClient(t, true, increment)
		for ; shareBytes >= maxBodyBytes; shareBytes -= len(rejectionBody) {
			require.Equal(t, "429", c.fetchPath(excessPath).status)
		}
		require.Equal(t, "202", c.fetchPath(excessPath).status)
	}
}

func TestClientThatRenewsOnlyAnEmptyWindowGetsEveryResponse(t *testing.T) {
	const responseBytes = minSharedWindowBytes * 5 / 4
	for _, increments := range [][2]int{{1, 10000}, {minSharedWindowBytes, 10000}, {minSharedWindowBytes, minSharedWindowBytes}} {
		t.Run(fmt.Sprint(increments), func(t *testing.T) {
			c := connectClient(t, true, increments[0], useExtensionServer)
			for _, path := range slices.Repeat([]string{excessPath, "/?size=" + strconv.Itoa(responseBytes)}, 2) {
				streamID := c.sendRequest(path)
				c.readUntil(func() bool {
					if c.receiveWindowBytes == 0 {
						c.growWindow(increments[1])
					}
					return c.results[streamID].isEnded
				})
				require.True(t, path == excessPath || len(c.results[streamID].body) == responseBytes)
			}
		})
	}
}

func TestFilterFollowsTheClientsSettings(t *testing.T) {
	c := connectClient(t, true, minSharedWindowBytes)
	requireStatuses := func(statuses ...string) {
		t.Helper()
		for _, expected := range statuses {
			require.Equal(t, expected, c.fetchPath(excessPath).status)
		}
	}
	c.changeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(len(rejectionBody) - 1)})
	requireStatuses("202", "202")
	c.changeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxBodyBytes})
	requireStatuses("202", "429")
	// The next header block must start with a table size update, so it must be the server's.
	c.changeSettings(http2.Setting{ID: http2.SettingHeaderTableSize})
	c.ReadMetaHeaders = hpack.NewDecoder(0, nil)
	requireStatuses("202", "429")
}

func TestFilterAnswersNothingAfterGoAway(t *testing.T) {
	c := connectClient(t, true, minSharedWindowBytes)
	openID := c.startUpload("/")
	require.Equal(t, "429", c.fetchPath(excessPath).status)
	go func() { _ = c.server.Config.Shutdown(t.Context()) }()
	c.readUntil(func() bool { return c.goAwayCode != "" })
	ignoredID := c.sendRequest(excessPath)
	c.sendData(openID, true, "body", 0)
	require.Equal(t, "|body|", c.readResult(openID).body)
	require.Equal(t, "NO_ERROR", c.goAwayCode)
	require.Zero(t, c.results[ignoredID])
}

func TestFilterWritesOnlyBetweenTheServersFrames(t *testing.T) {
	var serverOutput bytes.Buffer
	framer := http2.NewFramer(&serverOutput, nil)
	var boundaries []int
	recordBoundary := func(errs ...error) {
		require.NoError(t, errors.Join(errs...))
		boundaries = append(boundaries, serverOutput.Len())
	}
	headers := http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x88}}
	recordBoundary(framer.WriteSettings(), framer.WriteSettingsAck(), framer.WriteHeaders(headers), framer.WriteContinuation(1, true, nil))
	recordBoundary(framer.WriteData(1, false, make([]byte, 20)))
	recordBoundary(framer.WriteData(1, false, nil))
	recordBoundary(framer.WriteHeaders(headers), framer.WriteContinuation(1, false, nil), framer.WriteContinuation(1, true, []byte{0x88}))

	for offset := range serverOutput.Len() + 1 {
		socket := &memoryConnection{input: bytes.NewBufferString(http2.ClientPreface)}
		connection := newTestConnection(socket)
		_, err := io.ReadAll(connection)
		require.NoError(t, err)
		connection.output.reserveWindow(minSharedWindowBytes)
		for chunk := range slices.Chunk(serverOutput.Bytes()[:offset], 1+offset%11) {
			_, err = connection.Write(chunk)
			require.NoError(t, err)
		}
		isWritten, err := connection.output.writeResponse(3, connection.config.ChooseResponse)
		require.NoError(t, errors.Join(err, connection.output.refundWindow(minRefundBytes)))
		require.Equal(t, slices.Contains(boundaries, offset), isWritten, "offset %d", offset)
		_, err = connection.Write(serverOutput.Bytes()[offset:])
		require.NoError(t, err)

		var passed []byte
		refundCount := 0
		for socket.output.Len() > 0 {
			header, err := http2.ReadFrameHeader(&socket.output)
			require.NoError(t, err)
			if payload := socket.output.Next(int(header.Length)); header.Type == http2.FrameWindowUpdate {
				refundCount++
			} else if header.StreamID != 3 {
				passed = append(appendFrameHeader(passed, header), payload...)
			}
		}
		require.Equal(t, serverOutput.Bytes(), passed, "offset %d", offset)
		require.Equal(t, 1, refundCount, "offset %d", offset)
	}
}
