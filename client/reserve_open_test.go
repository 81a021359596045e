package client

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

func TestAtMostOneOfTwoConcurrentFilesGetsTheReserve(t *testing.T) {
	for _, secondDelay := range []time.Duration{4 * time.Second, 9 * time.Second, 15 * time.Second} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			deadline := time.Now().Add(testTerm)
			var running sync.WaitGroup
			for name, delay := range map[string]time.Duration{"first": 4 * time.Second, "second": secondDelay} {
				running.Go(func() {
					lockTime := sync.OnceValue(func() time.Time { return time.Now().Add(delay) })
					_, _ = f.openReserve(name, 2000, deadline, f.interceptPayments(payment.KindLock, func(_ payment.Signed, writer http.ResponseWriter, request *http.Request) {
						time.Sleep(time.Until(lockTime()))
						f.serveGateway(writer, request)
					}))
				})
			}
			running.Wait()
			require.Error(t, errors.Join(f.endorseReserve("first"), f.endorseReserve("second")), "both files sign, with a delay of %v", secondDelay)
			time.Sleep(3 * time.Minute)
			f.requireReserve("first", 2000, testTerm)
			_, err := f.openReserve("second", 2000, deadline)
			require.ErrorIs(t, err, ErrReserveLocked)
		})
	}
}

func TestOldFileSignsNothingBesideANewOne(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("old", 2000, time.Minute)
		time.Sleep(time.Minute)
		f.requireReserve("new", 2000, time.Hour)
		for range 2 {
			_, err := f.openReserve("old", 2000, time.Now().Add(testTerm))
			require.ErrorIs(t, err, ErrReserveLocked)
			require.Error(t, f.endorseReserve("old"))
		}
		time.Sleep(time.Hour)
		f.requireReserve("old", 2000, testTerm)
	})
}

func TestRestoredFileStopsSigningOnceTheLedgerShowsItsAge(t *testing.T) {
	for name, continueFile := range map[string]func(*reserveFixture){
		"a later capture": func(f *reserveFixture) { f.captureFares("journal", []Fare{f.takeFare("reserve", 200)}) },
		"a later lock":    func(f *reserveFixture) { f.requireReserve("reserve", 2000, 2*time.Hour) },
	} {
		for _, earlierCount := range []int{0, 1, payment.VouchersPerRegister} {
			runWithReserve(t, func(t *testing.T, f *reserveFixture) {
				f.requireReserve("reserve", 2000, time.Hour)
				for range earlierCount {
					f.takeFare("reserve", 1)
				}
				f.copyFile("reserve", "backup")
				continueFile(f)
				f.copyFile("backup", "reserve")
				_, err := f.openReserve("reserve", 2000, time.Now().Add(time.Minute))
				require.ErrorIs(t, err, ErrReserveLocked, "%s after %d vouchers", name, earlierCount)
				_, _, err = f.getFile("reserve").SignVoucher(newFareRequest(1))
				require.ErrorIs(t, err, ErrNotEndorsed)
				require.Error(t, f.endorseReserve("reserve"))
				time.Sleep(2 * time.Hour)
				f.requireReserve("reserve", 2000, testTerm)
				require.Equal(t, "captured 300", f.captureFares("journal", []Fare{f.takeFare("reserve", 300)}))
			})
		}
	}
}

func TestDamagedReserveFileSignsNoNumberAgain(t *testing.T) {
	file := createReserveFile(t, 400)
	_, _, err := file.SignVoucher(newFareRequest(10))
	require.NoError(t, err)
	content := requireValue(os.ReadFile(file.Path))
	require.NoError(t, os.WriteFile(file.Path, bytes.Replace(content, []byte(`"used_count":1`), []byte(`"used_count":0`), 1), 0o600))
	_, _, err = file.SignVoucher(newFareRequest(10))
	require.ErrorContains(t, err, "damaged")
}

