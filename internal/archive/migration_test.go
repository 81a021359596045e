package archive

import (
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/wire"
)

// setLegacyRows sets the rows of one payment as the given format version does.
func setLegacyRows(writer *rowWriter, version byte, at position, row *paymentRow) {
	roles := map[uint32]byte{row.payer: rolePayer}
	roles[row.payee] |= rolePayee
	for account, role := range roles {
		value := row.appendFields(wire.AppendUvarint([]byte{role}, row.payer+row.payee-account))
		writer.setRow(at.appendEncoded(appendIndexPrefix(nil, 'p', account)), value)
		writer.setRow(at.appendEncoded(append(appendIndexPrefix(nil, 'r', account), row.fields.Reference[:]...)), nil)
		if account == row.payer && version == 2 {
			writer.setRow(at.appendEncoded([]byte{'l'}), append(binary.BigEndian.AppendUint32(nil, account), value...))
			writer.setRow(at.appendEncoded(append([]byte{'d'}, row.id[:8]...)), nil)
		}
	}
}

// writeEarlierVersion archives 5 checkpoints, and converts the directory to the given format version.
func writeEarlierVersion(t *testing.T, chain *storagetest.Chain, files vfs.FS, version byte) {
	archive := openArchive(t, chain, files, "/archive")
	archive.archiveThrough(t, 5)
	records := archive.newRecordReader(chain.State)
	require.NoError(t, archive.writeBatch(nil, func(writer *rowWriter) {
		for number := uint64(1); number <= 5; number++ {
			rows, err := records.readRecord(number)
			require.NoError(t, err)
			for leafIndex := range rows {
				setLegacyRows(writer, version, newPosition(number, leafIndex), &rows[leafIndex])
			}
		}
		require.NoError(t, archive.scanRows(nil, nil, func(key, value []byte) (_ bool, err error) {
			if slices.Contains([]byte{tableReplay, tableExtraChunks, tableRecords, tableRecordOrder, tableLogEnd}, key[0]) {
				err = writer.batch.Delete(key, nil)
			} else if key[0] == tableChunks && value[0]&chunkIndirect != 0 {
				value, err = records.log.readIndirectValue(value[1:])
				writer.setRow(key, value)
			}
			return true, err
		}))
		writer.setRow([]byte{tableIdentity}, append([]byte{version}, chain.Genesis.NetworkID[:]...))
	}))
	records.log.closeFile()
	archive.close()
	names, err := files.List("/archive")
	require.NoError(t, err)
	for _, name := range names {
		if path.Ext(name) == segmentSuffix || path.Ext(name) == replaySuffix {
			require.NoError(t, files.Remove("/archive/"+name))
		}
	}
}

func (a *testArchive) migrateAll(t *testing.T) {
	for isDone := false; !isDone; {
		var err error
		isDone, err = a.migrateCheckpoint(a.view.Load().keys)
		require.NoError(t, err)
	}
	for _, table := range legacyTables {
		require.Zero(t, a.countRows(t, table), "table %c", table)
	}
}

func runEarlierVersions(t *testing.T, test func(t *testing.T, version byte, chain *storagetest.Chain, files *vfs.MemFS)) {
	for _, version := range []byte{1, 2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			chain, files := newVersion1Chain(t, 7), vfs.NewCrashableMem()
			writeEarlierVersion(t, chain, files, version)
			test(t, version, chain, files)
		})
	}
}

func TestEarlierVersionOnAFullDiskServesStatements(t *testing.T) {
	runEarlierVersions(t, func(t *testing.T, version byte, chain *storagetest.Chain, files *vfs.MemFS) {
		archive := openArchive(t, chain, &smallDisk{FS: files}, "/archive")
		archive.archiveThrough(t, 5)
		require.True(t, archive.GetHealth().NeedsRestart)
		for index := range chain.Checkpoints[4].Header.AccountCount {
			archive.requireStatement(t, chain.State.GetKey(index), newRange(1, 4))
		}
		if version == 2 {
			archive.requireComplete(t, 4)
		}
	})
}

func TestEarlierVersionIsMigrated(t *testing.T) {
	runEarlierVersions(t, func(t *testing.T, _ byte, chain *storagetest.Chain, files *vfs.MemFS) {
		openArchive(t, chain, files, "/archive").close() // a restart before the migration
		archive := openArchive(t, chain, files, "/archive")
		archive.archiveThrough(t, 7)
		rebuilt, isStored := archive.ReadExtract(3)
		require.True(t, isStored, "an extract before the migration")
		archive.migrateAll(t)
		archive.requireComplete(t, 6)
		migrated, _ := archive.ReadExtract(3)
		require.Equal(t, migrated, rebuilt)
	})
}

func TestCrashAtEveryWriteOfMigrationResumes(t *testing.T) {
	runEarlierVersions(t, func(t *testing.T, _ byte, chain *storagetest.Chain, memory *vfs.MemFS) {
		for _, files := range collectCrashes(t, chain, memory, func(archive *testArchive) {
			archive.archiveThrough(t, 5)
			archive.migrateAll(t)
		}) {
			resumed := openArchive(t, chain, files, "/archive")
			resumed.archiveThrough(t, 6)
			resumed.requireStatement(t, chain.State.GetKey(0), newRange(1, 5))
			resumed.migrateAll(t)
			resumed.requirePayments(t, 5)
			resumed.close()
		}
	})
}

func TestMigrationKeepsTheRowsOfAnIncompleteCheckpoint(t *testing.T) {
	chain, files := newVersion1Chain(t, 5), vfs.NewMem()
	writeEarlierVersion(t, chain, files, 1)
	archive := openArchive(t, chain, files, "/archive")
	archive.archiveThrough(t, 5)
	rows, err := archive.readLegacyRows(chain.State, 1)
	require.NoError(t, err)
	require.NoError(t, archive.writeBatch(nil, func(writer *rowWriter) {
		writer.isDeleting = true
		setLegacyRows(writer, 1, newPosition(1, 3), &rows[3])
	}))
	_, err = archive.migrateCheckpoint(chain.State)
	require.ErrorContains(t, err, "checkpoint 1 do not match its payments root")
	archive.requireStatement(t, chain.State.GetKey(0), newRange(2, 4))
}
