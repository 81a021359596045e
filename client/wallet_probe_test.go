package client

// A wallet proves a sequence number that no two gateways confirm.

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func TestLowSequenceNumberOfOneOfTwoGatewaysSelectsNoSpentCoin(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		for forged := range uint64(3) {
			t.Run(fmt.Sprintf("restored %v, next_sequence %d", isRestored, forged), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
					wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
					if isRestored {
						requireSend(t, wallet, newRequest(1, 2), "final", 0)
					}
					f.spendCoins(5)
					wallet = f.reopenWallet(t, wallet, f.forgeSequence(forged), f.forgetSpentCoins())
					requireSubmit(t, f.newClient(t, f.serveHonestly), requireValue(wallet.Sign(t.Context(), newRequest(350, 3))), "final")
				})
			})
		}
	}
}

func TestLowSequenceNumberOfOneOfTwoGatewaysCausesNoSecondCharge(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			restored := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			requireSend(t, restored, newRequest(1, 1), "final", 0)
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), "final", 1)
			gateways := []http.HandlerFunc{f.forgeSequence(1), f.serveHonestly}
			if restored = f.reopenWallet(t, restored, gateways...); isOffline {
				restored = f.reopenWallet(t, restored, serveBadGateway)
			}
			requireValue(restored.Sign(t.Context(), newRequest(1, 3)))
			f.applyPayment(new(requireValue(f.reopenWallet(t, restored, gateways...).Sign(t.Context(), newRequest(350, 2)))))
			f.requireDebit(t, 351)
		})
	}
}

func TestHighSequenceNumberOfOneOfTwoGatewaysBlocksNoPurchase(t *testing.T) {
	for _, forged := range []uint64{1, 2, 3, 500, 5000, 1<<64 - 1} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			for round := range byte(3) {
				wallet = f.reopenWallet(t, wallet, f.forgeSequence(forged), f.serveHonestly)
				var group sync.WaitGroup
				for index := range byte(4) {
					group.Go(func() {
						_, _, err := wallet.Send(limitTime(t, time.Second), newRequest(1, 1+4*round+index))
						requireOutcome(t, err, "final")
					})
				}
				group.Wait()
				time.Sleep(time.Second) // The submission of a probe between these payments ends.
				require.Empty(t, wallet.ListPending())
				require.Empty(t, requireValue(wallet.Resume(t.Context())))
				time.Sleep(DefaultLifetime * 2 / 3)
			}
			f.requireDebit(t, 12)
		})
	}
}

func TestFailedProbeGivesANewFileNoSequenceNumber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(3)
		wallet := f.openWallet(t, getWalletPath(t), f.forgeSequence(5000))
		for range 2 {
			_, err := wallet.Sign(t.Context(), newRequest(1, 2))
			require.ErrorContains(t, err, "no payment was signed")
			wallet = f.reopenWallet(t, wallet, serveBadGateway)
		}
	})
}

func TestOutdatedFilePaysWhileOneOfTwoGatewaysIsDown(t *testing.T) {
	for _, unavailable := range []http.HandlerFunc{serveBadGateway, serveNothing} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), unavailable, f.serveHonestly)
			requireSend(t, wallet, newRequest(1, 1), "final", 0)
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), "final", 1)
			wallet = f.reopenWallet(t, wallet, unavailable, f.serveHonestly)
			requireSend(t, wallet, newRequest(1, 3), "final", 3)
			requireSend(t, f.reopenWallet(t, wallet, unavailable, f.serveHonestly), newRequest(350, 2), "final", 1)
			f.requireDebit(t, 352)
		})
	}
}

func TestForgottenPaymentBlocksNothingWhileOneOfTwoGatewaysIsDown(t *testing.T) {
	for _, isDiscarded := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			signed := requireSign(t, wallet, newLastingRequest(350, 1), 0)
			f.applyPayment(&signed)
			time.Sleep(time.Hour)
			wallet = f.reopenWallet(t, wallet, serveBadGateway, f.forgetSpentCoins())
			if isDiscarded {
				require.NoError(t, wallet.Discard(t.Context(), signed.ComputeID(f.GetID())))
			}
			requireSend(t, wallet, newRequest(1, 2), "final", 2)
		})
	}
}