func TestLinkToAReserveFileContinuesItsNumbers(t *testing.T) {
	file := createReserveFile(t, 400)
	linked := ReserveFile{Path: file.Path + ".link", Key: file.Key}
	require.NoError(t, os.Symlink(file.Path, linked.Path))
	for number, signer := range []ReserveFile{file, linked, file} {
		voucher, _, err := signer.SignVoucher(newFareRequest(10))
		require.NoError(t, err)
		require.EqualValues(t, number, voucher.Voucher.Number)
	}
	require.NoError(t, os.Link(file.Path, file.Path+".hard"))
	_, _, err := file.SignVoucher(newFareRequest(10))
	require.ErrorContains(t, err, "hard links")
}

func TestRepeatedRequestGetsItsVoucherAfterATopUpAndACapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fare := f.takeFare("reserve", 200)
		for range 2 {
			f.requireReserve("reserve", 2000, testTerm)
			repeated, _, err := f.getFile("reserve").SignVoucher(payment.Request{Payee: f.reserve.Operator, Amount: 200, Reference: fare.Voucher.Voucher.Reference})
			require.NoError(t, err)
			require.Equal(t, fare.Voucher, repeated)
			f.captureFares("journal", []Fare{fare})
		}
	})
}

// KB1820. The deadline 0 is that of an open that has ended before its lock, and the other one is that of a backup.
func TestReserveFileOfTheFirstFormatAdoptsNoLaterLock(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			var deadline int64
			if isBackup {
				deadline = time.Now().Add(time.Hour).Unix()
			}
			f.requireReserve("reserve", 2000, 2*time.Hour)
			require.NoError(t, os.WriteFile(f.getFile("stale").Path, fmt.Appendf(nil, `{"format":"voltra/reserve-file/1","network_id":"%s",`+
				`"reserve":{"owner":"%s","operator":"%s","voucher_key":"%[2]s"},"checkpoint":{"number":7,"cutoff":"2000-01-01T00:00:00Z"},"balance":"2000",`+
				`"deadline":%[4]d}`, f.GetID(), f.reserve.Owner, f.reserve.Operator, deadline), 0o600))
			_, err := f.openReserve("stale", 2000, time.Now().Add(time.Hour))
			require.ErrorIs(t, err, ErrReserveLocked, "deadline %d", deadline)
			require.Error(t, f.endorseReserve("stale"))
			time.Sleep(2 * time.Hour)
			f.requireReserve("stale", 2000, testTerm)
		})
	}
}

func TestReserveFileOfTheFirstFormatContinues(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		deadline := uint64(requireValue(f.openReserve("reserve", 2000, time.Now().Add(time.Hour))).Deadline.Unix())
		endorsement := requireValue(transportKey.SignEndorsement(f.GetID(), f.reserve, 2000, deadline).MarshalText())
		require.NoError(t, os.WriteFile(f.getFile("reserve").Path, fmt.Appendf(nil, `{"format":"voltra/reserve-file/1","network_id":"%s",`+
			`"reserve":{"owner":"%s","operator":"%s","voucher_key":"%[2]s"},"checkpoint":{"number":7,"cutoff":"2000-01-01T00:00:00Z"},"balance":"2000",`+
			`"deadline":%[4]d,"endorsement":"%s","deposit_reference":"%s","vouchers":[{"number":0,"amount":"200","expires_at":%[4]d,"reference":"%[6]s"}],`+
			`"registers":[{"expires_at":%[4]d,"used_count":1}]}`, f.GetID(), f.reserve.Owner, f.reserve.Operator, deadline, endorsement, payment.Reference{1}), 0o600))
		require.EqualValues(t, 1, f.takeFare("reserve", 300).Voucher.Voucher.Number)
		require.EqualValues(t, 1500, requireValue(f.getFile("reserve").GetStatus()).Available)
		f.requireReserve("reserve", 2000, testTerm)
		require.EqualValues(t, 2500, f.readAccount(f.reserve.ComputeAddress()).Balance)
	})
}

