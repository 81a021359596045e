package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/wire"
)

func TestReservationKindFollowsSizeAndWireVersion(t *testing.T) {
	for wireVersion, maxShortCount := range map[int]int{wire.Version9: 128, wire.Version10: 512} {
		for _, validatorCount := range []int{maxShortCount, maxShortCount + 1} {
			parameters, err := params.Compute(validatorCount)
			require.NoError(t, err)
			first := NewGenesisConfiguration(&genesis.Genesis{Parameters: parameters, WireVersion: wireVersion})
			require.Equal(t, validatorCount > maxShortCount, first.UsesLongReservations, "%d validators at version %d", validatorCount, wireVersion)
			later := Configuration{Parameters: parameters, ProtocolVersion: wireVersion}
			later.UpdateDerivedFields()
			require.Equal(t, first.UsesLongReservations, later.UsesLongReservations)
		}
	}
}
