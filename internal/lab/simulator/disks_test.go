package simulator

import (
	"fmt"
	"testing"
	"time"
)

// R13: whenever a quorum with intact disks runs, the network resumes without an operator.
func TestMaintenanceNeedsNoOperator(t *testing.T) {
	for name, faults := range map[string][]string{
		"one disk is erased during a downtime":               {"kill,at=0s,for=12s,targets=0", "erase,at=11s,for=1s,targets=1"},
		"one disk is restored during a downtime":             {"backup,at=0s,targets=1", "kill,at=0s,for=12s,targets=0", "restore,at=11s,for=1s,targets=1"},
		"all crash after a downtime, and one loses its disk": {"kill,at=0s,for=12s,targets=0", "crash,at=11s,for=1s", "erase,at=11s,for=1s,targets=1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(3, 5)
			config.ConvergenceTimeout, config.Faults = 30*time.Second, parseFaults(t, faults...)
			runSuccessfully(t, config)
		})
	}
}

// Two of five disks lose votes, which is more than f. All crash, and those two return 15 s before the last one.
func TestOldDisksBeyondAFifthNeverVoteInAStalledNetwork(t *testing.T) {
	for _, testCase := range []struct {
		kind FaultKind
		age  time.Duration
	}{{FaultErase, time.Second}, {FaultRestore, time.Second}, {FaultRestore, 8 * time.Second}, {FaultRollback, 5 * time.Second}, {FaultRollback, 8 * time.Second}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			config, crashOffset := GetSmallConfig(1, 5), 2*time.Second+testCase.age
			config.ConvergenceTimeout = 15 * time.Second
			config.Faults = parseFaults(t, "backup,at=2s,targets=0-1", fmt.Sprintf("%s,at=%v,for=1s,targets=0-1", testCase.kind, crashOffset),
				fmt.Sprintf("crash,at=%v,for=1s,targets=2-3", crashOffset), fmt.Sprintf("crash,at=%v,for=16s,targets=4", crashOffset))
			result, err := Run(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			if result.IsConverged || result.ViolationCount > 0 {
				t.Fatalf("expected a safe run without convergence:\n%s", result.FormatText())
			}
		})
	}
}
