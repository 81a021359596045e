# KB1409: a damaged change file of an archive went unreported

**Found** by a model tester on real processes. After one flipped bit the validator stayed `healthy`, and a later restore failed with "malformed encoding".

**Cause.** The archive checked only that each file existed, and ignored a failed write. A start skipped a damaged file silently.

**Fix.** Damage is repaired or reported by its path before a restore needs the file. An archive checks all its change files at a start, and then one a second, and writes a damaged one again from memory. A data directory does that every 5 s.
If memory lacks the change too, archiving waits for a peer, and the log and a failed restore name the file.

**Cost.** A change file that cannot be written now stops the archive with `archive_failed`, like any failed write. Damage between the last check and the loss of every other copy still prevents the restore.

**Tests.** `TestDamagedChangeFilesAreRepairedDuringARun`, `TestDamagedChangeIsNamedUntilAPeerSuppliesIt`, `TestUnwritableChangeStopsTheArchiveBeforeItsBoundary`.
