package params

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTabulatedParametersMeetTheBound(t *testing.T) {
	for validatorCount := 1; validatorCount <= MaxTabulatedCount; validatorCount++ {
		parameters, thresholds := GetTabulated(validatorCount)
		require.Equal(t, validatorCount, parameters.ValidatorCount)
		require.NoError(t, parameters.Validate())
		require.LessOrEqual(t, ComputeAttestationFailureLog2(validatorCount, thresholds), -float64(SecurityBits))
	}
}
