// Package knownbug marks the tests of open bugs as expected to fail. docs/known-issues.md lists those bugs.
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// childVariable holds the name of the test whose body a child process runs.
const childVariable = "VOLTRA_EXPECTED_FAILURE"

// ExpectFailure runs the calling test in a child process, so that a panic also counts as a failure. It fails t unless
// the child fails with output that matches failurePattern. The caller must return if the result is true:
//
//	if knownbug.ExpectFailure(t, bugID, "index out of range") {
//		return
//	}
func ExpectFailure(t *testing.T, bugID, failurePattern string) bool {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		return false
	}
	if err := checkFailure(t, failurePattern); err != nil {
		t.Fatalf("%s: %v", bugID, err)
	}
	t.Logf("expected failure: %s", bugID)
	return true
}

func checkFailure(t *testing.T, failurePattern string) error {
	namePattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+namePattern, "-test.timeout="+flag.Lookup("test.timeout").Value.String())
	child.Env = append(os.Environ(), childVariable+"="+t.Name())
	output, err := child.CombinedOutput()
	switch {
	case err == nil:
		return fmt.Errorf("%s passes, so remove its mark and its known issue", t.Name())
	case !regexp.MustCompile(failurePattern).Match(output):
		return fmt.Errorf("the failure does not match %q: %w\n%s", failurePattern, err, output)
	}
	return nil
}
