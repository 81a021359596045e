package client

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// The fake ledger checks no authority, so payerKey stands for the recovery account of the operator.
func (f *reserveFixture) replaceKey(gateways ...http.HandlerFunc) (err error) {
	f.runWallet("reserve", time.Minute, gateways, func(wallet *Wallet) {
		_, err = wallet.ReplaceKey(limitTime(f.t, time.Minute), f.reserve.Operator, shop)
	})
	return err
}

func TestKeyIsReplacedAfterALostPayment(t *testing.T) {
	for name, interrupt := range map[string]func(*reserveFixture){
		"nothing": func(*reserveFixture) {}, "a cancellation": (*reserveFixture).cancelPayments, "the retention": (*reserveFixture).exceedRetention,
	} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			require.ErrorAs(t, f.replaceKey(f.losePayments(payment.KindTransfer, false)), new(*OutcomeUnknownError))
			interrupt(f)
			require.NoError(t, f.replaceKey(), "after %s", name)
			require.Equal(t, f.minFirstDeposit, genesis.TestWalletBalance-f.readAccount(f.reserve.Owner).Balance)
		})
	}
}

func TestRepeatedReplacementSucceedsAfterALostAnswer(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		require.ErrorAs(t, f.replaceKey(f.losePayments(payment.KindTransfer, true)), new(*OutcomeUnknownError))
		require.NoError(t, f.replaceKey())
		require.NoError(t, f.replaceKey())
		require.Equal(t, f.minFirstDeposit, genesis.TestWalletBalance-f.readAccount(f.reserve.Owner).Balance)
		f.runWallet("other", time.Minute, nil, func(wallet *Wallet) {
			_, err := wallet.ReplaceKey(limitTime(t, time.Minute), f.reserve.Operator, shop)
			require.ErrorIs(t, err, ErrKeyRecorded)
		})
	})
}

// KB1981. The call ends between the outcome of its payment and the checkpoint.
func TestReplacementIsRepeatedAfterAnInterruptionOfItsProof(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.runWallet("reserve", time.Minute, nil, func(wallet *Wallet) {
			_, err := wallet.ReplaceKey(limitTime(t, time.Second), f.reserve.Operator, shop)
			require.ErrorContains(t, err, "the key record is final")
		})
		require.NoError(t, f.replaceKey())
	})
}

// KB1982. The gateway denies the first record once, after another one has replaced it.
func TestFalseAbsenceOfARecordReportsNoReplacedKey(t *testing.T) {
	for _, losesAnswer := range []bool{false, true} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			if losesAnswer {
				require.Error(t, f.replaceKey(f.losePayments(payment.KindTransfer, true)))
			} else {
				require.NoError(t, f.replaceKey())
			}
			f.runWallet("other", time.Minute, nil, func(wallet *Wallet) {
				requireValue(wallet.ReplaceKey(limitTime(t, time.Minute), f.reserve.Operator, payment.NewKey([32]byte{9}).GetAddress()))
			})
			var hasDenied atomic.Bool
			require.ErrorIs(t, f.replaceKey(func(writer http.ResponseWriter, request *http.Request) {
				address, _ := payment.ParseAddress(strings.Split(request.URL.Path+"/", "/")[3])
				if recordType, _ := address.ParseKeyRecord(); recordType != 0 && !hasDenied.Swap(true) {
					request.URL.Path = strings.Replace(request.URL.Path, address.String(), payment.Address{9}.String(), 1)
				}
				f.serveGateway(writer, request)
			}), ErrKeyRecorded)
			require.True(t, hasDenied.Load())
		})
	}
}

// KB1825. Another wallet file of the recovery account replaces the key again.
func TestRepeatedReplacementFailsAfterALaterOne(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		require.ErrorAs(t, f.replaceKey(f.losePayments(payment.KindTransfer, true)), new(*OutcomeUnknownError))
		f.runWallet("other", time.Minute, nil, func(wallet *Wallet) {
			requireValue(wallet.ReplaceKey(limitTime(t, time.Minute), f.reserve.Operator, payment.NewKey([32]byte{9}).GetAddress()))
		})
		require.ErrorIs(t, f.replaceKey(), ErrKeyRecorded)
	})
}

// requireResumptionFailsAfterSuccessor interrupts a replacement, and repeats it after one by transportKey, which stands for the successor.
func (f *reserveFixture) requireResumptionFailsAfterSuccessor() {
	require.ErrorAs(f.t, f.replaceKey(f.losePayments(payment.KindTransfer, true)), new(*OutcomeUnknownError))
	f.runCall(time.Minute, nil, func(c *Client) {
		wallet := requireValue(OpenWallet(WalletConfig{Client: c, Key: transportKey, Path: f.getFile("successor").Path}))
		defer func() { require.NoError(f.t, wallet.Close()) }()
		requireValue(wallet.ReplaceKey(limitTime(f.t, time.Minute), f.reserve.Operator, payment.NewKey([32]byte{9}).GetAddress()))
	})
	require.ErrorIs(f.t, f.replaceKey(), ErrKeyRecorded, "the resumed call succeeds for a replaced key")
}

// KB1872. R26 permits a replacement for two epochs after its payer has named a successor.
func TestRepeatedReplacementFailsAfterAnEarlierHandover(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.runWallet("other", time.Minute, nil, func(wallet *Wallet) {
			requireValue(wallet.SetRecoveryAccount(limitTime(t, time.Minute), f.reserve.Operator, shop))
		})
		f.requireResumptionFailsAfterSuccessor()
	})
}

