package walletlog

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"

	"voltra.dev/voltra/payment"
)

// FindFiles returns the paths of the logs of one account in directory whose names end with suffix.
func FindFiles(directory, suffix string, network payment.NetworkID, payer payment.Address) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); entry.Type().IsRegular() && strings.HasSuffix(path, suffix) && hasOwner(path, owner{network, payer}) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// hasOwner is false for an unreadable file, such as that of another user. All versions have the owner at the same offset.
func hasOwner(path string, account owner) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }() // It is only read.
	prefix := make([]byte, len(magic)+ownerSize)
	_, err = io.ReadFull(file, prefix)
	return err == nil && bytes.HasSuffix(prefix, account.encode())
}
