package client

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// closeEpoch returns an epoch that has all payments so far, and no later one.
func (l *fakeLedger) closeEpoch() uint64 {
	defer time.Sleep(fakeEpochDuration)
	return l.getOpenEpoch()
}

// restoreNetwork loses all payments after lastEpoch. The chain continues from that epoch, and runs for runTime.
func (l *fakeLedger) restoreNetwork(lastEpoch uint64, runTime time.Duration) {
	time.Sleep(time.Minute) // Delayed requests end.
	l.stateMutex.Lock()
	l.versions = slices.DeleteFunc(l.versions, func(version ledgerVersion) bool { return version.epoch > lastEpoch })
	for id, final := range l.outcomes {
		if final.epoch > lastEpoch {
			delete(l.outcomes, id)
			delete(l.settled, final.fields.GetRequestKey())
		}
	}
	for number := range l.checkpoints {
		if number > lastEpoch {
			delete(l.checkpoints, number)
		}
	}
	l.startTime = time.Now().Add(-time.Duration(lastEpoch+1) * fakeEpochDuration)
	l.stateMutex.Unlock()
	time.Sleep(runTime)
}

// runWithBackups runs test with a restore that loses a few epochs, and with one that loses an hour.
func runWithBackups(t *testing.T, test func(t *testing.T, f *reserveFixture, createBackup func() uint64)) {
	for _, backupAge := range []time.Duration{0, time.Hour} {
		t.Run(backupAge.String(), func(t *testing.T) {
			runWithReserve(t, func(t *testing.T, f *reserveFixture) {
				test(t, f, func() uint64 {
					defer time.Sleep(backupAge)
					return f.closeEpoch()
				})
			})
		})
	}
}

// KB2020.
func TestDepotCapturesAgainWhatARestoreHasLost(t *testing.T) {
	runWithBackups(t, func(t *testing.T, f *reserveFixture, createBackup func() uint64) {
		f.requireReserve("reserve", 2000, testTerm)
		fares := []Fare{f.takeFare("reserve", 100), f.takeFare("reserve", 200), f.takeFare("reserve", 300)}
		require.Equal(t, "captured 100", f.captureFares("journal", fares[:1]))
		lastEpoch := createBackup()
		require.Equal(t, "captured 200", f.captureFares("journal", fares[1:2]))
		f.runDepot("journal", time.Second, fares[2:], f.losePayments(payment.KindCapture, true))
		f.restoreNetwork(lastEpoch, 20*time.Second)
		require.EqualValues(t, 100, f.readRevenue())
		require.Equal(t, "unknown 200", f.captureFares("journal", fares[1:2], serveNothing))
		require.Equal(t, CaptureUnknown, f.runDepot("journal", time.Second, fares[1:2], f.losePayments(payment.KindCapture, false))[0].Status)
		require.Equal(t, "captured_earlier 100; captured_earlier 200; captured 300", f.captureFares("journal", fares))
		require.EqualValues(t, 600, f.readRevenue())
		capture := f.runDepot("journal", time.Minute, fares[1:2])[0]
		require.Contains(t, f.outcomes, capture.PaymentID)
	})
}

func TestLostCaptureOfALostDepositDeniesNoRider(t *testing.T) {
	runWithBackups(t, func(t *testing.T, f *reserveFixture, createBackup func() uint64) {
		f.requireReserve("reserve", 100, testTerm)
		lastEpoch := createBackup()
		f.requireReserve("reserve", 2000, time.Hour)
		fares := []Fare{f.takeFare("reserve", 200)}
		require.Equal(t, "captured 200", f.captureFares("journal", fares))
		f.restoreNetwork(lastEpoch, 20*time.Second)
		require.Equal(t, "unknown 200", f.captureFares("journal", fares), "an absent register has no proof")
		require.Equal(t, "captured 50", f.captureFares("journal", []Fare{f.takeFare("reserve", 50)}))
		require.Equal(t, "lost unfunded 200", f.captureFares("journal", fares))
	})
}

func TestHiddenRegisterCausesNoSecondCapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fares := []Fare{f.takeFare("reserve", 200)}
		first := f.runDepot("journal", time.Minute, fares)[0]
		for _, advanceTime := range []func(){func() {}, f.exceedRetention} {
			advanceTime()
			lieEnd := time.Now().Add(time.Second)
			repeated := f.runDepot("journal", 10*time.Minute, fares, func(writer http.ResponseWriter, request *http.Request) {
				if time.Now().Before(lieEnd) {
					routeRequests("/v1/accounts/", f.serveAbsence(f.serveGateway), f.serveGateway)(writer, request)
				} else {
					f.serveGateway(writer, request)
				}
			})[0]
			require.Equal(t, CaptureEarlier, repeated.Status)
			require.Equal(t, first.PaymentID, repeated.PaymentID)
		}
		require.EqualValues(t, 200, f.readRevenue())
	})
}

// KB2141.
func TestHiddenRegisterTurnsNoCaptureIntoALoss(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 300, time.Hour)
		fares := []Fare{f.takeFare("reserve", 200)}
		require.Equal(t, "captured 200", f.captureFares("journal", fares))
		register := payment.ComputeRegisterAddress(f.reserve.ComputeAddress(), fares[0].Voucher.Voucher.Number/payment.VouchersPerRegister)
		lyingGateway := routeRequests(register.String(), f.serveAbsence(f.serveGateway), f.serveGateway)
		for _, delay := range []time.Duration{time.Minute, 2 * time.Hour} { // The second one passes the deadline.
			time.Sleep(delay)
			require.Equal(t, "unknown 200", f.captureFares("journal", fares, lyingGateway))
			require.Equal(t, "captured_earlier 200", f.captureFares("journal", fares))
		}
		require.EqualValues(t, 200, f.readRevenue())
	})
}

// sendRepeatedly returns the result of the first call, in a new process, whose outcome is known.
func (f *reserveFixture) sendRepeatedly(request payment.Request, gateways ...http.HandlerFunc) (result Result, err error) {
	for range 12 {
		f.runWallet("reserve", DefaultTimeout, gateways, func(wallet *Wallet) { _, result, err = wallet.Send(f.t.Context(), request) })
		if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); !isUnknown {
			break
		}
	}
	return result, err
}

func (f *reserveFixture) newRangedRequest(amount uint64) payment.Request {
	request := newFareRequest(amount)
	request.ExpiresAt, request.LastEpoch = uint64(time.Now().Add(time.Hour).Unix()), f.getOpenEpoch()+100
	return request
}

// KB2022.
func TestRepeatedRequestIsPaidOnlyIfTheRestoredLedgerHasIt(t *testing.T) {
	runWithBackups(t, func(t *testing.T, f *reserveFixture, createBackup func() uint64) {
		kept := f.newRangedRequest(100)
		requireValue(f.sendRepeatedly(kept))
		lastEpoch := createBackup()
		lost := f.newRangedRequest(200)
		requireValue(f.sendRepeatedly(lost))
		f.runWallet("reserve", time.Minute, nil, func(wallet *Wallet) { require.NoError(t, wallet.rewriteLog()) }) // Both are now in the index.
		f.restoreNetwork(lastEpoch, 20*time.Second)
		require.False(t, requireValue(f.sendRepeatedly(lost)).IsRepeat)
		require.EqualValues(t, 300, f.readRevenue())
		require.Equal(t, EvidenceWallet, requireValue(f.sendRepeatedly(kept)).Evidence)
	})
}

func TestReplayedAccountCausesNoSecondPayment(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		time.Sleep(time.Minute)
		request, oldNumber := f.newRangedRequest(100), f.getCertifiedNumber()
		requireValue(f.sendRepeatedly(request))
		lyingGateway := routeRequests("/proof", f.serveReplay(oldNumber), routeRequests("/v1/accounts/", func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.Account{Balance: 1})
		}, f.serveGateway))
		for _, gateway := range []http.HandlerFunc{lyingGateway, serveNothing, f.serveGateway} {
			require.Equal(t, EvidenceWallet, requireValue(f.sendRepeatedly(request, gateway)).Evidence)
		}
		require.EqualValues(t, 100, f.readRevenue())
	})
}