func TestOneGatewayCannotMakeAWalletDiscardAnUnspentPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		signed := requireSign(t, wallet, newLastingRequest(350, 1), 0)
		wallet = f.reopenWallet(t, wallet, serveBadGateway, f.forgeSequence(1))
		require.ErrorContains(t, wallet.Discard(t.Context(), signed.ComputeID(f.GetID())), "can still become final")
		_, _, err := f.reopenWallet(t, wallet, f.serveHonestly).Send(t.Context(), newRequest(1, 2))
		require.NoError(t, err)
		f.requireDebit(t, 1)
	})
}

func TestHighSequenceNumberLeavesNoProbeInASeries(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		var series []payment.Signed
		for index := range byte(4) {
			wallet = f.reopenWallet(t, wallet, f.forgeSequence(3), f.serveHonestly)
			wallet.config.KeepSigned = true
			series = append(series, requireValue(wallet.Sign(t.Context(), newLastingRequest(1, 1+index))))
		}
		require.NoError(t, wallet.Close())
		time.Sleep(2 * DefaultLifetime)
		for _, signed := range series {
			requireSubmit(t, f.newClient(t, f.serveHonestly), signed, "final")
		}
	})
}

func TestLowSequenceNumberCausesNoSecondChargeFromARestoredSeries(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		restored := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		restored.config.KeepSigned = true
		f.applyPayment(new(requireSign(t, restored, newRequest(1, 1), 0)))
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), "final", 1)
		for _, request := range []payment.Request{newRequest(1, 3), newRequest(350, 2)} {
			restored = f.reopenWallet(t, restored, f.forgeSequence(0), f.serveHonestly)
			restored.config.KeepSigned = true
			f.applyPayment(new(requireValue(restored.Sign(t.Context(), request))))
		}
		f.requireDebit(t, 351)
	})
}

// interruptProbe returns a wallet whose Sign has ended after timeout, while one of two gateways reported
// a sequence number that is too high by offset, and submit handled the submissions.
func (f *fakeNetwork) interruptProbe(t *testing.T, offset uint64, timeout time.Duration, submit http.HandlerFunc) *Wallet {
	t.Helper()
	wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
	requireSend(t, wallet, newRequest(1, 1), "final", 0)
	wallet = f.reopenWallet(t, wallet, routeRequests("/v1/payments", submit, f.raiseSequence(offset)), f.serveQueriesOnly(submit))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(timeout, cancel).Stop()
	if signed, err := wallet.Sign(ctx, newRequest(1, 2)); err == nil {
		f.requireFinalWithoutWallet(t, wallet, signed)
	}
	return wallet
}

func (f *fakeNetwork) raiseSequence(offset uint64) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		f.forgeSequence(f.getAccount().NextSequence+offset)(writer, request)
	}
}

func (f *fakeNetwork) requireFinalWithoutWallet(t *testing.T, wallet *Wallet, signed payment.Signed) {
	t.Helper()
	require.NoError(t, wallet.Close())
	wallet.config.Client.Close()
	time.Sleep(time.Second) // The gateways end its requests.
	requireSubmit(t, f.newClient(t, f.serveHonestly), signed, "final")
}

// requireOfflineSeries requires that payments for the next four coins become final without the wallet.
func (f *fakeNetwork) requireOfflineSeries(t *testing.T, wallet *Wallet) {
	t.Helper()
	for index := range byte(4) {
		wallet = f.reopenWallet(t, wallet, serveBadGateway)
		f.requireFinalWithoutWallet(t, wallet, requireValue(wallet.Sign(t.Context(), newRequest(1, 4+index))))
	}
}

