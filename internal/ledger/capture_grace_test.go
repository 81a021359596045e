package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func TestOutageStartsAGraceFromWireVersion10On(t *testing.T) {
	for version, expected := range map[int]payment.CaptureGrace{wire.Version9: {}, wire.Version10: {StartsAt: 502, EndsAt: 702}} {
		f := newFixture([]uint64{1000}, 10)
		f.state.GetGovernance().Current.ProtocolVersion = version
		for _, seconds := range []uint64{500, 502, 602, 604} {
			f.state.Commit(f.state.Prepare(Input{TimeMillis: 1000 * seconds}))
		}
		image := f.state.BeginImage()
		require.Equal(t, expected, f.restoreState(t, image.GetManifest(), encodeChunks(image)).GetCaptureGrace(), "wire version %d", version)
	}
}

// KB2100
func TestGraceRegisterExistsFromTheActivationOfWireVersion10On(t *testing.T) {
	f := newFixture([]uint64{1000}, 10)
	f.state.genesisWireVersion = wire.Version9
	for _, version := range []int{wire.Version9, wire.Version10} {
		f.state.GetGovernance().Current.ProtocolVersion = version
		f.state.Commit(f.state.Prepare(Input{}))
		_, exists := f.state.FindIndex(&captureGraceAddress)
		require.Equal(t, version == wire.Version10, exists, "wire version %d", version)
	}
	require.Zero(t, f.state.GetCaptureGrace())
}

// KB2104. The voucher expires at 500 s.
func TestClockExpiresACaptureUnlessAGraceCanCoverIt(t *testing.T) {
	f := newFixture([]uint64{1000}, 10)
	isExpired := func(version int, seconds uint64) bool {
		return IsExpiredByClock(f.state, version, newCapture(0, 0), 1000*seconds)
	}
	f.state.Commit(f.state.Prepare(Input{TimeMillis: 498_000}))
	require.False(t, isExpired(wire.Version10, 499))
	require.True(t, isExpired(wire.Version10, 500), "without an outage")
	require.False(t, isExpired(wire.Version10, 508), "the next checkpoint starts a grace")
	require.True(t, isExpired(wire.Version9, 508), "wire version 9")
	f.state.Commit(f.state.Prepare(Input{TimeMillis: 508_000}))
	require.False(t, isExpired(wire.Version10, 510), "during a grace")
}

// KB2105
func TestGraceStartsAtTheTimeFloorAfterSlowClocks(t *testing.T) {
	f := newFixture([]uint64{1000}, 10)
	for _, millis := range []uint64{500_000, 100_000, 520_000} {
		f.state.Commit(f.state.Prepare(Input{TimeMillis: millis, TimeFloorMillis: millis, UpgradesHeader: true}))
	}
	require.Equal(t, payment.CaptureGrace{StartsAt: 500, EndsAt: 540}, f.state.GetCaptureGrace())
}
