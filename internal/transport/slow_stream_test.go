package transport

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

// KB137
func TestRequestedMessageCanOutlastTheStreamTimeout(t *testing.T) {
	t.Parallel()
	const recordCount = 6
	receiver, sender := startPair(t, createConfigs(t, 2))
	sendPayloads(receiver, 1, createPayload(wire.KindBundleRequest, 2))
	writer := openStream(t, sender, 0)
	records := writer.appendRecord(nil, binary.BigEndian.AppendUint32(nil, recordCount*maxRecordBytes))
	for index := range recordCount {
		if index > 0 {
			time.Sleep(streamTimeout / 4)
		}
		_, err := writer.connection.Write(writer.appendRecord(records, createPayload(wire.KindBundle, maxRecordBytes)))
		require.NoError(t, err)
		records = nil
	}
	require.Len(t, receiveMessages(t, receiver, 1)[0].Payload, recordCount*maxRecordBytes)
}
