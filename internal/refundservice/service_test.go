package refundservice

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/payment"
)

// decliningWallet records the tills of its calls.
type decliningWallet struct{ tills []client.Till }

func (w *decliningWallet) RefundAtTill(_ context.Context, _ payment.Refund, till client.Till) (payment.Signed, client.Result, error) {
	w.tills = append(w.tills, till)
	return payment.Signed{}, client.Result{}, &client.DeclinedError{Code: client.CodeRefundExceedsSale}
}

func TestOnlyAValidRequestOfAListedTillReachesTheWallet(t *testing.T) {
	wallet, till, token := &decliningWallet{}, client.Till{Name: "till-1", DailyLimit: 50000}, ""
	service := &Service{Wallet: wallet, TillDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	storeToken := func(created string) error { token = created; return nil }
	require.ErrorIs(t, AddTill(service.TillDirectory, till, func(string) error { return os.ErrPermission }), os.ErrPermission)
	require.NoError(t, AddTill(service.TillDirectory, till, storeToken))
	require.ErrorIs(t, AddTill(service.TillDirectory, till, storeToken), os.ErrExist)
	require.ErrorContains(t, AddTill(service.TillDirectory, client.Till{Name: "a/b"}, storeToken), "name")
	sale, _ := payment.NewKey([32]byte{1}).Sign(payment.NetworkID{}, payment.Payment{Payee: payment.NewKey([32]byte{2}).GetAddress(), Amount: 350})
	encoded, err := json.Marshal(payment.Refund{Sale: sale, ID: "a", Amount: 100})
	require.NoError(t, err)
	body := string(encoded)
	requireStatus := func(expected int, token, body string) {
		t.Helper()
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/refunds", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		service.ServeHTTP(recorder, request)
		require.Equal(t, expected, recorder.Code, recorder.Body.String())
	}
	requireStatus(http.StatusUnprocessableEntity, token, body)
	for _, invalid := range []string{"", "till-1", token + "x", "./" + token, strings.Replace(token, "till-1", "till-2", 1)} {
		requireStatus(http.StatusUnauthorized, invalid, body)
	}
	for _, invalid := range []string{"", "{}", strings.Replace(body, `"100"`, `"0"`, 1), strings.Replace(body, `"a"`, `"a b"`, 1), strings.Repeat(" ", maxBodyBytes) + body} {
		requireStatus(http.StatusBadRequest, token, invalid)
	}
	withField := func(field string) string { return strings.TrimSuffix(body, "}") + "," + field + "}" }
	for _, ambiguous := range []string{ // KB1529
		body + body, body + "x", body + strings.Repeat(" ", maxBodyBytes), withField(`"amount":"300"`), withField(`"Amount":"300"`), withField(`"\u0061mount":"300"`),
		withField(`"receipt":{"epoch":1,"epoch":2}`), withField(`"receipt":` + strings.Repeat("[", 1<<20)),
	} {
		requireStatus(http.StatusBadRequest, token, ambiguous)
	}
	require.NoError(t, os.Remove(filepath.Join(service.TillDirectory, "till-1.json")))
	requireStatus(http.StatusUnauthorized, token, body)
	require.Equal(t, []client.Till{till}, wallet.tills)

	// KB2512. Only the wallet can distinguish a new refund from the repeat of a paid one.
	require.NoError(t, AddTill(service.TillDirectory, client.Till{Name: "till-1"}, storeToken))
	requireStatus(http.StatusUnprocessableEntity, token, body)
	require.Equal(t, client.Till{Name: "till-1", HasZeroLimit: true}, wallet.tills[1])
}
