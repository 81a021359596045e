// Package keyfile stores a 32-byte Ed25519 seed in a file that only its owner can access.
// The file is one line: "voltra-key-1:" and the seed in hex.
package keyfile

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/inputfile"
)

const (
	prefix      = "voltra-key-1:"
	maxFileSize = 256
)

// Create writes a random seed to path and returns it. If path exists, the error matches fs.ErrExist.
func Create(path string) ([32]byte, error) {
	var seed [32]byte
	if _, err := rand.Read(seed[:]); err != nil {
		return seed, err
	}
	return seed, Write(path, seed)
}

// Write durably stores seed with mode 0600. If path exists, the error matches fs.ErrExist.
func Write(path string, seed [32]byte) error {
	err := atomicfile.Create(path, 0o600, fmt.Appendf(nil, "%s%x\n", prefix, seed))
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("key file %s is never overwritten: %w", path, fs.ErrExist)
	}
	return err
}

// isModeAllowed permits access by the owner alone, or a read-only file that root has granted to one group.
// Kubernetes mounts a Secret with fsGroup in the latter form, and the process cannot change it.
func isModeAllowed(mode fs.FileMode, isRootOwner bool) bool {
	return mode&0o077 == 0 || isRootOwner && mode == 0o440
}

// Load returns the seed at path. It refuses a file that the group or other users can access, unless root owns it with mode 0440.
// No error quotes the content of the file.
func Load(path string) ([32]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return [32]byte{}, fmt.Errorf("read key file: %w", err)
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	info, err := file.Stat()
	if err != nil {
		return [32]byte{}, fmt.Errorf("read key file: %w", err)
	}
	if mode := info.Mode().Perm(); !isModeAllowed(mode, isOwnedByRoot(info)) && !info.IsDir() && runtime.GOOS != "windows" {
		return [32]byte{}, fmt.Errorf("key file %s has mode %04o, so other users can access it; run chmod 600 %s, or mount a Kubernetes Secret with defaultMode 0400", path, mode, path)
	}
	content, err := inputfile.ReadStream(file, path, maxFileSize)
	if err == nil {
		content, err = inputfile.DecodeText(content)
	}
	if err != nil {
		return [32]byte{}, fmt.Errorf("read key file: %w", err)
	}
	digits, hasPrefix := bytes.CutPrefix(bytes.TrimSpace(content), []byte(prefix))
	seed, err := hex.AppendDecode(nil, digits)
	if !hasPrefix || err != nil || len(seed) != 32 {
		return [32]byte{}, fmt.Errorf("%s is not a key file: expected %q and 64 hex digits", path, prefix)
	}
	return [32]byte(seed), nil
}
