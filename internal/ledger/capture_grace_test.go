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
