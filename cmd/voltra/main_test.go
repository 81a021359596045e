package main

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"os"
	"os/exec"
	"testing"
	"time"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
)

// runMainVariable makes the test binary act as voltra, so that tests run real processes without a build.
const runMainVariable = "VOLTRA_TEST_RUN_MAIN"

// testTimeout limits every wait for a process. It is generous, because tests assert no speed.
const testTimeout = 90 * time.Second

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		root := newRootCommand()
		root.AddCommand(newFastNodeCommand(), newCutNodeCommand())
		os.Exit(cli.Execute(root))
	}
	if err := os.Setenv(runMainVariable, "1"); err != nil {
		panic(err)
	}
	// The tests mostly wait for checkpoints, so more of them than there are cores can run at once.
	if err := flag.Set("test.parallel", "16"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func newVoltraCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return exec.CommandContext(newTestContext(t), executable, arguments...)
}

// runVoltra runs voltra to its end.
func runVoltra(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := newVoltraCommand(t, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return commandResult{stdout: stdout.String(), stderr: stderr.String(), exitCode: command.ProcessState.ExitCode()}
}

// startDevnet returns a voting devnet that stops with the test. A failed test prints the validators' logs.
func startDevnet(t testing.TB, options devnet.Options) *devnet.Devnet {
	t.Helper()
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	network, err := devnet.Start(newTestContext(t), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := network.Stop(); err != nil {
			t.Error(err)
		}
		for _, validator := range network.GetManifest().Validators {
			if log, err := os.ReadFile(validator.LogPath); t.Failed() && err == nil {
				t.Logf("log of validator %d:\n%s", validator.Index, log)
			}
		}
	})
	return network
}

// waitUntil polls isMet, and fails the test if it is still false after testTimeout.
func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s, expected that %s", testTimeout, description)
		}
	}
}
