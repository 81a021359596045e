# KB27: a restore that skipped the seal was not detected

**Found by** a model tester, on validator processes.

**Symptom.** Five validators were restored with `rsync -r`, resumed nine checkpoints back, and reversed a final payment. `cp -rn`, `cp -ru` and restores of subdirectories passed too.

**Cause.** The seal did not change during a run, so rsync skipped it, and nothing tied it to the write-ahead log. The only check of that log assumed that a restore sets modification times back.

**Fix** (`storage/seal.go`). After each sync, the modification time of a position file is set to the end of the log. A restore must skip that time, replace it or set it back, and each shows.
A clean stop stores the end in the metadata. Two more files could be restored alone: the metadata from before a stale mark, which now comes with a new seal, and the reservations, whose generation the log now holds.

| Rejected | Why |
|---|---|
| The inode and birth time of each log file | `cp` overwrites in place |
| The position in a file's content | `rsync -r --inplace` restores it without a trace |
| The position in a file name | A backup of a running validator fails when a file vanishes |
| The time of the last write in the log's header | A power loss can keep a newer modification time than header, which would mark intact disks |

**The first fix had two regressions**, which a model's review showed on real processes. It kept the position in the seal itself, and so gave up the seal's change time: `cp -a`, followed by a second copy of the log, passed.
And a rebuilt log starts at its first segment again, so a backup from before a recovery ended beyond the position. The seal is constant again, each log has a random ID, and the metadata names a checkpoint.
The review then found that an upgrade which a full disk interrupted looked like a restore. A closed seal is now migrated before the log is written.

**Cost.** One `utimensat` for each sync. It is not synced itself, so a power loss can lower the position; docs/reference/storage.md lists what only the stale test finds.

**Tests.** `TestRestoreOfTheWriteAheadLogIsStale` and the rest of `seal_restore_test.go`. It replaces a test that restored identical bytes under a running validator, which loses nothing and now passes like `touch`.
