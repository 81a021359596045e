package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// The proof of an account needs all others of its chunk, and no payment names the register of the grace.
func TestBalanceIsProvenAfterAnOutage(t *testing.T) {
	archive := openArchive(t, newSmallChain(t, 0), vfs.NewMem(), "/archive")
	archive.archiveThrough(t, 0)
	state := archive.view.Load().keys
	state.GetGovernance().Current.ProtocolVersion = wire.Version10
	for _, seconds := range []uint64{2, 4, 100, 102, 104} {
		archive.applyInput(t, ledger.Input{TimeMillis: archive.chain.Genesis.TimeMillis + 1000*seconds})
	}
	require.NotZero(t, state.GetCaptureGrace())
	_, err := archive.Archive.ProveBalance(payment.GetCaptureGraceAddress(), 4)
	require.NoError(t, err)
}