// KB2021.
func TestReserveOpensAgainAfterARestore(t *testing.T) {
	for _, isExtension := range []bool{false, true} {
		runWithBackups(t, func(t *testing.T, f *reserveFixture, createBackup func() uint64) {
			var fares []Fare
			if isExtension {
				f.requireReserve("reserve", 500, 24*time.Hour)
				fares = append(fares, f.takeFare("reserve", 100))
			}
			lastEpoch, deadline := createBackup(), time.Now().Add(testTerm)
			f.captureFares("journal", fares)
			requireValue(f.openReserve("reserve", 2000, deadline))
			require.NoError(t, f.endorseReserve("reserve"))
			fares = append(fares, f.takeFare("reserve", 200))
			f.restoreNetwork(lastEpoch, time.Minute)
			require.EqualValues(t, 2000, requireValue(f.openReserve("reserve", 2000, deadline)).Available)
			require.EqualValues(t, deadline.Unix(), f.readAccount(payment.ComputeRegisterAddress(f.reserve.ComputeAddress(), payment.DeadlineRegister)).NextSequence)
			require.NoError(t, f.endorseReserve("reserve"))
			require.NotRegexp(t, "lost|unknown|unattributed", f.captureFares("journal", append(fares, f.takeFare("reserve", 2000))))
			require.Zero(t, f.readAccount(f.reserve.ComputeAddress()).Balance)
		})
	}
}

// KB2021.
func TestKeyIsReplacedAgainAfterARestore(t *testing.T) {
	runWithBackups(t, func(t *testing.T, f *reserveFixture, createBackup func() uint64) {
		lastEpoch := createBackup()
		require.NoError(t, f.replaceKey())
		f.restoreNetwork(lastEpoch, 20*time.Second)
		if err := f.replaceKey(); err != nil { // A wallet can need 32 epochs to learn of the restore.
			require.ErrorAs(t, err, new(*OutcomeUnknownError))
			require.NoError(t, f.replaceKey())
		}
		require.Equal(t, f.minFirstDeposit, genesis.TestWalletBalance-f.readAccount(f.reserve.Owner).Balance)
	})
}

// respendLostCoins loses the last two of three payments of the returned file. Another file then pays respentCount requests with the references 11 and up.
func (f *fakeNetwork) respendLostCoins(t *testing.T, respentCount byte) *Wallet {
	wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
	for reference := range byte(3) {
		requirePaid(t, wallet, newRequest(100, 1+reference), false)
	}
	time.Sleep(10 * time.Second)
	f.applied, f.balance = f.applied[:1], genesis.TestWalletBalance-100
	other := f.openWallet(t, getWalletPath(t), f.serveHonestly)
	other.config.ConfirmUnpaid = confirmAnyRequest
	for reference := range respentCount {
		requirePaid(t, other, newRequest(1, 11+reference), false)
	}
	time.Sleep(10 * time.Second)
	return f.reopenWallet(t, wallet, f.serveHonestly)
}

// KB2022.
func TestRepeatReportsNoPaymentWhoseCoinAnotherFileHasRespent(t *testing.T) {
	for respentCount := byte(1); respentCount <= 3; respentCount++ {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.respendLostCoins(t, respentCount)
			requirePaid(t, wallet, newRequest(100, 1), true)
			_, _, err := wallet.Send(t.Context(), newRequest(100, 2))
			requireErrorText(t, err, CodeConfirmationRequired)
			wallet.config.ConfirmUnpaid = confirmAnyRequest
			requirePaid(t, wallet, newRequest(100, 2), false)
			requirePaid(t, wallet, newRequest(100, 3), false)
			f.requireDebit(t, 300+uint64(respentCount))
		})
	}
}

// KB1833.
func TestRequestOfAFileThatHasRespentAllLostCoinsNeedsAConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		_, _, err := f.respendLostCoins(t, 2).Send(t.Context(), newRequest(1, 11))
		f.requireDebit(t, 102)
		requireErrorText(t, err, CodeConfirmationRequired)
	})
}

