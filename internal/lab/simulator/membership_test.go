package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/params"
)

func TestMembershipChangesWithLiarsRivalsAndFaultsAtTheBoundaries(t *testing.T) {
	for name, faults := range map[string][]string{
		"crash of all": {"crash,at=1700ms,for=1s,targets=all"},
		"partition":    {"partition,at=1600ms,for=3s,targets=50%"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(1, 7)
			config.Faulty, config.Seconds, config.Rate, config.DoubleSpendPercent = scenario.FaultyMixed, 70, 5, 30
			config.BoundaryFaults = parseFaults(t, faults...)
			require.NoError(t, config.MembershipSteps.Set("replace:1,join:1,leave:1"))
			result := runSuccessfully(t, config)
			require.Greater(t, result.FinalCount, 200)
		})
	}
}

// getHandoverConfig returns 12 validators with partial samples, of which two get new keys.
func getHandoverConfig(t *testing.T, seed uint64) Config {
	config := GetSmallConfig(seed, 14)
	config.Faulty, config.Seconds, config.Rate, config.DoubleSpendPercent, config.ReadPercent = scenario.FaultyMixed, 70, 5, 30, 30
	parameters, err := params.Parameters{ValidatorCount: 12, FaultyCount: 2, SampleSize: 11, Alpha: 8, Beta: 3, LockConfidence: 2}.DeriveThresholds(params.SecurityBits)
	require.NoError(t, err)
	config.EditGenesis = func(network *genesis.Genesis) { network.Parameters = parameters }
	require.NoError(t, config.MembershipSteps.Set("replace:2"))
	return config
}

func TestHandoversWithLiarsRivalsAndFaultsAtTheBoundaries(t *testing.T) {
	for name, faults := range map[string][]string{
		"crash of all": {"crash,at=1700ms,for=1s,targets=all"},
		"partition":    {"partition,at=1600ms,for=3s,targets=50%"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := getHandoverConfig(t, 1)
			config.BoundaryFaults = parseFaults(t, faults...)
			result := runSuccessfully(t, config)
			require.Greater(t, result.FinalCount, 200)
			require.Len(t, result.VoteDelays, 2)
		})
	}
}
