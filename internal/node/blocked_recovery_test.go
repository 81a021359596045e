package node

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/replica"
)

// KB170: no payment becomes final in a blocked recovery, although a quorum votes and the checkpoint is not yet 20 s old.
func TestValidatorIsNotHealthyInBlockedRecovery(t *testing.T) {
	const quorum = 4
	for name, test := range map[string]struct {
		current      replica.Status
		ageMillis    int64
		expectedCode string
	}{
		"vouched validator in the first view": {replica.Status{HasLostVotes: true}, 3500, "joining"},
		"vouched validator without approval":  {replica.Status{HasLostVotes: true, View: 2, BlockReason: "the cause"}, 6000, "checkpoint_blocked"},
		"survivor":                            {replica.Status{View: 2, BlockReason: "the cause"}, 6000, "checkpoint_blocked"},
		"one faulty leader":                   {replica.Status{View: 1, BlockReason: "the cause"}, 6000, codeHealthy},
		"absent leaders":                      {replica.Status{View: 3}, 7000, codeHealthy},
	} {
		status := &api.Status{
			HeardPeerCount: quorum - 1, View: test.current.View, CheckpointAgeMillis: test.ageMillis, Diagnosis: api.Diagnosis{Fault: api.FaultNone, Code: codeHealthy},
		}
		assert.Equal(t, test.expectedCode, diagnoseCheckpoint(status, &test.current, quorum).Code, name)
	}
}

func TestStalledCatchUpNamesTheRecovery(t *testing.T) {
	status := &api.Status{CheckpointAgeMillis: 1000, Diagnosis: api.Diagnosis{Fault: api.FaultValidator, Code: "catching_up"}}
	assert.Empty(t, diagnoseCheckpoint(status, &replica.Status{}, 4).Message)
	status.CheckpointAgeMillis += maxCheckpointAge.Milliseconds()
	assert.Contains(t, diagnoseCheckpoint(status, &replica.Status{}, 4).Message, "Stale disks")
}
