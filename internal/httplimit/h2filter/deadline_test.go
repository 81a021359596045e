package h2filter

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestIdleDeadlineOutlastsAReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer func() { _ = client.Close() }()
		connection := NewConnection(server, Config{
			OnPreface: func() {}, ReserveBuffers: func(int) error { return nil }, HasBacklog: func() bool { return false },
			ReserveReadAhead: func(int) bool { return true }, ReleaseReadAhead: func() {},
		})
		go func() { _, _ = io.WriteString(client, http2.ClientPreface) }()
		buffer := make([]byte, len(http2.ClientPreface))
		_, err := io.ReadFull(connection, buffer)
		require.NoError(t, err)

		startTime := time.Now()
		connection.backlogDeadline = startTime.Add(readAheadTimeout)
		time.AfterFunc(readAheadTimeout/2, func() { connection.SetIdleDeadline(startTime.Add(time.Minute)) })
		require.False(t, connection.readAhead())
		require.Equal(t, readAheadTimeout, time.Since(startTime))
		_, err = connection.Read(buffer)
		require.Equal(t, http2.ConnectionError(http2.ErrCodeNo), err)
		require.Equal(t, time.Minute, time.Since(startTime))
	})
}