func TestNextCallWithAConnectionSettlesAnUndeliveredProbe(t *testing.T) {
	for name, history := range map[string]struct{ timeout, signDelay time.Duration }{
		"interrupted":              {timeout: 100 * time.Millisecond},
		"interrupted, and expired": {timeout: 100 * time.Millisecond, signDelay: 2 * DefaultLifetime},
		"lost, and expired":        {timeout: DefaultTimeout, signDelay: 2 * DefaultLifetime},
	} {
		for _, offset := range []uint64{1, 2, 3} {
			for _, isResumed := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, offset %d, Resume %v", name, offset, isResumed), func(t *testing.T) {
					runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
						wallet := f.interruptProbe(t, offset, history.timeout, serveNothing)
						time.Sleep(history.signDelay)
						if wallet = f.reopenWallet(t, wallet, f.raiseSequence(offset), f.serveHonestly); isResumed {
							requireValue(wallet.Resume(t.Context()))
						} else {
							f.requireFinalWithoutWallet(t, wallet, requireValue(wallet.Sign(t.Context(), newRequest(1, 3))))
						}
						f.requireOfflineSeries(t, wallet)
					})
				})
			}
		}
	}
}

func TestOfflineSignUsesTheCoinOfAnExpiredHigherProbe(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.reopenWallet(t, f.interruptProbe(t, 2, DefaultTimeout, serveNothing), f.serveHonestly)
		requireValue(wallet.Resume(t.Context()))
		time.Sleep(DefaultLifetime)
		f.requireOfflineSeries(t, wallet)
	})
}

// The probe is final, so a wallet that reused its coin would get the payment refused.
func TestOfflineSignFollowsAProbeWhoseResponseIsLost(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.requireOfflineSeries(t, f.interruptProbe(t, 2, 100*time.Millisecond, f.dropResponse))
	})
}

func TestOfflineSignFollowsNoUndeliveredProbe(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB180", "outcome is unknown .*expected final") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.requireOfflineSeries(t, f.interruptProbe(t, 2, 100*time.Millisecond, serveNothing))
	})
}

func TestSeriesFollowsNoUnexpiredHigherProbe(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB180", "outcome is unknown .*expected final") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.reopenWallet(t, f.interruptProbe(t, 2, DefaultTimeout, serveNothing), f.serveHonestly)
		requireValue(wallet.Resume(t.Context()))
		f.requireOfflineSeries(t, wallet)
	})
}

func TestFalseSequenceNumberOfOneOfThreeGatewaysCausesNoProbe(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		requireSign(t, f.reopenWallet(t, wallet, f.raiseSequence(2), f.serveHonestly, f.serveHonestly), newRequest(1, 2), 1)
	})
}

func TestResumeDeliversTheProbeThatAnOfflinePaymentFollows(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.reopenWallet(t, f.interruptProbe(t, 2, 100*time.Millisecond, serveNothing), serveBadGateway)
		requireSign(t, wallet, newRequest(1, 3), 2)
		for _, settlement := range requireValue(f.reopenWallet(t, wallet, f.raiseSequence(2), f.serveHonestly).Resume(t.Context())) {
			requireOutcome(t, settlement.Err, "final")
		}
		f.requireDebit(t, 2)
	})
}

// The probe was final before the other file paid, so it does not show that the following coin is unspent.
func TestOldProbeOfARestoredFileCausesNoSecondCharge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		restored := f.interruptProbe(t, 2, 100*time.Millisecond, f.dropResponse)
		paid := requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 3), "final", 2)
		time.Sleep(time.Second) // A new payment would have another expiry.
		require.Equal(t, paid, requireSign(t, f.reopenWallet(t, restored, f.forgeSequence(1), f.serveHonestly), newRequest(350, 3), 2))
	})
}

// adoptFalseSequence returns a wallet whose first Send has used a sequence number that is too high by offset, while the honest gateway was down.
func (f *fakeNetwork) adoptFalseSequence(t *testing.T, offset uint64) *Wallet {
	t.Helper()
	f.spendCoins(2)
	wallet := f.openWallet(t, getWalletPath(t), f.raiseSequence(offset), serveBadGateway)
	requireSend(t, wallet, newRequest(350, 1), "unknown", 2+offset)
	return wallet
}

func TestWalletRecoversFromAFalseFirstSequenceNumberWithTwoGateways(t *testing.T) {
	for _, offset := range []uint64{1, 5} {
		for _, delay := range []time.Duration{0, 2 * DefaultLifetime} {
			for liarIndex := range 4 {
				t.Run(fmt.Sprintf("offset %d, delay %v, liar %d", offset, delay, liarIndex), func(t *testing.T) {
					runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
						liar := []http.HandlerFunc{f.raiseSequence(offset), f.forgeSequence(0), serveBadGateway, serveNothing}[liarIndex]
						wallet := f.adoptFalseSequence(t, offset)
						time.Sleep(delay)
						for _, request := range []payment.Request{newRequest(1, 2), newRequest(350, 1)} {
							wallet = f.reopenWallet(t, wallet, liar, f.serveHonestly)
							_, _, err := wallet.Send(t.Context(), request)
							requireOutcome(t, err, "final")
						}
						f.requireDebit(t, 353)
					})
				})
			}
		}
	}
}

