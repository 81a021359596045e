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
	"voltra.dev/voltra/internal/wire"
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

// serveByPayment serves the proofs of before until the wallet's first payment, and then those of after.
func (f *fakeNetwork) serveByPayment(before, after http.HandlerFunc) http.HandlerFunc {
	return routeRequests("/proof", func(writer http.ResponseWriter, request *http.Request) {
		if f.getAccount().NextSequence == 0 {
			before(writer, request)
		} else {
			after(writer, request)
		}
	}, f.serveHonestly)
}

// serveState proves state in checkpoint fakeEpoch.
func (f *fakeNetwork) serveState(state *ledger.State) http.HandlerFunc {
	snapshot := &fakeSnapshot{state: state.Clone(), header: *state.GetHeader()}
	snapshot.header.Number = fakeEpoch
	snapshot.certificate = f.buildCertificate(&snapshot.header, f.quorum)
	return snapshot.serveProofs(0)
}

// Two files would sign the same voucher numbers. Only a liar answers, and it denies the reserve for as long as it can.
func TestSecondFileOfAReserveSignsNothingAfterAFalseAbsence(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		reserve, deadline := payment.Reserve{Owner: payerKey.GetAddress(), Operator: shop, VoucherKey: payerKey.GetAddress()}, time.Now().Add(time.Hour)
		state := ledger.NewState(f.genesis, requireValue(ledger.NewGenesisAccounts([]payment.Address{reserve.ComputeAddress()}, []uint64{2000})))
		lock := payerKey.SignLock(f.GetID(), reserve, 1, uint64(deadline.Unix()), fakeEpoch)
		state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(time.Now().UnixMilli()), Eligible: []*lane.Payment{new(lane.NewPayment(f.GetID(), &lock))}}))
		locked := f.serveState(state)
		wallet := f.openWallet(t, getWalletPath(t), f.serveByPayment(routeRequests("/v1/accounts/", f.serveAbsence(locked), locked), locked))
		file := ReserveFile{Path: filepath.Join(t.TempDir(), "reserve"), Key: payerKey}
		for range 2 {
			_, err := file.Open(limitTime(t, time.Minute), wallet, shop, 2000, deadline)
			require.ErrorIs(t, err, ErrReserveLocked)
		}
		require.ErrorContains(t, file.AddEndorsement(payerKey.SignEndorsement(f.GetID(), reserve, 2000, uint64(deadline.Unix()))), "has the deadline")
	})
}

// Another process or a thief names another recovery account just before the call's record, which is final too.
func TestSetRecoveryAccountSucceedsOnlyIfItsRecordCounts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		account := payerKey.GetAddress()
		network := *f.genesis
		network.WireVersion = wire.Version10
		state := ledger.NewState(&network, requireValue(ledger.NewGenesisAccounts([]payment.Address{account, shop}, []uint64{2000, 2000})))
		payRecord := func(payer payment.Address, sequence uint64, recordType payment.KeyRecordType, key payment.Address) *lane.Payment {
			fields := payment.Payment{Payer: payer, Sequence: sequence, Payee: payment.ComputeKeyRecord(recordType, account, 0, key), Amount: 1000}
			return new(lane.NewPayment(f.GetID(), &payment.Signed{Payment: fields}))
		}
		applyPayments := func(eligible ...*lane.Payment) http.HandlerFunc {
			state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(time.Now().UnixMilli()), TimeFloorMillis: uint64(time.Now().UnixMilli()), UpgradesHeader: true, Eligible: eligible}))
			return f.serveState(state)
		}
		applyPayments()
		before := applyPayments()
		after := applyPayments(payRecord(account, 0, payment.RecordFirstRecovery, riderReserve.ComputeAddress()), payRecord(account, 1, payment.RecordFirstRecovery, shop))
		_, err := f.openWallet(t, getWalletPath(t), f.serveByPayment(before, after)).SetRecoveryAccount(limitTime(t, time.Minute), account, shop)
		canReplaceKey := state.CanCreateKeyRecord(payRecord(shop, 0, payment.RecordSigner, shop), state.GetHeader().AccountCount)
		require.True(t, err != nil || canReplaceKey, "the call has succeeded, but the recovery account cannot replace the key")
		require.ErrorIs(t, err, ErrRecoveryIgnored)
		_, err = f.openWallet(t, getWalletPath(t), after).SetRecoveryAccount(limitTime(t, time.Minute), account, shop)
		require.ErrorIs(t, err, ErrRecoveryIgnored, "a repeated call")
	})
}

// The first deposit never reaches the ledger, and the call is repeated after the retention of the validators.
func TestReserveIsOpenedAfterAForgottenDeposit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path, file := getWalletPath(t), ReserveFile{Path: filepath.Join(t.TempDir(), "reserve"), Key: payerKey}
		wallet := f.openWallet(t, path, f.serveQueriesOnly(serveNothing))
		_, _ = file.Open(limitTime(t, time.Minute), wallet, shop, 2000, time.Now().Add(720*time.Hour))
		pending := wallet.ListPending()
		require.Len(t, pending, 1)
		require.NoError(t, wallet.Close())
		time.Sleep(time.Hour)
		wallet = f.openWallet(t, path, serveForgotten(f.GetID(), &pending[0], f.serveHonestly))
		require.NoError(t, wallet.Discard(t.Context(), pending[0].ComputeID(f.GetID())))
		_, _ = file.Open(limitTime(t, time.Minute), wallet, shop, 2000, time.Now().Add(720*time.Hour))
		require.EqualValues(t, 2000, genesis.TestWalletBalance-f.getAccount().Balance, "the repeated call has paid no deposit")
	})
}
