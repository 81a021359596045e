package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

const testTerm = 720 * time.Hour

// reserveFixture is the reserve of payerKey for transportKey, on a fakeLedger. Each call has its own client, as a command does.
type reserveFixture struct {
	*fakeLedger
	t         *testing.T
	directory string
	reserve   payment.Reserve
}

func runWithReserve(t *testing.T, test func(*testing.T, *reserveFixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		reserve := payment.Reserve{Owner: payerKey.GetAddress(), Operator: transportKey.GetAddress(), VoucherKey: payerKey.GetAddress()}
		test(t, &reserveFixture{fakeLedger: newFakeLedger(newFakeNetwork(t, 5)), t: t, directory: t.TempDir(), reserve: reserve})
		time.Sleep(time.Minute) // Delayed requests end.
	})
}

func (f *reserveFixture) getFile(name string) ReserveFile {
	return ReserveFile{Path: filepath.Join(f.directory, name), Key: payerKey}
}

func (f *reserveFixture) copyFile(source, target string) {
	state := requireValue(f.getFile(source).loadState())
	state.Seal = "" // No seal shows the copy, as in a disk image.
	require.NoError(f.t, os.WriteFile(f.getFile(target).Path, requireValue(statefile.EncodeObject(state)), 0o600))
}

// runCall gives the client and the call the same timeout. Without gateways, it uses a correct one.
func (f *reserveFixture) runCall(timeout time.Duration, gateways []http.HandlerFunc, call func(*Client)) {
	if len(gateways) == 0 {
		gateways = []http.HandlerFunc{f.serveGateway}
	}
	c := f.newClient(f.t, gateways...)
	defer c.Close()
	c.config.Timeout = timeout
	call(c)
}

// runWallet opens the wallet of the device that has the reserve file name.
func (f *reserveFixture) runWallet(name string, timeout time.Duration, gateways []http.HandlerFunc, call func(*Wallet)) {
	f.runCall(timeout, gateways, func(c *Client) {
		wallet := requireValue(OpenWallet(WalletConfig{Client: c, Key: payerKey, Path: f.getFile(name).Path + ".wallet"}))
		defer func() { requireValue(0, wallet.Close()) }()
		call(wallet)
	})
}

// cancelPayments cancels the pending payments of the wallet of the file "reserve".
func (f *reserveFixture) cancelPayments() {
	f.runWallet("reserve", time.Minute, nil, func(wallet *Wallet) {
		for _, pending := range wallet.ListPending() {
			requireValue(wallet.Cancel(f.t.Context(), pending.ComputeID(f.GetID())))
		}
	})
}

func (f *reserveFixture) openReserve(name string, amount uint64, deadline time.Time, gateways ...http.HandlerFunc) (status ReserveStatus, err error) {
	f.runWallet(name, time.Minute, gateways, func(wallet *Wallet) {
		status, err = f.getFile(name).Open(limitTime(f.t, time.Minute), wallet, f.reserve.Operator, amount, deadline)
	})
	return status, err
}

func (f *reserveFixture) endorseReserve(name string) (err error) {
	f.runCall(time.Minute, nil, func(c *Client) {
		var endorsement payment.Endorsement
		if endorsement, err = c.EndorseReserve(f.t.Context(), transportKey, f.reserve); err == nil {
			err = f.getFile(name).AddEndorsement(endorsement)
		}
	})
	return err
}

// requireReserve opens and endorses the reserve for lifetime.
func (f *reserveFixture) requireReserve(name string, amount uint64, lifetime time.Duration) {
	f.t.Helper()
	status, err := f.openReserve(name, amount, time.Now().Add(lifetime))
	require.NoError(f.t, err)
	require.GreaterOrEqual(f.t, status.Available, amount)
	require.NoError(f.t, f.endorseReserve(name))
}

func (f *reserveFixture) takeFare(name string, amount uint64) Fare {
	f.t.Helper()
	voucher, _, err := f.getFile(name).SignVoucher(newFareRequest(amount))
	require.NoError(f.t, err)
	return Fare{Type: FareSingle, Amount: amount, Voucher: voucher}
}

// runDepot captures open holds too.
func (f *reserveFixture) runDepot(journalName string, timeout time.Duration, fares []Fare, gateways ...http.HandlerFunc) (captures []Capture) {
	f.runCall(timeout, gateways, func(c *Client) {
		config := DepotConfig{Key: transportKey, JournalPath: filepath.Join(f.directory, journalName), CapturesOpenHolds: true}
		captures = requireValue(c.CaptureFares(limitTime(f.t, timeout), config, fares))
	})
	return captures
}

// captureFares returns the status, the loss and the amount of each result.
func (f *reserveFixture) captureFares(journalName string, fares []Fare, gateways ...http.HandlerFunc) string {
	var results []string
	for _, capture := range f.runDepot(journalName, 10*time.Minute, fares, gateways...) {
		results = append(results, strings.Join(strings.Fields(fmt.Sprint(capture.Status, " ", capture.Loss, " ", capture.Amount)), " "))
		if capture.IsOwnerDishonest {
			results[len(results)-1] += " dishonest"
		}
	}
	return strings.Join(results, "; ")
}

func (f *reserveFixture) readRevenue() uint64 {
	return f.readAccount(f.reserve.Operator).Balance - genesis.TestWalletBalance
}

// interceptPayments passes each submission of a payment of that kind to intercept, and all other requests to a correct gateway.
func (f *reserveFixture) interceptPayments(kind payment.Kind, intercept func(payment.Signed, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body := requireValue(io.ReadAll(request.Body))
			request.Body = io.NopCloser(bytes.NewReader(body))
			signed, _ := readPayment(request)
			if request.Body = io.NopCloser(bytes.NewReader(body)); signed.Kind == kind {
				intercept(signed, writer, request)
				return
			}
		}
		f.serveGateway(writer, request)
	}
}

// losePayments is a gateway that never answers a payment of that kind. It loses the request, or else only the response.
func (f *reserveFixture) losePayments(kind payment.Kind, isApplied bool) http.HandlerFunc {
	return f.interceptPayments(kind, func(_ payment.Signed, writer http.ResponseWriter, request *http.Request) {
		if isApplied {
			f.serveGateway(httptest.NewRecorder(), request)
		}
		serveNothing(writer, request)
	})
}