func TestOpenReportsTheBalanceAfterALateRelease(t *testing.T) {
	for _, amount := range []uint64{1500, 2000} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			f.requireReserve("reserve", 1500, time.Minute)
			time.Sleep(time.Minute)
			release := payerKey.SignRelease(f.GetID(), f.reserve, 1500, uint64(time.Now().Unix()), uint64(time.Now().Add(time.Hour).Unix()), f.getOpenEpoch()+100)
			status, err := f.openReserve("reserve", amount, time.Now().Add(testTerm), f.interceptPayments(payment.KindLock, func(_ payment.Signed, writer http.ResponseWriter, request *http.Request) {
				f.executePayment(release.Payment)
				f.serveGateway(writer, request)
			}))
			require.NoError(t, err)
			require.Equal(t, []uint64{amount, amount}, []uint64{status.Available, f.readAccount(status.Address).Balance})
		})
	}
}

func TestOpenMakesTheAmountAvailableRightAfterARelease(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Minute)
		f.takeFare("reserve", 700)
		time.Sleep(time.Minute)
		f.runCall(time.Minute, nil, func(c *Client) {
			_, _, err := c.ReleaseReserve(t.Context(), payerKey, f.reserve)
			require.NoError(t, err)
		})
		f.requireReserve("reserve", 2000, testTerm)
	})
}

func TestOpenContinuesAfterEveryLostPayment(t *testing.T) {
	for name, interrupt := range map[string]func(*reserveFixture){
		"nothing": func(*reserveFixture) {}, "a cancellation": (*reserveFixture).cancelPayments, "the retention": (*reserveFixture).exceedRetention,
	} {
		for index := range 8 {
			kind, isApplied, isTopUp := []payment.Kind{payment.KindTransfer, payment.KindLock}[index&1], index&2 != 0, index&4 != 0
			t.Run(fmt.Sprintf("%s after kind=%d applied=%t top-up=%t", name, kind, isApplied, isTopUp), func(t *testing.T) {
				runWithReserve(t, func(t *testing.T, f *reserveFixture) {
					if isTopUp {
						f.requireReserve("reserve", 2000, 5*time.Minute)
					}
					_, err := f.openReserve("reserve", 3000, time.Now().Add(testTerm), f.losePayments(kind, isApplied))
					require.ErrorAs(t, err, new(*OutcomeUnknownError))
					interrupt(f)
					f.requireReserve("reserve", 3000, testTerm)
					require.EqualValues(t, 3000, genesis.TestWalletBalance-f.readAccount(f.reserve.Owner).Balance)
					f.forgetOutcomes()
					f.requireReserve("reserve", 4000, testTerm)
					require.EqualValues(t, 4000, genesis.TestWalletBalance-f.readAccount(f.reserve.Owner).Balance)
				})
			})
		}
	}
}

// The extension of one file is lost. After its deadline, another file locks the reserve until the same time.
func TestFileAdoptsNoEqualLockOfAnotherFile(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		deadline := time.Now().Add(testTerm)
		f.requireReserve("old", 2000, 5*time.Minute)
		_, err := f.openReserve("old", 2000, deadline, f.losePayments(payment.KindLock, false))
		require.Error(t, err)
		f.exceedRetention()
		requireValue(f.openReserve("new", 2000, deadline))
		_, err = f.openReserve("old", 2000, deadline)
		require.ErrorIs(t, err, ErrReserveLocked)
	})
}

func TestDeclinedDepositIsNotRepeated(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		_, err := f.openReserve("reserve", 2*genesis.TestWalletBalance, time.Now().Add(testTerm))
		require.ErrorContains(t, err, "insufficient_funds")
		f.requireReserve("reserve", 2000, testTerm)
	})
}

// The checkpoints and their epochs go on, but their time is ten years before that of the device.
func TestFastClockLocksNoReserve(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		time.Sleep(11 * 365 * 24 * time.Hour)
		f.startTime, f.clockOffset = time.Now().Add(-fakeEpoch*fakeEpochDuration), -10*365*24*time.Hour
		_, err := f.openReserve("reserve", 2000, time.Now().Add(testTerm))
		require.ErrorContains(t, err, "check the clock")
		require.Zero(t, f.readAccount(f.reserve.ComputeAddress()))
	})
}
