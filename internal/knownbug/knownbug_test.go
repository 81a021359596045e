package knownbug

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	for name, testCase := range map[string]struct {
		runBody       func(*testing.T)
		expectedError string
	}{
		"failure (named)": {func(t *testing.T) { t.Fatal("charged twice") }, ""},
		"panic":           {func(*testing.T) { panic("charged twice") }, ""},
		"other failure":   {func(t *testing.T) { t.Fatal("port in use") }, "does not match"},
		"success":         {func(*testing.T) {}, "remove its mark"},
		"skip":            {func(t *testing.T) { t.Skip("charged twice") }, "remove its mark"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(childVariable) == t.Name() {
				testCase.runBody(t)
				return
			}
			err := checkFailure(t, "charged twice")
			if testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
		})
	}
}
