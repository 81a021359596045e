// Package keyfile stores a 32-byte Ed25519 seed in a file that only its owner can access.
// The file is one line: "voltra-key-1:" and the seed in hex. A key that has replaced that of an account
// has "voltra-key-2:", the seed, ":" and the account.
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
	prefix        = "voltra-key-1:"
	accountPrefix = "voltra-key-2:"
	maxFileSize   = 256
)

// Create writes a random seed to path and returns it. If path exists, the error matches fs.ErrExist.
func Create(path string) ([32]byte, error) {
	var seed [32]byte
	if _, err := rand.Read(seed[:]); err != nil {
		return seed, err
	}
	return seed, Write(path, seed)
}

// CreateForAccount is Create for a key that signs for another account than its own.
func CreateForAccount(path string, account [32]byte) ([32]byte, error) {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never returns an error.
	return seed, writeLine(path, fmt.Appendf(nil, "%s%x:%x\n", accountPrefix, seed, account))
}

// Write durably stores seed with mode 0600. If path exists, the error matches fs.ErrExist.
func Write(path string, seed [32]byte) error {
	return writeLine(path, fmt.Appendf(nil, "%s%x\n", prefix, seed))
}

func writeLine(path string, line []byte) error {
	err := atomicfile.Create(path, 0o600, line)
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
	seed, account, err := LoadWithAccount(path)
	if account != [32]byte{} {
		return [32]byte{}, fmt.Errorf("%s holds the replacement key of an account, expected a key from 'voltra key create'", path)
	}
	return seed, err
}

// LoadWithAccount is Load, and also accepts a file from CreateForAccount. For any other, account is zero.
func LoadWithAccount(path string) (seed, account [32]byte, err error) {
	line, err := readLine(path)
	if err != nil {
		return seed, account, err
	}
	digits, hasPrefix := bytes.CutPrefix(line, []byte(prefix))
	expectedSize := len(seed)
	if fields, hasAccount := bytes.CutPrefix(line, []byte(accountPrefix)); hasAccount {
		digits, hasPrefix, expectedSize = bytes.Replace(fields, []byte(":"), nil, 1), true, len(seed)+len(account)
	}
	decoded, err := hex.AppendDecode(nil, digits)
	if !hasPrefix || err != nil || len(decoded) != expectedSize {
		return seed, account, fmt.Errorf("%s is not a key file: expected %q and 64 hex digits", path, prefix)
	}
	copy(account[:], decoded[len(seed):])
	return [32]byte(decoded), account, nil
}

func readLine(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	if mode := info.Mode().Perm(); !isModeAllowed(mode, isOwnedByRoot(info)) && !info.IsDir() && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("key file %s has mode %04o, so other users can access it; run chmod 600 %s, or mount a Kubernetes Secret with defaultMode 0400", path, mode, path)
	}
	content, err := inputfile.ReadStream(file, path, maxFileSize)
	if err == nil {
		content, err = inputfile.DecodeText(content)
	}
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	return bytes.TrimSpace(content), nil
}
