package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/payment"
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

// saveState writes no file for a network whose validators have never changed.
func (f *clientFlags) saveState(network *client.Network, loadedState []byte) error {
	state := network.EncodeState()
	if network.GetConfigurationNumber() == 0 || bytes.Equal(state, loadedState) {
		return nil
	}
	path, err := f.getStatePath(network.GetID())
	if err != nil {
		return err
	}
	return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), atomicfile.Replace(path, 0o600, state))
}
