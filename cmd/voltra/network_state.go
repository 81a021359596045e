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
	"voltra.dev/voltra/internal/trust"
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

// startSavingState stores each change of the validators, and hourly the renewed trust period, while a command runs, which can be for months. stop stores the final state.
func (f *clientFlags) startSavingState(command *cobra.Command, network *client.Network) (stop func()) {
	saveOrWarn := func() {
		if err := f.saveState(network); err != nil { // The exit code must remain that of the payment.
			command.PrintErrf("warning: --network-state is not saved: %v\n", err)
		}
	}
	loadedState, savedNumber, stopped := network.EncodeState(), network.GetConfigurationNumber(), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for ticks, savedAt := time.Tick(stateCheckInterval), time.Now(); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			if number := network.GetConfigurationNumber(); number > savedNumber || time.Since(savedAt) >= time.Hour {
				savedNumber, savedAt = number, time.Now()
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

// loadAnchor returns the genesis with the state of --network-state.
func (f *clientFlags) loadAnchor() (trust.Anchor, error) {
	network, err := f.loadGenesis()
	if err != nil {
		return trust.Anchor{}, err
	}
	anchor := trust.NewAnchor(trust.NewChain(network), time.Now())
	err = f.restoreState(network.NetworkID, func(encoded []byte) (err error) {
		if anchor, err = anchor.DecodeAnchor(encoded); err != nil {
			return err
		}
		return anchor.CheckExpiry(time.Now())
	})
	return anchor, err
}

// saveAnchor is saveState for a result of loadAnchor. A failure is only a warning.
func (f *clientFlags) saveAnchor(command *cobra.Command, anchor trust.Anchor) {
	network, err := f.loadNetwork()
	if err == nil {
		err = network.RestoreState(anchor.Encode())
	}
	if err == nil {
		err = f.saveState(network)
	}
	if err != nil {
		command.PrintErrf("warning: --network-state is not saved: %v\n", err)
	}
}
