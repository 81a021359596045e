package client

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// Checkpoints stall after the key record is final, so the old key can still spend.
func TestReplaceKeyWaitsForAProofOfItsRecord(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		serveProofsAfterPayment := func(handler http.HandlerFunc) http.HandlerFunc {
			return func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasPrefix(request.URL.Path, "/v1/accounts/") && f.getAccount().NextSequence > 0 {
					handler(writer, request)
				} else {
					f.serveHonestly(writer, request)
				}
			}
		}
		honest := serveProofsAfterPayment(func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "checkpoint_not_found"})
		})
		liar := serveProofsAfterPayment(f.buildSnapshot(fakeEpoch+100, payment.Account{}, 1).serveProofs(0))
		wallet := f.openWallet(t, getWalletPath(t), honest, honest, liar)
		_, err := wallet.ReplaceKey(t.Context(), shop, payment.NewKey([32]byte{9}).GetAddress())
		require.EqualValues(t, 1, f.getAccount().NextSequence)
		require.Error(t, err, "ReplaceKey has succeeded without a certified checkpoint that holds the record")
	})
}

// The first deposit reaches the ledger only after the call has ended, as in an outage.
func TestRepeatedOpenOfAReserveDepositsOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		const amount = 2000
		outageEnd, delayed := time.Now().Add(20*time.Second), make(chan payment.Signed, 1000)
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(func(writer http.ResponseWriter, request *http.Request) {
			if time.Now().Before(outageEnd) {
				if signed, void := readPayment(request); void == nil {
					delayed <- signed
				}
				serveNothing(writer, request)
				return
			}
			for len(delayed) > 0 {
				f.applyPayment(new(<-delayed))
			}
			f.serveHonestly(writer, request)
		}))
		file, deadline := ReserveFile{Path: filepath.Join(t.TempDir(), "reserve"), Key: payerKey}, time.Now().Add(720*time.Hour)
		for time.Now().Before(outageEnd) {
			ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
			_, _ = file.Open(ctx, wallet, shop, amount, deadline)
			cancel()
		}
		require.EqualValues(t, amount, genesis.TestWalletBalance-f.getAccount().Balance, "the deposits of the repeated calls")
	})
}

// After a restart of all validators, the time floor lags by their downtime for over a day.
func TestReserveIsEndorsedAfterAnOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		reserve, now := payment.Reserve{Owner: payerKey.GetAddress(), Operator: shop, VoucherKey: payerKey.GetAddress()}, time.Now()
		state := ledger.NewState(f.genesis, requireValue(ledger.NewGenesisAccounts([]payment.Address{reserve.ComputeAddress()}, []uint64{2000})))
		lock := payerKey.SignLock(f.GetID(), reserve, 1, uint64(now.Add(time.Hour).Unix()), fakeEpoch)
		state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(now.UnixMilli()), Eligible: []*lane.Payment{new(lane.NewPayment(f.GetID(), &lock))}}))
		for _, downtime := range []time.Duration{0, time.Minute} {
			latest := &fakeSnapshot{state: state, header: *state.GetHeader()}
			latest.header.UpgradeNumber, latest.header.TimeFloorMillis = 1, uint64(now.Add(-downtime).UnixMilli())
			latest.certificate = f.buildCertificate(&latest.header, f.quorum)
			_, err := f.newClient(t, latest.serveProofs(0)).EndorseReserve(t.Context(), payerKey, reserve)
			require.NoError(t, err, "after a downtime of %v", downtime)
		}
	})
}
