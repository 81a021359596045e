package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyA429WithAValidatorsCodeIsAnOverload(t *testing.T) {
	response := &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {"2"}}}
	for body, expected := range map[string]bool{
		`{"code":"overloaded"}`: true, ``: false, `<html>`: false, `{"code":429}`: false, `{"code":"Too Many Requests"}`: false, `{"code":"rate-limit"}`: false,
	} {
		answer := new(submission).classifyFailure(t.Context(), "", newStatusError(response, []byte(body))).answer
		require.Equal(t, expected, answer.IsOverloaded, body)
		require.Equal(t, 2*time.Second, answer.RetryAfter, body)
	}
}
