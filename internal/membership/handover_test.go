package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/params"
)

func TestHandoverLeavesTheHonestReportsThatSettleEveryEntry(t *testing.T) {
	for validatorCount := 5; validatorCount <= params.MaxTabulatedCount; validatorCount++ {
		parameters, _ := params.GetTabulated(validatorCount)
		count := (&Configuration{Parameters: parameters}).GetMaxHandoverCount()
		require.Equal(t, validatorCount > 128, count > 0, "%d validators", validatorCount)
		require.Less(t, 100*(count-1), validatorCount)
		require.True(t, count == 0 || parameters.CountHonest()-count >= parameters.EligibleLocks+parameters.ExcludeReports-1, "%d validators", validatorCount)
		require.True(t, validatorCount != 2000 || count == 18)
	}
}

func TestOnlyFewNewKeysOfUnchangedSeatsAreAHandover(t *testing.T) {
	current := &Configuration{}
	current.Parameters, _ = params.GetTabulated(2000)
	for index := range PeerID(2000) {
		current.Validators = append(current.Validators, Validator{SeatID: SeatID(index), PeerID: index})
	}
	for name, testCase := range map[string]struct {
		editNext   func(*Configuration)
		isHandover bool
	}{
		"18 keys":              {func(*Configuration) {}, true},
		"19 keys":              {func(next *Configuration) { next.Validators[18].PeerID += 2000 }, false},
		"another seat":         {func(next *Configuration) { next.Validators[0].SeatID = 2000 }, false},
		"another size":         {func(next *Configuration) { next.Validators = append(next.Validators, Validator{}) }, false},
		"another wire version": {func(next *Configuration) { next.ProtocolVersion++ }, false},
	} {
		next := *current
		next.Validators = slices.Clone(current.Validators)
		for index := range 18 {
			next.Validators[index].PeerID += 2000
		}
		testCase.editNext(&next)
		require.Equal(t, testCase.isHandover, len(current.ListHandedOver(&next)) > 0, name)
	}
}
