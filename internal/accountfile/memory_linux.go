package accountfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
)

// The tables are read from a sealed memfd, because a mapping of the cache file would show later damage to it, and raise
// SIGBUS for a read error. Each process links to its descriptor from a directory beside the cache file, so that
// the other processes of its user map the same pages.
const (
	memoryFileName = "voltra-accounts"
	requiredSeals  = unix.F_SEAL_WRITE | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW
)

// copyToMemory returns the accounts of source, which has the content of the cache file at path.
func copyToMemory(path string, accounts genesis.Accounts, source io.Reader) (*ledger.GenesisAccounts, error) {
	descriptor, err := unix.MemfdCreate(memoryFileName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "memfd:"+memoryFileName)
	defer func() { _ = file.Close() }()
	if _, err := io.Copy(file, source); err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, requiredSeals); err != nil {
		return nil, fmt.Errorf("seal %s: %w", file.Name(), err)
	}
	return mapMemoryFile(path, accounts, file)
}

// findSharedCopy returns the accounts that a running process has loaded from the cache file at path, or nil.
func findSharedCopy(path string, accounts genesis.Accounts) *ledger.GenesisAccounts {
	entries, _ := os.ReadDir(path + linkDirectorySuffix) // After any failure, the caller makes its own copy.
	for _, entry := range entries {
		link := filepath.Join(path+linkDirectorySuffix, entry.Name())
		descriptorPath, _ := os.Readlink(link)
		if name, _ := os.Readlink(descriptorPath); name != "/memfd:"+memoryFileName+" (deleted)" {
			_ = os.Remove(link) // Its process has ended.
		} else if file, err := os.Open(descriptorPath); err == nil {
			mapped, err := mapMemoryFile(path, accounts, file)
			if _ = file.Close(); err == nil {
				return mapped
			}
		}
	}
	return nil
}

// mapMemoryFile maps a sealed memfd, verifies all of it, and offers it to other processes.
func mapMemoryFile(path string, accounts genesis.Accounts, file *os.File) (*ledger.GenesisAccounts, error) {
	if seals, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); err != nil || seals&requiredSeals != requiredSeals {
		return nil, errors.Join(fmt.Errorf("%s has seals %#x, expected %#x", file.Name(), seals, requiredSeals), err)
	}
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// Kernels before 6.7 reject MAP_SHARED for a sealed file. Pages that are only read are shared in either mode.
	content, err := unix.Mmap(int(file.Fd()), 0, int(information.Size()), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of %s: %w", information.Size(), path, err)
	}
	_ = unix.Madvise(content, unix.MADV_HUGEPAGE) // Huge pages spare random key reads most TLB misses. A failure only costs speed.
	mapped, err := parseCache(content, accounts, func(table []byte) { _ = unix.Madvise(table, unix.MADV_DONTNEED) })
	if err != nil {
		return nil, errors.Join(err, unix.Munmap(content))
	}
	linkDescriptor(path+linkDirectorySuffix, file)
	return mapped, nil
}

// linkDescriptor keeps a descriptor of file open until the process ends. After a failure, other processes make their own copy.
func linkDescriptor(directory string, file *os.File) {
	if descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		link := filepath.Join(directory, strconv.Itoa(os.Getpid()))
		_, _ = os.Mkdir(directory, 0o755), os.Remove(link)
		_ = os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor), link)
	}
}
