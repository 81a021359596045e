//go:build root

package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/knownbug"
)

// mountHungFUSE mounts a file system that answers only FUSE_INIT. readRequest takes the next request, which the kernel then cannot cancel.
func mountHungFUSE(t *testing.T) (directory string, readRequest func() []byte) {
	directory = t.TempDir()
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = syscall.Close(device), syscall.Unmount(directory, syscall.MNT_DETACH) })
	require.NoError(t, syscall.Mount("hung", directory, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device)))
	readRequest = func() []byte {
		request := make([]byte, 1<<20)
		_, err := syscall.Read(device, request)
		require.NoError(t, err)
		return request
	}
	// The reply has its length, no error, the ID of the request, and the protocol version 7.31.
	reply := make([]byte, 80)
	binary.NativeEndian.PutUint32(reply, uint32(len(reply)))
	copy(reply[8:16], readRequest()[8:])
	binary.NativeEndian.PutUint32(reply[16:], 7)
	binary.NativeEndian.PutUint32(reply[20:], 31)
	_, err = syscall.Write(device, reply)
	require.NoError(t, err)
	return directory, readRequest
}

func TestRootValidatorExitsWhileTheFUSEServerOfItsArchiveHangs(t *testing.T) {
	t.Setenv(runMainVariable, "")
	if knownbug.ExpectFailure(t, "KB86", "has not exited after SIGTERM") {
		return
	}
	t.Setenv(runMainVariable, "1")
	files := initializeNode(t)
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	configuration, err := config.Load(files.ConfigPath)
	require.NoError(t, err)
	var readRequest func() []byte
	configuration.Storage.ArchiveDirectory, readRequest = mountHungFUSE(t)
	encoded, err := configuration.Encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.ConfigPath+".archive", encoded, 0o644))
	command, exited := newVoltraCommand(t, "node", "run", "--config", files.ConfigPath+".archive"), make(chan error, 1)
	require.NoError(t, command.Start())
	go func() { exited <- command.Wait() }()
	isHealthy := func() bool { return runVoltra(t, "node", "status", "--config", files.ConfigPath).exitCode == 0 }
	waitUntil(t, "the validator is healthy", isHealthy)
	readRequest()
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	select {
	case err := <-exited:
		require.NoError(t, err)
	case <-time.After(15 * time.Second):
		waitUntil(t, "the validator has stopped", func() bool { return !isHealthy() })
		runNodeUntil(t, files.ConfigPath, "healthy", func() {}) // Its ports and its data directory are free.
		t.Fatal("the process has not exited after SIGTERM")
	}
}