// nameSuccessor creates the record that makes payerKey the next recovery account of the operator, and then lets epochCount epochs pass.
func (f *reserveFixture) nameSuccessor(epochCount time.Duration) {
	operator := requireValue(f.newClient(f.t, f.serveGateway).GetAccount(f.t.Context(), f.reserve.Operator))
	request := payment.Request{
		Payee:  payment.ComputeKeyRecord(payment.RecordNextRecovery, f.reserve.Operator, operator.index, payerKey.GetAddress()),
		Amount: f.minFirstDeposit, ExpiresAt: uint64(time.Now().Add(time.Minute).Unix()), LastEpoch: f.getOpenEpoch() + 10,
	}
	signed, _ := transportKey.Sign(f.GetID(), request.NewRangedPayment())
	require.Empty(f.t, f.executePayment(signed.Payment))
	time.Sleep(epochCount * fakeEpochDuration)
}

// KB1873. The previous recovery account has named the payer, and can have named another account in the next epoch.
func TestRepeatedReplacementFailsAfterAHandoverByThePredecessor(t *testing.T) {
	runWithReserve(t, func(_ *testing.T, f *reserveFixture) {
		f.nameSuccessor(2)
		f.requireResumptionFailsAfterSuccessor()
	})
}

func TestRepeatedReplacementOfAnEstablishedSuccessorSucceeds(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.nameSuccessor(3)
		require.ErrorAs(t, f.replaceKey(f.losePayments(payment.KindTransfer, true)), new(*OutcomeUnknownError))
		require.NoError(t, f.replaceKey())
	})
}

// KB1873
func TestRepeatedHandoverSucceedsOnlyWithoutASecondSuccessor(t *testing.T) {
	for hasSecondSuccessor, expectedError := range map[bool]error{false: nil, true: ErrKeyRecorded} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			setRecovery := func(name string, recovery payment.Address, gateways ...http.HandlerFunc) (err error) {
				f.runWallet(name, time.Minute, gateways, func(wallet *Wallet) {
					_, err = wallet.SetRecoveryAccount(limitTime(t, time.Minute), f.reserve.Operator, recovery)
				})
				return err
			}
			require.ErrorAs(t, setRecovery("reserve", shop, f.losePayments(payment.KindTransfer, true)), new(*OutcomeUnknownError))
			if hasSecondSuccessor {
				require.NoError(t, setRecovery("other", payment.NewKey([32]byte{9}).GetAddress()))
			}
			require.ErrorIs(t, setRecovery("reserve", shop), expectedError)
		})
	}
}

// KB1825. The recovery account can have named a successor once it has made a payment.
func TestRepeatedRecoveryRecordSucceedsOnlyWithoutAPossibleSuccessor(t *testing.T) {
	for recovery, expectedError := range map[payment.Address]error{shop: nil, transportKey.GetAddress(): ErrKeyRecorded} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			setRecovery := func(gateways ...http.HandlerFunc) (err error) {
				f.runWallet("reserve", time.Minute, gateways, func(wallet *Wallet) {
					_, err = wallet.SetRecoveryAccount(limitTime(t, time.Minute), wallet.GetAddress(), recovery)
				})
				return err
			}
			require.ErrorAs(t, setRecovery(f.losePayments(payment.KindTransfer, true)), new(*OutcomeUnknownError))
			f.runCall(time.Minute, nil, func(c *Client) {
				wallet := requireValue(OpenWallet(WalletConfig{Client: c, Key: transportKey, Path: f.getFile("recovery").Path}))
				defer func() { require.NoError(t, wallet.Close()) }()
				requireValue(wallet.SetRecoveryAccount(limitTime(t, time.Minute), f.reserve.Owner, payment.NewKey([32]byte{9}).GetAddress()))
			})
			require.ErrorIs(t, setRecovery(), expectedError)
		})
	}
}

func TestRecoveryAccountIsReportedAsSetWithoutItsFunds(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.runWallet("reserve", time.Minute, nil, func(wallet *Wallet) {
			_, _, err := wallet.Send(t.Context(), payment.Request{
				Payee: f.reserve.Operator, Amount: genesis.TestWalletBalance - f.minFirstDeposit, ExpiresAt: uint64(time.Now().Add(time.Minute).Unix()), LastEpoch: 100,
			})
			require.NoError(t, err)
			result, err := wallet.SetRecoveryAccount(t.Context(), f.reserve.Operator, shop)
			require.ErrorIs(t, err, ErrRecoveryUnfunded)
			require.Equal(t, payment.StatusFinal, result.Status)
		})
	})
}

// KB2024. The gateway proves the recovery account only in a checkpoint from before its second payment.
func TestOldCheckpointReportsNoReplacedKey(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		require.NoError(t, f.replaceKey())
		oldNumber := f.getCertifiedNumber()
		f.runWallet("other", time.Minute, nil, func(wallet *Wallet) {
			requireValue(wallet.ReplaceKey(limitTime(t, time.Minute), f.reserve.Operator, payment.NewKey([32]byte{9}).GetAddress()))
		})
		time.Sleep(time.Minute)
		require.ErrorIs(t, f.replaceKey(routeRequests("/proof", f.serveReplay(oldNumber), f.serveGateway)), ErrKeyRecorded)
	})
}
