package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/replica"
)

// KB1772.
func TestRegisterOfALostChainIsNamed(t *testing.T) {
	const highestNumber = 10
	for missingVoteEpoch, expectedCode := range map[uint64]string{highestNumber + 2: "joining", highestNumber + 60: "register_ahead"} {
		h, status := &health{}, &api.Status{HighestCertificate: highestNumber, Diagnosis: api.Diagnosis{Code: "joining"}}
		h.missingVoteEpoch.Store(missingVoteEpoch)
		require.Equal(t, expectedCode, h.diagnoseRegister(status).Code)
	}
}

// KB1760.
func TestVoterWithoutAReservationSaysThatARecoveryNeedNotWait(t *testing.T) {
	for _, code := range []string{"stalled", "catching_up"} {
		status := &api.Status{HighestCertificate: 6, CheckpointAgeMillis: maxCheckpointAge.Milliseconds() + 1, Diagnosis: api.Diagnosis{Code: code}}
		require.Contains(t, diagnoseCheckpoint(status, &replica.Status{LacksReservation: true}, 4).Message, "a recovery need not wait")
		require.NotContains(t, diagnoseCheckpoint(status, &replica.Status{}, 4).Message, "a recovery need not wait")
	}
}
