package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

const (
	// stateCheckInterval is how long a running command can keep a verified change of the validators unstored.
	stateCheckInterval = time.Second
	// maxNetworkStateBytes holds the keys of a million admissions.
	maxNetworkStateBytes = 256 << 20
)

// getStatePath returns the file that keeps the verified changes of the validators between commands.
func (f *clientFlags) getStatePath(network payment.NetworkID) (string, error) {
	if path := cmp.Or(f.statePath, os.Getenv("VOLTRA_NETWORK_STATE")); path != "" {
		return path, nil
	}
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "voltra", network.String()+".state"), err
}

// restoreState passes the stored state to restore, if there is one.
func (f *clientFlags) restoreState(network payment.NetworkID, restore func([]byte) error) error {
	path, pathError := f.getStatePath(network)
	encoded, err := os.ReadFile(path)
	if isStored := pathError == nil && !errors.Is(err, fs.ErrNotExist); !isStored {
		return nil
	}
	if err == nil {
		err = restore(encoded)
	}
	if err != nil {
		return fmt.Errorf("--network-state %s: %w", path, err)
	}
	return nil
}

// saveState merges network with the stored state, which other processes can have advanced.
// It writes no file for a network whose validators have never changed.
func (f *clientFlags) saveState(network *client.Network) error {
	if network.GetConfigurationNumber() == 0 {
		return nil
	}
	path, err := f.getStatePath(network.GetID())
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return err
	}
	return statefile.Update(path, 0o600, maxNetworkStateBytes, func(stored []byte) ([]byte, error) {
		if stored != nil {
			if err := network.RestoreState(stored); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		}
		return network.EncodeState(), nil
	})
}

// startSavingState stores each change of the validators while a command runs, which can be for months. stop stores the final state.
func (f *clientFlags) startSavingState(command *cobra.Command, network *client.Network) (stop func()) {
	saveOrWarn := func() {
		if err := f.saveState(network); err != nil { // The exit code must remain that of the payment.
			command.PrintErrf("warning: --network-state is not saved: %v\n", err)
		}
	}
	loadedState, savedNumber, stopped := network.EncodeState(), network.GetConfigurationNumber(), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(stateCheckInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			if number := network.GetConfigurationNumber(); number > savedNumber {
				savedNumber = number
				saveOrWarn()
			}
		}
	})
	return func() {
		close(stopped)
		if running.Wait(); !bytes.Equal(network.EncodeState(), loadedState) {
			saveOrWarn()
		}
	}
}
