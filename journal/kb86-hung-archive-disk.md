# KB86 and KB105: the timeout of the archive's disk

A model tester paused an archive's FUSE file system. No fault was reported, and SIGTERM had no effect (KB86): Pebble times only writes,
the archive was blocked in `statfs`, and the stop waited for it. Another paused the process for 33 s during an fsync, which counted as a disk fault (KB105).

**Fix.** A wrapper of the file system times reads and metadata operations too. It counts ten steps of 3 s, of which a pause ends only one.
A timeout [stops the archive alone](kb19-archive-fault-ends-validator.md). A lookup waits for the archive for 2 s, and the closing of the database for 5 s.

**Limit.** In the tester's case the validator now logs "validator stopped" and exits, but the kernel keeps one thread in FUSE's
`request_wait_answer`, so the parent sees no exit while that server is paused.

**Cost.** One timer per disk operation. On a disk that takes over 2 s, an old payment's lookup finds no record.

The tests are `TestHungOperationIsReportedAfterTheTimeout` and `TestHungDiskBlocksNoCaller` in `internal/archive`. No test pauses the process.

**Independent test.** A model tester found two remainders, neither with a test yet. Lookups by ID take 2 s for the first 30 s of a hung disk.
An archive of version 1 that opens read-only on a full disk cannot migrate, so it serves no row proofs, and an export gets 503.
