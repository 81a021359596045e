package promises

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenBugCoversOnlyItsOwnPromise(t *testing.T) {
	report := Report{Violations: map[Promise]*Violation{}, OpenBugs: map[Promise]string{PromiseLatency: "KB25"}}
	report.AddViolation(PromiseLatency, "p99 is 3s")
	require.False(t, report.HasUnexpectedViolation())
	require.Contains(t, report.FormatText("scenario"), "EXPECTED FAILURE [KB25]")
	report.AddViolation(PromiseProgress, "no outcome")
	require.True(t, report.HasUnexpectedViolation())
}
