# KB212: an incomplete copy was vouched as current

**Found by** a model tester, on five validator processes, in 5 of 8 runs. All moved by `rsync -a`, a clean stop and a second `rsync -a`, which skipped a reused log segment with the same size and second.
After steps 1 and 2 for stale disks, final payments were gone, and a rival became final.

**Cause.** The metadata showed that the log was too short. But the start reported only the copy, and then stored the new end of the log.

**Fix** (`storage/incomplete.go`). Before its repairs, a start writes the file `incomplete` if the write-ahead log is damaged or ends early, or if checkpoints are missing. `vouch --disk-is-current` refuses such a directory.
A vouch before the first start keeps the end that the position file of a crashed validator records.

**Limit.** A copy that is old as a whole shows nothing, nor does a copy of a crashed validator without modification times, or the log of a directory before version 4. After a crash within the second of the first pass, `rsync -a` also skips the position file, so that copy is old as a whole: a model reviewer lost payments that way in 3 of 4 runs (KB1).
For an empty directory, see [KB220](kb220-empty-directory-vouched.md).

**Cost.** A damaged directory now needs `--accept-lost-votes`, as the steps always said. The lab and one case of `TestRestoredDirectoryIsStale` had used the other flag.

**Tests.** `TestCopyWithAnOldLogIsNeverVouchedAsCurrent`, `TestCompleteCopyIsVouchedAsCurrent`.
