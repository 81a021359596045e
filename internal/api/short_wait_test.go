package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
)

// The attestations take a round trip, and the gateway collects them only until the deadline.
func TestZeroMaxWaitLeavesTimeForAttestations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(func(limits *config.API) { limits.MaxWaitMillis = 0 })
		body, _ := signPayment(0)
		response := f.startRequest(http.MethodPost, submitPath+"?wait_ms=4000&attestors=AAMAAQ", body)
		submission := f.answerSubmission(gateway.Reply{})
		<-response
		require.Positive(t, time.Until(submission.Deadline), "time for the attestations")
	})
}
