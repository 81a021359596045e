package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
)

// testTimeout ends the tests of one package. A mutation that causes a timeout counts as an error, not as detected.
const testTimeout = "10m"

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\S+)|^panic: runtime error`)

// testSelection is one test of a package, or all of its tests if testName is empty.
type testSelection struct{ packagePath, testName string }

// runner tests mutations of the module at rootDirectory. Its methods can run concurrently.
type runner struct {
	rootDirectory string
	// baselines maps a testSelection to a function that runs it once without a mutation.
	baselines sync.Map
}

// findFailingTest returns a test that fails with the mutation and passes without it. It tries the stored test, and then
// the whole package. The name is empty if the package panics outside the goroutine of a test.
func (r *runner) findFailingTest(ctx context.Context, m mutation) (testName string, err error) {
	source, err := m.buildSource(r.rootDirectory)
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp("", "voltra-mutation-")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	sourcePath, overlayPath := filepath.Join(directory, "source.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {m.getSourcePath(): sourcePath}})
	if err = errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	selection := testSelection{m.getTestedPackage(), m.Test}
	output, testError := r.runTests(ctx, selection, overlayPath)
	if testError == nil && selection.testName != "" {
		selection.testName = ""
		output, testError = r.runTests(ctx, selection, overlayPath)
	}
	if testError == nil {
		return "", fmt.Errorf("it survives the tests of %s", selection.packagePath)
	}
	match := failedTestPattern.FindStringSubmatch(output)
	if match == nil {
		return "", fmt.Errorf("go test ended without a failed test: %w\n%.1000s", testError, output)
	}
	if selection.testName != "" {
		return selection.testName, r.checkBaseline(ctx, selection)
	}
	return match[1], r.checkBaseline(ctx, selection)
}

// checkBaseline returns an error if the selected tests fail without a mutation, because their failure then shows nothing.
func (r *runner) checkBaseline(ctx context.Context, selection testSelection) error {
	check, _ := r.baselines.LoadOrStore(selection, sync.OnceValue(func() error {
		if output, err := r.runTests(ctx, selection, ""); err != nil {
			return fmt.Errorf("the tests fail without the mutation: %w\n%.4000s", err, output)
		}
		return nil
	}))
	return check.(func() error)()
}

func (r *runner) runTests(ctx context.Context, selection testSelection, overlayPath string) (string, error) {
	arguments := []string{"test", "-vet=off", "-failfast", "-short", "-timeout", testTimeout, "-overlay=" + overlayPath}
	if selection.testName != "" {
		arguments = append(arguments, "-run", "^"+regexp.QuoteMeta(selection.testName)+"$")
	}
	command := exec.CommandContext(ctx, "go", append(arguments, selection.packagePath)...)
	command.Dir = r.rootDirectory
	// A property test would shrink the failing input of a mutation, and save it in the testdata of its package.
	command.Env = append(command.Environ(), "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s")
	output, err := command.CombinedOutput()
	return string(output), err
}
