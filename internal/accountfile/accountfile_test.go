package accountfile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

var testOptions = genesis.Options{Validators: make([]genesis.Validator, 1)}

// writeAccounts writes an accounts file in which account i has the balance i.
func writeAccounts(t testing.TB, count int) (g *genesis.Genesis, genesisPath string, expected *ledger.GenesisAccounts) {
	keys, balances := make([]payment.Address, count), make([]uint64, count)
	for index := range keys {
		binary.BigEndian.PutUint64(keys[index][24:], uint64(index))
		balances[index] = uint64(index)
	}
	content, accounts := Encode(keys, balances)
	genesisPath = filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.WriteFile(GetPath(accounts, genesisPath), content, 0o644))
	g, err := genesis.New(testOptions, accounts)
	require.NoError(t, err)
	expected, err = ledger.NewGenesisAccounts(keys, balances)
	require.NoError(t, err)
	return g, genesisPath, expected
}

func checkAccounts(t *testing.T, g *genesis.Genesis, actual, expected *ledger.GenesisAccounts) {
	t.Helper()
	if ledger.NewState(g, actual).GetHeader().ComputeRoot() != ledger.NewState(g, expected).GetHeader().ComputeRoot() {
		t.Error("the genesis root differs from that of the accounts in memory")
	}
	for index := range expected.CountAccounts() {
		key := expected.GetKey(index)
		if found, isFound := actual.FindIndex(&key); !isFound || found != index {
			t.Errorf("the key of account %d has index %d, found %t", index, found, isFound)
			return
		}
	}
}

func TestConcurrentOpensDeriveKeysOnce(t *testing.T) {
	const walletCount = maxUncachedCount + 100
	g, err := genesis.NewWithTestWallets(testOptions, walletCount)
	require.NoError(t, err)
	directory, expected := t.TempDir(), ledger.NewTestWalletAccounts(walletCount)
	outputs := make([]bytes.Buffer, 4)
	var openers sync.WaitGroup
	for index := range outputs {
		openers.Go(func() {
			accounts, err := Open(g, "", directory, &outputs[index])
			if err != nil {
				t.Error(err)
				return
			}
			checkAccounts(t, g, accounts, expected)
		})
	}
	openers.Wait()
	if builders := slices.DeleteFunc(outputs, func(output bytes.Buffer) bool { return output.Len() == 0 }); len(builders) != 1 {
		t.Fatalf("%d calls showed progress, expected 1", len(builders))
	}
}

func TestOpenRebuildsCorruptCache(t *testing.T) {
	g, genesisPath, expected := writeAccounts(t, 2*maxUncachedCount)
	directory := t.TempDir()
	_, err := Open(g, genesisPath, directory, nil)
	require.NoError(t, err)
	path, err := prepareCachePath(g.Accounts, directory)
	require.NoError(t, err)
	original, err := os.ReadFile(path)
	require.NoError(t, err)

	corruptions := [][]byte{nil, original[:100], original[:len(original)-1], append(slices.Clone(original), 0)}
	for offset := 0; offset < len(original); offset += tableAlignment {
		corruptions = append(corruptions, slices.Clone(original))
		corruptions[len(corruptions)-1][offset] ^= 1
	}
	for number, content := range corruptions {
		require.NoError(t, atomicfile.Replace(path, 0o644, content))
		require.NoError(t, os.RemoveAll(path+linkDirectorySuffix))
		interruptedPath := atomicfile.GetTemporaryPrefix(path) + "123"
		require.NoError(t, os.WriteFile(interruptedPath, nil, 0o644))
		var output strings.Builder
		accounts, err := Open(g, genesisPath, directory, &output)
		require.NoError(t, err)
		checkAccounts(t, g, accounts, expected)
		if _, err := os.Stat(interruptedPath); err == nil || !strings.Contains(output.String(), "Rebuilding") {
			t.Errorf("corruption %d: output is %q, and the stat error of the temporary file is %v", number, output.String(), err)
		}
	}
	g.Accounts.FileHash[31]++
	if _, err := loadCache(path, g.Accounts); err == nil {
		t.Error("the cache of other accounts was accepted")
	}
}

func TestOpenRejectsWrongAccountsFile(t *testing.T) {
	g, genesisPath, expected := writeAccounts(t, 3)
	accounts, err := Open(g, genesisPath, "", nil)
	require.NoError(t, err)
	checkAccounts(t, g, accounts, expected)
	checkError := func(expected string) {
		t.Helper()
		if _, err := Open(g, genesisPath, "", nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	g.Accounts.TotalSupply++
	checkError("add up to 3")
	path := GetPath(g.Accounts, genesisPath)
	require.NoError(t, os.WriteFile(path, make([]byte, len(accountsMagic)+3*recordSize), 0o644))
	checkError("has SHA-256")
	require.NoError(t, os.Truncate(path, 30))
	checkError("has 30 bytes")
	require.NoError(t, os.Remove(path))
	checkError("must be in the directory of the genesis file")
}

// FuzzParseCache varies the table sizes under a valid checksum.
func FuzzParseCache(f *testing.F) {
	f.Add(uint64(32), uint64(32), uint64(8), uint64(8))
	f.Add(uint64(1<<64-1), uint64(0), uint64(4), uint64(1<<63))
	f.Fuzz(func(t *testing.T, keysSize, hashesSize, indexSize, balancesSize uint64) {
		header := encodeIdentity(genesis.Accounts{})
		for _, size := range []uint64{keysSize, hashesSize, indexSize, balancesSize} {
			header = binary.NativeEndian.AppendUint64(header, size)
		}
		content := append(header, make([]byte, 5*tableAlignment)...)
		content = binary.NativeEndian.AppendUint32(content, crc32.Checksum(content, checksumTable))
		if accounts, err := parseCache(content, genesis.Accounts{}, func([]byte) {}); err == nil && 32*uint64(accounts.CountAccounts()) != keysSize {
			t.Fatalf("%d bytes of keys give %d accounts", keysSize, accounts.CountAccounts())
		}
	})
}
