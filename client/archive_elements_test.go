package client

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

func TestArchivePageWithManyElementsIsNotDecoded(t *testing.T) {
	f := newFakeNetwork(t, 10)
	c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
		page := map[string]any{"payments": make([]struct{}, maxArchiveResponseBytes/5)}
		writeJSON(writer, http.StatusOK, requireValue(statement.EncryptResponse(request.Header.Get("Authorization"), page)))
	})
	archive := statement.NewClient(c.config.Gateways[0], statement.NewAccountCredential(f.GetID(), payerKey.GetAddress(), payerKey.GetSeed()))
	archive.SetHTTPClient(&http.Client{Transport: archiveTransport{c}})
	if page, err := archive.FindPayments(t.Context(), payerKey.GetAddress(), statement.Range{}, payment.Reference{}); err == nil {
		require.LessOrEqual(t, len(page.Payments), statement.MaxPageSize, "decoded elements of one page")
	}
}
