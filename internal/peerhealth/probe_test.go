package peerhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

func TestProbeFindsOnlyASilentPeer(t *testing.T) {
	const probedPeer, timeout = 1, 2 * time.Second
	for name, test := range map[string]struct {
		replyingPeer                 protocol.ValidatorIndex
		hasMajorityContact, isSilent bool
		requestCount                 int
	}{
		"the peer replies":          {probedPeer, true, false, 1},
		"another peer replies":      {2, true, true, probeRequestCount},
		"this validator is cut off": {2, false, false, 0},
	} {
		d, requestCount := Detector{hasMajorityContact: test.hasMajorityContact}, 0
		for elapsed := time.Duration(0); elapsed <= timeout; elapsed += 50 * time.Millisecond {
			needsRequest, isSilent := d.ProbePeer(time.Unix(1, 0).Add(elapsed), probedPeer, timeout)
			require.Equal(t, test.isSilent && elapsed == timeout, isSilent, name)
			if needsRequest {
				requestCount++
				d.RecordProbeReply(test.replyingPeer)
			}
		}
		require.Equal(t, test.requestCount, requestCount, name)
	}
}
