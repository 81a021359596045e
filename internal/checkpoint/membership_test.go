package checkpoint

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// KB1436: seat 1 gets new keys, and seat 2 gives its index to a newcomer.
func TestBanStaysWithTheSeatFromWireVersion10On(t *testing.T) {
	for version, expectedBanned := range map[int][]protocol.ValidatorIndex{wire.Version9: nil, wire.Version10: {1}} {
		previous := *newFixture(t, 10, 2).members
		previous.ProtocolVersion = version
		next := previous
		next.Validators = slices.Clone(previous.Validators)
		next.Validators[1].PeerID, next.Validators[2].PeerID, next.Validators[2].SeatID = 10, 11, 10
		translated := translateSchedule(ledger.Schedule{Banned: []protocol.ValidatorIndex{1, 2}}, &previous, &next, nil)
		require.Equal(t, expectedBanned, translated.Banned, "wire version %d", version)
	}
}
