# KB1612: zeros at the end of a log stopped the reader and the whole capture

**Found** by two model testers, who appended zeros as a power loss can.

**Cause.** Only a last line that starts with a brace counted as torn.

**Invariant: a crash can tear only the last line, and damage hides no other line.** Each line is synced before the next one is written, and has a checksum. `capture` takes the intact fares of all logs, names the damaged lines, and exits with 1.

**Cost.** The journal's concurrent appends no longer share an fsync. A reader fails once its open log is moved, because a later fare would miss the upload.

**Tests:** `TestZeroedTailStopsNeitherReaderNorDepot`, `TestLogDropsEveryTornTail`, `TestDamagedLineIsReportedAndHidesNoOther`, `TestCaptureWithAnotherJournalReportsNoLoss`.
