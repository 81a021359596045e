# KB2440: a power loss destroyed an archive that had just been moved

**Found by** a model tester, on real processes. An archive was moved to another file system with `mv`, started, and committed five checkpoints. The host lost power 8 s after the move.
A table and a manifest were then empty, and the archive did not open.

**Cause.** The fix of [KB2305](kb2305-unsynced-copy.md) left out the archive. Its synced commits depend on the files that it finds.

**Fix.** It syncs those files and its changes before it opens the database for writing. The tester's script passes.

**Cost.** One fsync for each file at a start.

**Test.** `TestPowerLossAfterAStartOnAnUnsyncedArchiveLosesNothing`.
