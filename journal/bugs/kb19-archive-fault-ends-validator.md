# KB19: a fault of the archive's disk ended the validator

A model's comparison of the promises found that voting was promised in every archive state, while a failed write ended the process.
Pebble's `Fatalf` must not return, and the archive implemented it with an exit.

**Fix.** `Fatalf` records the fault and blocks its goroutine. Every use of the database runs on a goroutine that its caller abandons
at a fault, and that recovers Pebble's panics. The archive opens in the background, and an error there is `archive_failed` too.

**Failed attempt.** Recovering panics was not enough: after a failed rotation of its log, Pebble unlocks a mutex twice, which is fatal.
So the file system wrapper reports a failed write itself, and never returns it to Pebble.

**Cost.** One goroutine per query. A failed archive keeps its memory until the next start. A wrong `storage.archive_directory` no longer
fails the start, so watch the diagnosis.

The test is `TestFailedWriteStopsOnlyTheArchive` in `internal/archive`.
