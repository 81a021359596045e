package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// A copy of a session stands for a resumed memory snapshot. Equal plaintexts give equal packets only under one key and nonce.
func TestResumedSnapshotRepeatsNoNonce(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1444", "packets of the original and the snapshot") {
		return
	}
	original, _ := openOfflineSessions(t, createOfflineTransport(0, 2), createOfflineTransport(1, 2))
	snapshot := *original
	sealZeros := func(sender *session) []byte { return sender.sealPacket(make([]byte, dataHeaderBytes+32, 128), 0) }
	require.NotEqual(t, sealZeros(original), sealZeros(&snapshot), "packets of the original and the snapshot")
}
