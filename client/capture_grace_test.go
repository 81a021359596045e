package client

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// passOutage lets duration pass between two checkpoints.
func (l *fakeLedger) passOutage(duration time.Duration) {
	startTime := time.Now()
	time.Sleep(duration)
	l.stateMutex.Lock()
	state := l.versions[len(l.versions)-1].state.Clone()
	state.GetGovernance().Current.ProtocolVersion = wire.Version10
	// The state has no time so far. A step to beyond payment.MaxDeadline is no outage.
	for _, millis := range []int64{1000 * payment.MaxDeadline, startTime.UnixMilli(), time.Now().UnixMilli()} {
		state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(millis)}))
	}
	l.versions = append(l.versions, ledgerVersion{l.getOpenEpoch(), state})
	l.stateMutex.Unlock()
	time.Sleep(3 * fakeEpochDuration)
}

// setGenesisWireVersion precedes all calls.
func (f *reserveFixture) setGenesisWireVersion(version int) {
	f.genesis.WireVersion = version
	f.Network = requireValue(ParseNetwork(f.genesis.Encode()))
	f.fakeLedger = newFakeLedger(f.fakeNetwork)
}

// serveWithoutGrace reports that the register of the grace does not exist.
func (f *reserveFixture) serveWithoutGrace(writer http.ResponseWriter, request *http.Request) {
	request.URL.Path = strings.Replace(request.URL.Path, payment.GetCaptureGraceAddress().String(), payment.ComputeRegisterAddress(payment.Address{}, 1).String(), 1)
	f.serveGateway(writer, request)
}

// openIgnoringGrace opens the next term during a grace as a wallet of wire version 9 does, and returns an expired fare of 1000.
func (f *reserveFixture) openIgnoringGrace() Fare {
	f.setGenesisWireVersion(wire.Version9)
	f.requireReserve("reserve", 2000, time.Hour)
	expired := f.takeFare("reserve", 1000)
	f.passOutage(2 * time.Hour)
	requireValue(f.openReserve("reserve", 2000, time.Now().Add(testTerm), f.serveWithoutGrace))
	require.NoError(f.t, f.endorseReserve("reserve"))
	return expired
}

// KB1614
func TestReserveKeepsItsExpiredVouchersDuringAGrace(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		expired := f.takeFare("reserve", 1500)
		f.passOutage(2 * time.Hour)
		_, err := f.openReserve("second", 2000, time.Now().Add(testTerm))
		require.ErrorIs(t, err, ErrReserveLocked)
		f.requireReserve("reserve", 2000, testTerm)
		require.Equal(t, "captured 2000", f.captureFares("journal", []Fare{f.takeFare("reserve", 2000)}))
		require.Equal(t, "captured 1500", f.captureFares("journal", []Fare{expired}))
	})
}

// KB1614
func TestDepotReportsNoExpiryDuringAGrace(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		fares := []Fare{f.takeFare("reserve", 200)}
		require.Contains(t, f.captureFares("journal", fares, routeRequests("/v1/payments", serveNothing, f.serveGateway)), "unknown")
		f.passOutage(2 * time.Hour)
		require.Equal(t, "captured 200", f.captureFares("journal", fares))
	})
}

// KB2100
func TestExpiredReserveOpensBesideASilentGateway(t *testing.T) {
	for _, version := range []int{wire.Version9, wire.Version10} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			f.setGenesisWireVersion(version)
			f.requireReserve("reserve", 2000, time.Hour)
			require.Equal(t, "captured 200", f.captureFares("journal", []Fare{f.takeFare("reserve", 200)}))
			expired := f.takeFare("reserve", 300)
			time.Sleep(2 * time.Hour)
			require.Equal(t, "lost expired 300", f.captureFares("journal", []Fare{expired}, f.serveGateway, serveNothing))
			_, err := f.openReserve("reserve", 2000, time.Now().Add(testTerm), f.serveGateway, serveNothing)
			require.NoError(t, err, "wire version %d", version)
		})
	}
}

// KB2101
func TestGatewayCannotHideTheGrace(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.setGenesisWireVersion(wire.Version10)
		f.requireReserve("reserve", 2000, time.Hour)
		f.takeFare("reserve", 1500)
		f.passOutage(2 * time.Hour)
		_, err := f.openReserve("reserve", 2000, time.Now().Add(testTerm), f.serveWithoutGrace)
		require.ErrorIs(t, err, ErrUnproven)
	})
}

// KB2102
func TestLateCaptureDeniesNoHonestRider(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		expired := f.openIgnoringGrace()
		fares := []Fare{f.takeFare("reserve", 1500)}
		require.Equal(t, "captured 1000", f.captureFares("journal", []Fare{expired}))
		require.Equal(t, "lost unfunded 1500", f.captureFares("journal", fares))

		excess := fares[0]
		excess.Voucher.Voucher.Number++
		excess.Voucher.Voucher.Reference[0]++
		payerKey.SignVoucher(f.GetID(), &excess.Voucher.Voucher)
		require.Equal(t, "lost unfunded 1500 dishonest", f.captureFares("journal", []Fare{excess}), "the late capture does not explain both fares")
	})
}

// The endorsed amount is 2000.
func TestLateCaptureOfAnotherJournalDeniesNoHonestRider(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2102", "lost unfunded 2000 dishonest") {
		return
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		expired := f.openIgnoringGrace()
		fare := f.takeFare("reserve", 2000)
		require.Equal(t, "captured 1000", f.captureFares("other", []Fare{expired}))
		time.Sleep(4 * time.Hour) // The grace ends.
		require.Equal(t, "lost unfunded 2000", f.captureFares("journal", []Fare{fare}))
		require.Equal(t, "lost unfunded 1001 dishonest", f.captureFares("journal", []Fare{createExcessFare(f, fare, 1001)}))
	})
}

func TestWalletThatIgnoresTheGraceFundsItsNextTerm(t *testing.T) {
	const overdraft = "a late capture has taken the money of the next term"
	if knownbug.ExpectFailure(t, "KB2102", overdraft) {
		return
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		expired := f.openIgnoringGrace()
		fares := []Fare{f.takeFare("reserve", 1500)}
		f.captureFares("journal", []Fare{expired})
		require.Equal(t, "captured 1500", f.captureFares("journal", fares), overdraft)
	})
}
