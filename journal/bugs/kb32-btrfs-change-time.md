# KB32: a power loss on Btrfs marked intact disks stale

**Found by** a model tester, with five validators on one loop device.

**Symptom.** After a power loss about a second after the start, the seal had the change time of the next mount, so the directory counted as a copy.

**Cause.** The seal was created by a rename, and its change time had to stay constant. The log replay of Btrfs probably repeats the rename; that step was not isolated.

**Fix.** The seal is created without a rename. The files of the write-ahead log still have one, so their change times count only if the position file of [KB27](kb27-partial-restore.md) was changed too.

**Cost.** None.

**Tests.** `TestSealIsCreatedWithoutARename`, `TestCrashedDirectoryIsNotStale`. The tester's script, which had failed within five power losses, passed 200.
