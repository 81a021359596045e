# KB2305: validators voted on a copy that nobody had synced

**Found by** a model tester, on real processes. All validators moved their data directories with `mv`, were vouched for, finalized payments, and lost power within 30 s of the move.
Most files were then empty, so all disks were stale. With a change of the validators, no copy of its file was left, and the network did not resume.

**Cause.** A start synced only the directories and the files that it appends to.

**Fix.** It syncs every file of the data directory before it reads it. An archive's files were left out at first, which was [KB2440](kb2440-unsynced-archive.md).

The first version synced the change files without the write timeout, so a model reviewer's hung disk left the start waiting for ever.

**Cost.** One fsync for each file at a start.

**Test.** `TestPowerLossAfterAStartOnAnUnsyncedCopyLosesNothing`.
