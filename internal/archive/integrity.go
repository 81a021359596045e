package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// rowFilePattern matches the names of Pebble's tables and write-ahead logs, and of the data log, the index and the replay files.
var rowFilePattern = regexp.MustCompile(`^(\d{6,}\.(sst|log|data)|[-0-9a-f]+\.(index|replay))$`)

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("it is damaged, or a backup was restored over newer files: %s; its files are unchanged, so keep them, and set "+
		"storage.archive_directory to a new directory, which is empty or holds only a backup", fmt.Sprintf(format, arguments...))
}

// checkIntegrity inspects the database read-only. Pebble does not always recover a prefix of the batches: it takes an invalid
// MANIFEST record for the end of that file, and replays logs that are not contiguous. A writable open then deletes the unreferenced tables.
func (a *Archive) checkIntegrity() (hasDatabase bool, err error) {
	names, err := a.files.List(a.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := a.openDatabase(true); errors.Is(err, pebble.ErrDBDoesNotExist) {
		if index := slices.IndexFunc(names, rowFilePattern.MatchString); index >= 0 {
			return false, newDamageError("it has the file %s, but no current MANIFEST", names[index])
		}
		return false, nil
	} else if pebble.IsCorruptionError(err) {
		return false, newDamageError("%v", err)
	} else if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, a.database.Close()) }()
	version, err := a.readVersion()
	if err != nil {
		return false, err
	}
	spans, err := a.readSpans()
	if err == nil {
		err = a.checkSpans(spans)
	}
	if err == nil {
		err = a.checkUnreferencedTables(names, spans)
	}
	if err == nil {
		err = a.checkCheckpointCount(spans)
	}
	if err == nil {
		err = a.checkLog()
	}
	return version != 0, err
}

// checkSpans verifies that the batch of each checkpoint of spans is present. Each has one row of tableTimes.
func (a *Archive) checkSpans(spans []span) error {
	for index, archived := range spans {
		nextNumber := archived.first
		err := a.scanRows(newNumberKey(tableTimes, archived.first), newNumberKey(tableTimes, archived.last+1), func(key, _ []byte) (bool, error) {
			if !bytes.Equal(key, newNumberKey(tableTimes, nextNumber)) {
				return false, nil
			}
			nextNumber++
			return true, nil
		})
		if err != nil {
			return err
		}
		if index+1 < len(spans) { // The batch that joins two spans deletes the row of the second one.
			nextNumber = min(nextNumber, spans[index+1].first)
		}
		if nextNumber <= archived.last {
			return newDamageError("the range from %d to %d lacks checkpoint %d", archived.first, archived.last, nextNumber)
		}
	}
	return nil
}

// checkUnreferencedTables verifies that the tables which a writable open would delete have no checkpoint outside spans.
func (a *Archive) checkUnreferencedTables(names []string, spans []span) error {
	levels, err := a.database.SSTables()
	if err != nil {
		return err
	}
	isReferenced := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		isReferenced[table.BackingSSTNum.String()+".sst"] = true
	}
	for _, name := range names {
		if isReferenced[name] || !strings.HasSuffix(name, ".sst") {
			continue
		}
		if err := a.checkUnreferencedTable(name, spans); err != nil {
			return err
		}
	}
	return nil
}

// checkUnreferencedTable accepts a corrupt table, which a crash during a flush or a compaction leaves.
func (a *Archive) checkUnreferencedTable(name string, spans []span) (err error) {
	defer func() {
		if pebble.IsCorruptionError(err) {
			err = nil
		}
	}()
	file, err := a.files.Open(a.files.PathJoin(a.options.Directory, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	var reader *sstable.Reader
	if err == nil {
		defaults := &pebble.Options{FS: a.files}
		defaults.EnsureDefaults()
		reader, err = sstable.NewReader(context.Background(), readable, defaults.MakeReaderOptions())
	}
	if err != nil {
		_ = file.Close() // The file is read-only.
		return err
	}
	defer func() { _ = reader.Close() }()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, []byte{tableTimes + 1}, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer func() { _ = iterator.Close() }() // It repeats iterator.Error.
	for row := iterator.SeekGE([]byte{tableTimes}, 0); row != nil && len(row.K.UserKey) == 1+8; row = iterator.Next() {
		number := binary.BigEndian.Uint64(row.K.UserKey[1:])
		if !slices.ContainsFunc(spans, func(archived span) bool { return archived.first <= number && number <= archived.last }) {
			return newDamageError("the table %s has checkpoint %d, but the MANIFEST does not list it", name, number)
		}
	}
	return iterator.Error()
}
