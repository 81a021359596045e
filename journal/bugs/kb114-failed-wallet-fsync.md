# KB114: a wallet paid twice after a failed fsync

**Found** by a model tester. On XFS, a repeated command submitted a record from the page cache, and the record was gone after a remount.

**Cause.** A second fsync does not write the pages that a failed one has left clean.

**Fix.** The next open writes every record again that the header does not count as synced.

**Cost.** An open after a crash writes those records once more.

**Tests.** `internal/walletlog/damage_test.go`.
