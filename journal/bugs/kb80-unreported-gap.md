# KB80: an archive omitted payments and reported no gap

A model tester restored a backup over a stopped archive's directory, or flipped one bit of its `MANIFEST`. The archive then listed
600 or 400 of 1,000 final payments and was `healthy`. After the flipped bit, the start also deleted the table with the rest.

**Cause.** Each batch overwrites the row that holds the covered range, and the start trusted that row. That assumes that Pebble
recovers a prefix of the batches. But Pebble takes an invalid `MANIFEST` record for the end of the file, and replays logs that are not contiguous.

**Fix.** The start first opens the database read-only. It refuses the directory, and changes no file, if a checkpoint of a range has
no row, if a table that Pebble would delete has a checkpoint outside the ranges, or if there are tables or logs but no current `MANIFEST`.
In that last case Pebble used to create an empty database and delete every table.

**Rejected.** Turning the hole into a gap. The later balances are deltas on the lost ones, so they are unreadable until it is filled;
batches of a migration or an image can be lost with it; and the writable open deletes what can be the only copy.

**Cost.** A start replays the log twice and reads one small row per checkpoint. The operator must name a new directory.

**Tests.** `TestBackupRestoredOverNewerFilesIsRefused`, `TestDamagedManifestIsRefused`, `TestDatabaseWithoutManifestMarkerIsRefused`
and `TestObsoleteTableIsNoDamage` in `internal/archive`.

**Independent test.** A model tester flipped one bit in the newest write-ahead log. Pebble took it for a torn tail, dropped 19 synced checkpoints and deleted the log.
The file `checkpoint-count` now follows each batch, at two more fsyncs for each checkpoint (`TestLossOfTheNewestLogIsNotATornTail`).
A copy of a running archive can hold a later count than its log, so such a backup must omit the file.
