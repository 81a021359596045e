# KB105: a pause of the process counted as a fault of the archive's disk

**Found by** a model tester, who paused a validator for 33 s during an fsync.

**Cause.** The age of a disk operation included the pause.

**Fix.** The [timeout](kb86-hung-archive-disk.md) counts ten steps of 3 s, of which a pause ends only one.

**Cost.** A disk that hangs during a pause is reported up to 30 s after its end.

**Test.** `TestPauseOfTheProcessIsNoDiskFault` in `internal/archive` stops a child process with SIGSTOP.
