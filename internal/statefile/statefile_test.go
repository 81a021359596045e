package statefile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const maxEntryBytes = 50

type testEntry struct {
	Amount int `json:"amount"`
}

func checkEntry(entry *testEntry) error {
	if entry.Amount == 0 {
		return errors.New("amount is missing")
	}
	return nil
}

func encodeLine(t *testing.T, amount int) []byte {
	encoded, err := EncodeObject(testEntry{amount})
	require.NoError(t, err)
	return append(encoded, '\n')
}

func appendByte(content []byte) ([]byte, error) { return append(slices.Clone(content), 'x'), nil }

func TestUpdatesThroughAllNamesReachOneFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.Symlink(path, path+".link"))
	require.ErrorContains(t, Update(path+".link", 0o600, 100, appendByte), "does not exist")
	require.NoError(t, Update(path, 0o640, 100, appendByte))
	var running sync.WaitGroup
	for index := range 20 {
		running.Go(func() { assert.NoError(t, Update([]string{path, path + ".link"}[index%2], 0o600, 100, appendByte)) })
	}
	running.Wait()
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 21, info.Size())
	require.EqualValues(t, 0o640, info.Mode())
	require.NoError(t, os.Link(path, path+".hard"))
	require.ErrorContains(t, Update(path, 0o600, 100, appendByte), "2 hard links")
}

func TestNoChangedBitDecodesToAnotherValue(t *testing.T) {
	line := encodeLine(t, 1234)
	for bit := range 8 * len(line) {
		damaged := slices.Clone(line)
		damaged[bit/8] ^= 1 << (bit % 8)
		var entry testEntry
		if _, err := DecodeObject(damaged, &entry); err == nil {
			require.Equal(t, 1234, entry.Amount, "%s", damaged)
		}
	}
}

func TestLogDropsEveryTornTail(t *testing.T) {
	path, first, second := filepath.Join(t.TempDir(), "log"), encodeLine(t, 1), encodeLine(t, 2)
	for size := range len(second) - 1 {
		zeros := make([]byte, len(second)-size)
		for _, tail := range [][]byte{second[:size], slices.Concat(second[:size], zeros), slices.Concat(zeros, second[len(zeros):])} {
			require.NoError(t, os.WriteFile(path, slices.Concat(first, tail), 0o600))
			entries, err := ReadLog(path, maxEntryBytes, checkEntry)
			require.NoError(t, err, "%q", tail)
			require.Equal(t, []testEntry{{1}}, entries)
			log, _, err := OpenLog(path, maxEntryBytes, checkEntry)
			require.NoError(t, err)
			require.NoError(t, errors.Join(log.Append(&testEntry{2}), log.Close()))
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, slices.Concat(first, second), content)
		}
	}
}

func TestDamagedLineIsReportedAndHidesNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	for _, damaged := range [][]byte{bytes.Replace(encodeLine(t, 2), []byte(":2"), []byte(":3"), 1), []byte("{\x00\x00}\n"), []byte("{}\n")} {
		content := slices.Concat(encodeLine(t, 1), damaged, []byte(`{"amount": 4}`))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		entries, err := ReadLog(path, maxEntryBytes, checkEntry)
		require.ErrorContains(t, err, "line 2")
		require.Equal(t, []testEntry{{1}, {4}}, entries)
		_, _, err = OpenLog(path, maxEntryBytes, checkEntry)
		require.ErrorContains(t, err, "line 2")
		unchanged, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, unchanged)
	}
}

func TestLogHasOneWriterUnderAllNames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log, _, err := OpenLog(path, maxEntryBytes, checkEntry)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Symlink(path, path+".link"), os.Link(path, path+".hard")))
	for _, name := range []string{path, path + ".link", path + ".hard"} {
		_, _, err := OpenLog(name, maxEntryBytes, checkEntry)
		require.ErrorIs(t, err, ErrLocked)
	}
	require.NoError(t, os.Rename(path, path+".uploaded"))
	require.ErrorContains(t, log.Append(&testEntry{1}), "was moved")
	require.NoError(t, log.Close())
}
