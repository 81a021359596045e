# KB86: a hung disk of the archive

**Found by** a model tester, who paused an archive's FUSE file system. No fault was reported, and SIGTERM had no effect.

**Cause.** Pebble times only writes, the archive was blocked in `statfs`, and the stop waited for it.

**Fix.** A wrapper of the file system times reads and metadata operations too. A timeout [stops the archive alone](kb19-archive-fault-ends-validator.md).
A lookup waits for the archive for 2 s, and the closing of the database for 5 s. Another model tester found two remainders:

- Lookups of new payments took those 2 s until the timeout. A lookup now ends within 50 ms while any read is over 500 ms old. The tester's took 290 ms, as without the fault, instead of 2,010 ms.
- An archive of version 1 on a full disk cannot migrate, so exports got 503. It now rebuilds a checkpoint's payments from the rows of the accounts that the checkpoint changed.
  An archive of e5cc682 then gave the same statement.

**Still open.** The kernel cancels no request that the FUSE server has read, whatever the signal. After the exit, the thread with that request stays in state `D` in `request_wait_answer`,
so the parent sees no exit. No `close` is involved. The thread also keeps the table of descriptors, so only those that the validator has closed itself are free.

**Failed attempt.** `node run` ran the validator as a child, forwarded signals, and exited once that reported its exit code. With a server that held a lookup, one run each:

| Signal | Exit, one process | Exit, with the parent | A new validator, in both designs |
|---|---|---|---|
| SIGTERM | None in 12 s | After 5.0 s | Becomes healthy |
| SIGTERM, as process 1 of a PID namespace | None in 12 s | None in 12 s | Becomes healthy |
| SIGKILL | None in 12 s | At once | Fails, because the port is held |

It does not help in a container, reports an exit while the port is still held, and hides the validator from SIGSTOP and from monitors of its process ID. So it was dropped.
A process that does all of the archive's file operations would stay in a container too, and aborting the connection would break the mount for all its users; neither was built.

**Cost.** Up to two timers per disk operation. While a read takes over 500 ms, an old payment's lookup finds no record.

**Tests.** `TestHungOperationIsReportedAfterTheTimeout`, `TestHungDiskBlocksNoCaller`, `TestHungDiskDoesNotDelayLookupsByTheirTimeout` and `TestVersion1OnAFullDiskServesStatements` in `internal/archive`.
`TestRootValidatorExitsWhileTheFUSEServerOfItsArchiveHangs` in `cmd/voltra` needs root, and is expected to fail.

**Successors.** `TestEarlierVersionOnAFullDiskServesStatements` replaces `TestVersion1OnAFullDiskServesStatements`. It covers each earlier version.
