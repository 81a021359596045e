package main

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/knownbug"
)

// createFullPipe returns a pipe in which every write blocks.
func createFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = writer.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	return reader, writer
}

func TestValidatorVotesAndStopsWithAnUnusableStderr(t *testing.T) {
	t.Parallel()
	for name, isClosed := range map[string]bool{"blocked": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files := initializeNode(t)
			reader, writer := createFullPipe(t)
			if isClosed {
				require.NoError(t, reader.Close())
			}
			saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
			command := newVoltraCommand(t, "node", "run", "--config", files.ConfigPath)
			command.Stderr = writer
			require.NoError(t, command.Start())
			waitUntil(t, "the validator is healthy", func() bool { return runVoltra(t, "node", "status", "--config", files.ConfigPath).exitCode == 0 })
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		})
	}
}

func TestNodeStatusRejectsTheAnswerOfAnotherValidator(t *testing.T) {
	t.Parallel()
	running, stopped := initializeNode(t), initializeNode(t)
	saveTestGenesis(t, running.GenesisPath, 1, running.Descriptor, stopped.Descriptor)
	runningConfiguration, err := config.Load(running.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(stopped.ConfigPath, []byte("[api]\nlisten_address = '"+runningConfiguration.API.ListenAddress+"'\n"), 0o644))
	runNodeUntil(t, running.ConfigPath, "isolated", func() {
		saveTestGenesis(t, stopped.GenesisPath, 1, running.Descriptor, stopped.Descriptor)
		expectFailure(t, runVoltra(t, "node", "status", "--config", stopped.ConfigPath), 1, "expected validator 1")
		saveTestGenesis(t, stopped.GenesisPath, 1, stopped.Descriptor)
		require.NoError(t, os.Remove(stopped.KeyPath))
		expectFailure(t, runVoltra(t, "node", "status", "--config", stopped.ConfigPath), 1, "expected network")
	})
}

func TestValidatorExitsAfterAnErrorWithABlockedStderr(t *testing.T) {
	t.Parallel()
	command := newVoltraCommand(t, "node", "run", "--config", initializeNode(t).ConfigPath) // It has no genesis.
	_, command.Stderr = createFullPipe(t)
	require.EqualError(t, command.Run(), "exit status 1")
}

func TestValidatorSurvivesSIGHUPWhileItReadsTheGenesis(t *testing.T) {
	t.Parallel()
	files := initializeNode(t)
	sendSIGHUPDuringRead(t, files, files.GenesisPath)
}

func TestValidatorSurvivesSIGHUPWhileItReadsTheConfiguration(t *testing.T) {
	t.Parallel()
	files := initializeNode(t)
	require.NoError(t, os.Remove(files.ConfigPath))
	sendSIGHUPDuringRead(t, files, files.ConfigPath)
}

func sendSIGHUPDuringRead(t *testing.T, files nodeInitResult, path string) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // Under nohup, child processes would otherwise ignore the signal.
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	command := newVoltraCommand(t, "node", "run", "--config", files.ConfigPath)
	require.NoError(t, command.Start())
	var writer *os.File
	waitUntil(t, "the validator opens "+path, func() bool {
		writer, _ = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return writer != nil
	})
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, writer.Close())
	require.EqualError(t, command.Wait(), "exit status 1", "expected the error of an empty or missing genesis")
}

func TestValidatorSurvivesSIGHUPBeforeItsMainFunction(t *testing.T) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // Under nohup, child processes would otherwise ignore the signal.
	defer signal.Reset(syscall.SIGHUP)
	t.Setenv(runMainVariable, "")
	if knownbug.ExpectFailure(t, "KB85", "signal: hangup") {
		return
	}
	t.Setenv(runMainVariable, "1")
	files := initializeNode(t)
	for range 100 {
		command := newVoltraCommand(t, "node", "run", "--config", files.ConfigPath) // It has no genesis.
		require.NoError(t, command.Start())
		require.NoError(t, command.Process.Signal(syscall.SIGHUP))
		require.EqualError(t, command.Wait(), "exit status 1")
	}
}
