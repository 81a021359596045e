package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lab/scenario"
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