func TestResumeFillsTheGapOfAFalseFirstSequenceNumber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.reopenWallet(t, f.adoptFalseSequence(t, 5), serveBadGateway, f.serveHonestly)
		requireOutcome(t, requireValue(wallet.Resume(t.Context()))[0].Err, "final")
	})
}

func TestProbeOfAForgottenCoinBlocksNoPurchase(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(3)
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for index := range byte(3) {
			signed, err := wallet.Sign(t.Context(), newRequest(1, 2+index))
			require.NoError(t, err)
			f.requireFinalWithoutWallet(t, wallet, signed)
			wallet = f.reopenWallet(t, wallet, routeRequests("/v1/accounts/", f.forgeSequence(1), f.forgetSpentCoins()), f.forgetSpentCoins())
		}
		_, _, err := wallet.Send(t.Context(), newRequest(1, 9))
		requireOutcome(t, err, "final")
	})
}

func TestSignDoesNotAwaitTheProbeOfAForgottenCoinAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(3)
		honest := f.forgetSpentCoins()
		wallet := f.openWallet(t, getWalletPath(t), honest)
		requireSign(t, wallet, newRequest(1, 2), 3)
		for index, maxDelay := range []time.Duration{maxAccountAge + accountTimeout, maxAccountAge} {
			wallet = f.reopenWallet(t, wallet, routeRequests("/v1/accounts/", f.forgeSequence(1), honest), honest)
			wallet.config.KeepSigned = true
			startTime := time.Now()
			requireSign(t, wallet, newRequest(1, byte(3+index)), uint64(4+index))
			require.LessOrEqual(t, time.Since(startTime), maxDelay)
		}
	})
}

// openKeptSeries returns a wallet with KeepSigned and two payments for shops. One of its two gateways reports forgedSequence.
func (f *fakeNetwork) openKeptSeries(t *testing.T, forgedSequence uint64) (wallet *Wallet, series []payment.Signed) {
	t.Helper()
	wallet = f.openWallet(t, getWalletPath(t), f.serveHonestly)
	wallet.config.KeepSigned = true
	series = []payment.Signed{requireSign(t, wallet, newRequest(1, 1), 0), requireSign(t, wallet, newRequest(1, 2), 1)}
	wallet = f.reopenWallet(t, wallet, f.forgeSequence(forgedSequence), f.serveHonestly)
	wallet.config.KeepSigned = true
	return wallet, series
}

func TestLowSequenceNumberDoesNotBlockSendAfterASubmittedSeries(t *testing.T) {
	for forged := range uint64(2) {
		for foreignCount := range 2 {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet, series := f.openKeptSeries(t, forged)
				f.applyPayment(&series[0])
				f.applyPayment(&series[1])
				f.spendCoins(foreignCount)
				_, _, err := wallet.Send(t.Context(), newRequest(1, 9))
				requireOutcome(t, err, "final")
			})
		}
	}
}

func TestHighSequenceNumberDoesNotMakeSendPassAKeptSeries(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, series := f.openKeptSeries(t, 2)
		_, _, err := wallet.Send(t.Context(), newRequest(1, 9))
		requireOutcome(t, err, "declined")
		require.Equal(t, series, wallet.ListPending())
		f.requireDebit(t, 0)
	})
}

func TestLowSequenceNumberDoesNotBlockSendAfterACancelledSeries(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB264", "outcome is declined .*expected final") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, series := f.openKeptSeries(t, 1)
		f.applyPayment(&series[0])
		f.applyVoid(new(requireValue(payerKey.SignVoid(f.GetID(), &series[1]))))
		_, _, err := wallet.Send(t.Context(), newRequest(1, 9))
		requireOutcome(t, err, "final")
	})
}