// KB1770.
func TestRunningClientReadsAnAccountAfterARestore(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		c, lastEpoch := f.newClient(t, f.serveGateway), f.closeEpoch()
		time.Sleep(time.Hour)
		lost := requireValue(c.GetAccount(t.Context(), payerKey.GetAddress()))
		f.restoreNetwork(lastEpoch, 20*time.Second)
		restored, err := c.GetAccount(t.Context(), payerKey.GetAddress())
		require.NoError(t, err)
		require.True(t, restored.IsVerified)
		require.Less(t, restored.Checkpoint.Number, lost.Checkpoint.Number)
	})
}

// serveForgottenOutcomes answers each query for an outcome as a validator does after its retention.
func (f *fakeNetwork) serveForgottenOutcomes() http.HandlerFunc {
	return routeRequests("/v1/outcomes", func(writer http.ResponseWriter, request *http.Request) {
		signed, _ := readPayment(request)
		writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID()), IsForgotten: true})
	}, f.serveHonestly)
}

func TestSilentGatewayDelaysNoPurchaseAfterAForgottenPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2380", "the purchase has waited for the silent gateway") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requirePaid(t, wallet, newRequest(100, 1), false)
		wallet = f.reopenWallet(t, wallet, f.serveForgottenOutcomes(), f.serveForgottenOutcomes(), serveNothing)
		startTime := time.Now()
		requirePaid(t, wallet, newRequest(100, 2), false)
		require.NoError(t, wallet.Close())
		require.Less(t, time.Since(startTime), 2*queryHedgeDelay, "the purchase has waited for the silent gateway")
	})
}

// KB2380.
func TestRepeatWaitsForTheRefusalFromASlowArchive(t *testing.T) {
	for _, hasEarlierPurchase := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			slowArchive := routeRequests("/v1/outcomes", delayRequests(time.Second, f.serveHonestly), f.serveHonestly)
			wallet := f.reopenWallet(t, f.respendLostCoins(t, 2), f.serveForgottenOutcomes(), f.serveForgottenOutcomes(), slowArchive)
			if hasEarlierPurchase {
				wallet.config.ConfirmUnpaid = confirmAnyRequest
				requirePaid(t, wallet, newRequest(100, 4), false)
				wallet.config.ConfirmUnpaid = nil
			}
			_, _, err := wallet.Send(t.Context(), newRequest(100, 2))
			requireErrorText(t, err, CodeConfirmationRequired)
		})
	}
}

// KB2380.
func TestPurchaseOnASlowLinkWaitsForTheRefusalFromAnArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		validator := delayRequests(400*time.Millisecond, f.serveForgottenOutcomes())
		wallet := f.reopenWallet(t, f.respendLostCoins(t, 2), validator, validator, delayRequests(800*time.Millisecond, f.serveHonestly))
		_, _, err := wallet.Send(t.Context(), newRequest(1, 11))
		requireErrorText(t, err, CodeConfirmationRequired)
	})
}

// KB1833.
func TestPurchaseWaitsForTheRefusalFromASlowArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.reopenWallet(t, f.respendLostCoins(t, 2), f.serveForgottenOutcomes(), f.serveForgottenOutcomes(), delayRequests(time.Second, f.serveHonestly))
		_, _, err := wallet.Send(t.Context(), newRequest(1, 11))
		requireErrorText(t, err, CodeConfirmationRequired)
		f.requireDebit(t, 102)
	})
}

func TestSilentGatewayDelaysNoRepeatOfAForgottenPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2382", "the repeat has waited for the silent gateway") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requirePaid(t, wallet, newRequest(100, 1), false)
		wallet = f.reopenWallet(t, wallet, f.serveForgottenOutcomes(), f.serveForgottenOutcomes(), serveNothing)
		startTime := time.Now()
		requirePaid(t, wallet, newRequest(100, 1), true)
		require.Less(t, time.Since(startTime), time.Second, "the repeat has waited for the silent gateway")
	})
}
