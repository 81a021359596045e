package client

import (
	"encoding/hex"
	"net/http"
	"net/http/httputil"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

func TestNoRequestOfACancellationHoldsTheSignature(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		payer, shop := payment.NewKey(genesis.DeriveTestWalletSeed(0)), payment.NewKey(genesis.DeriveTestWalletSeed(1))
		reference, secret := NewReference()
		for sequence, cancelPayment := range []func(*Client, *payment.Signed) (Result, error){
			func(c *Client, signed *payment.Signed) (Result, error) {
				return c.CancelWithKey(t.Context(), signed, shop)
			},
			func(c *Client, signed *payment.Signed) (Result, error) {
				return c.CancelWithSecret(t.Context(), signed, secret)
			},
		} {
			fields := f.signPayment(uint64(sequence), 5).Payment
			fields.Reference = reference
			signed, _ := payer.Sign(f.GetID(), fields)
			rejectSignature := func(writer http.ResponseWriter, _ *http.Request) {
				writeJSON(writer, http.StatusBadRequest, payment.Problem{Code: "invalid_signature"})
			}
			var gateways []http.HandlerFunc
			for _, handler := range []http.HandlerFunc{serveDecline, rejectSignature, f.forgeOutcome(payment.StatusFinal), serveNothing, f.serveHonestly} {
				gateways = append(gateways, func(writer http.ResponseWriter, request *http.Request) {
					content := string(requireValue(httputil.DumpRequest(request, true)))
					assert.NotContains(t, content, hex.EncodeToString(signed.Signature[32:]))
					assert.NotContains(t, content, hex.EncodeToString(secret[:]))
					handler(writer, request)
				})
			}
			c := f.newClient(t, gateways...)
			_, err := cancelPayment(c, &signed)
			requireOutcome(t, err, "refused")

			damaged := signed
			damaged.Signature[40] ^= 1
			_, err = cancelPayment(c, &damaged)
			require.ErrorIs(t, err, payment.ErrInvalidSignature)
		}
	})
}
