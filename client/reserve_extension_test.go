package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// repeatForgottenExtension requires that a file gets its own lock if that has applied, and never the lock of another file.
func repeatForgottenExtension(t *testing.T, hasRegister, isCaptured, isApplied bool) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		deadline := time.Now().Add(testTerm)
		if hasRegister {
			f.requireReserve("old", 2100, 5*time.Minute)
			f.captureFares("journal", []Fare{f.takeFare("old", 100)}) // It creates the register, whose absence has no proof.
		} else {
			f.requireReserve("old", 2000, 5*time.Minute)
		}
		fare := f.takeFare("old", 300)
		_, err := f.openReserve("old", 1700, deadline, f.losePayments(payment.KindLock, isApplied))
		require.Error(t, err)
		if isCaptured {
			require.Equal(t, "captured 300", f.captureFares("journal", []Fare{fare}))
		}
		if f.exceedRetention(); isApplied {
			status, err := f.openReserve("old", 1700, deadline)
			require.NoError(t, err)
			require.Equal(t, deadline.Unix(), status.Deadline.Unix())
			return
		}
		requireValue(f.openReserve("new", 1700, deadline))
		_, err = f.openReserve("old", 1700, deadline)
		require.ErrorIs(t, err, ErrReserveLocked, "hasRegister is %t, and isCaptured is %t", hasRegister, isCaptured)
	})
}

// KB2004. Neither an uncaptured voucher nor a captured one may explain a payment of the other file.
func TestVouchersExplainOnlyTheirCapturesAfterAForgottenExtension(t *testing.T) {
	for _, hasRegister := range []bool{false, true} {
		for _, isCaptured := range []bool{false, true} {
			repeatForgottenExtension(t, hasRegister, isCaptured, false)
			repeatForgottenExtension(t, hasRegister, isCaptured, true)
		}
	}
}

// KB2023. The account has the capture before the extension, so that must not explain a payment after it.
func TestOmittedRegisterExplainsNoLockOfAnotherFile(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		deadline := time.Now().Add(testTerm)
		f.requireReserve("old", 2000, 5*time.Minute)
		require.Equal(t, "captured 300", f.captureFares("journal", []Fare{f.takeFare("old", 300)}))
		time.Sleep(10 * time.Second)
		register := payment.ComputeRegisterAddress(f.reserve.ComputeAddress(), 0)
		_, err := f.openReserve("old", 1400, deadline, routeRequests(register.String(), f.serveAbsence(f.serveGateway), f.losePayments(payment.KindLock, false)))
		require.Error(t, err)
		f.exceedRetention()
		requireValue(f.openReserve("new", 1700, deadline))
		_, err = f.openReserve("old", 1700, deadline)
		require.ErrorIs(t, err, ErrReserveLocked)
	})
}

// KB2007
func TestSmallFaresDoNotDelayTheOneThatCreatesTheOperator(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 5000, testTerm)
		var fares []Fare
		for range maxConcurrentCaptures + 2 {
			fares = append(fares, f.takeFare("reserve", 10))
		}
		const minFirstDeposit = 200
		gateway := f.interceptPayments(payment.KindCapture, func(signed payment.Signed, writer http.ResponseWriter, request *http.Request) {
			if f.readRevenue() == 0 && signed.Amount < minFirstDeposit {
				writeJSON(writer, http.StatusUnprocessableEntity, payment.Problem{Code: "deposit_too_small"})
			} else {
				f.serveGateway(writer, request)
			}
		})
		f.runDepot("journal", 10*time.Minute, append(fares, f.takeFare("reserve", minFirstDeposit)), gateway)
		require.EqualValues(t, 10*len(fares)+minFirstDeposit, f.readRevenue())
	})
}

// KB2181
func TestCopyKeepsItsPendingLockForAConfirmedMove(t *testing.T) {
	state := reserveState{Seal: "original", Lock: &pendingLock{Deadline: uint64(time.Now().Add(testTerm).Unix())}}
	require.True(t, state.applySeal("copy"))
	require.True(t, state.isReadOnly)
}
