# KB110: a write that hung during a start had no timeout

**Found by** a model tester, on real processes.

**Symptom.** After 100 s in its first fsync, a validator reported `starting` and ignored SIGTERM.

**Cause.** Each caller had to start the watchdog, and `storage.Open` and the image writer did not.

**Fix.** The store's file system starts it for each operation that changes or syncs a file.

**Cost.** One timer per operation.

**Tests.** `TestEachWriteOfOpenThatDoesNotReturnIsReported` in `internal/storage`.

**Independent test.** The first fix moved the timeout to the single writes. A model tester showed that an append behind a hung read then waited for ever. Reads of writable files now have the timeout too (`TestReadThatDoesNotReturnIsReported`).
