package accountfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
)

// A cache file holds, in the byte order of the machine:
//
//	identity    "voltra/cache", version (4 bytes), account count (8), total supply (8), accounts file hash (32)
//	sizes       of the four tables, 8 bytes each
//	tables      keys, chunk hashes, index, balances; each starts at a multiple of tableAlignment
//	checksum    CRC-32C of everything before it (4 bytes)
const (
	cacheMagic   = "voltra/cache"
	cacheVersion = 1
	// tableAlignment is a multiple of every common page size, so that one table can be released alone.
	tableAlignment = 64 << 10
	checksumSize   = 4
	// linkDirectorySuffix names the directory that lists the processes with a copy of the file in memory.
	linkDirectorySuffix = ".processes"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func encodeIdentity(accounts genesis.Accounts) []byte {
	identity := binary.NativeEndian.AppendUint32([]byte(cacheMagic), cacheVersion)
	identity = binary.NativeEndian.AppendUint64(identity, uint64(accounts.Count))
	identity = binary.NativeEndian.AppendUint64(identity, accounts.TotalSupply)
	return append(identity, accounts.FileHash[:]...)
}

func listTables(tables *ledger.GenesisTables) [4]*[]byte {
	return [...]*[]byte{&tables.Keys, &tables.ChunkHashes, &tables.Index, &tables.Balances}
}

func countPadding(offset int) int { return -offset & (tableAlignment - 1) }

// encodeCache returns the parts of a cache file. They alias tables.
func encodeCache(accounts genesis.Accounts, tables ledger.GenesisTables) net.Buffers {
	header := encodeIdentity(accounts)
	for _, table := range listTables(&tables) {
		header = binary.NativeEndian.AppendUint64(header, uint64(len(*table)))
	}
	parts, offset := [][]byte{header}, len(header)
	for _, table := range listTables(&tables) {
		parts = append(parts, make([]byte, countPadding(offset)), *table)
		offset += countPadding(offset) + len(*table)
	}
	var checksum uint32
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return append(parts, binary.NativeEndian.AppendUint32(nil, checksum))
}

// removeTemporaryFiles frees the disk space of writes that a crash interrupted. A failure only wastes that space.
func removeTemporaryFiles(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if other := filepath.Join(filepath.Dir(path), entry.Name()); strings.HasPrefix(other, atomicfile.GetTemporaryPrefix(path)) {
			_ = os.Remove(other)
		}
	}
}

// loadCache copies a cache file to memory and verifies the copy.
func loadCache(path string, accounts genesis.Accounts) (*ledger.GenesisAccounts, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return copyToMemory(path, accounts, file)
}

// parseCache returns a view of content. It calls release with a table whose pages need not stay resident.
func parseCache(content []byte, accounts genesis.Accounts, release func(table []byte)) (*ledger.GenesisAccounts, error) {
	if len(content) < tableAlignment {
		return nil, fmt.Errorf("the cache file is truncated to %d bytes", len(content))
	}
	content, checksum := content[:len(content)-checksumSize], binary.NativeEndian.Uint32(content[len(content)-checksumSize:])
	if actual := crc32.Checksum(content, checksumTable); actual != checksum {
		return nil, fmt.Errorf("the cache file has checksum %08x, expected %08x", actual, checksum)
	}
	sizes, hasIdentity := bytes.CutPrefix(content, encodeIdentity(accounts))
	if !hasIdentity {
		return nil, errors.New("the cache file belongs to other accounts or another version")
	}
	var tables ledger.GenesisTables
	offset := tableAlignment
	for position, table := range listTables(&tables) {
		offset += countPadding(offset)
		size := binary.NativeEndian.Uint64(sizes[8*position:])
		if offset > len(content) || size > uint64(len(content)-offset) {
			return nil, fmt.Errorf("table %d of the cache file exceeds its %d bytes", position, len(content))
		}
		*table, offset = content[offset:][:size], offset+int(size)
	}
	releaseBalances := func() { release(tables.Balances) }
	releaseBalances()
	return ledger.OpenGenesisTables(tables, releaseBalances)
}

// lockFile waits for an exclusive lock, which lasts until the file is closed or the process ends.
func lockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}
