package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestNoResponseMayBeCached(t *testing.T) {
	f := newFixture(nil)
	_, id := signPayment(0)
	for _, target := range []string{
		"/v1/accounts/" + payment.NewKey([32]byte{1}).GetAddress().String(), "/v1/payments/" + id.String(), "/v1/checkpoints/latest",
		"/v1/archive", "/readyz", "/metrics", "/unknown",
	} {
		require.Equal(t, "no-store", f.sendRequest("GET", target, nil).Header().Get("Cache-Control"), target)
	}
}
