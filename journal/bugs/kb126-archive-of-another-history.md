# KB126: an archive served a discarded history

**Found by** a model tester, on validator processes, by following the procedure for conflicting checkpoints. The validator started on an empty data directory and kept its archive.
It was `healthy`, answered `final` for a reversed payment, and gave verified statements of it.

**Cause.** The archive compared no root until the validator's chain passed its end.

**Fix** (`archive/other_history.go`). At each step it compares its root with the validator's newest certified one, and at a gap with that of the first missing checkpoint.
A difference stops it, and a file keeps it stopped after the validator has pruned that header. Lookups and peers get no checkpoint beyond the compared one.
A filled gap must also end in the root of the following range; the two histories had been joined without a check.

**Limit.** Until the validator has a certified checkpoint after the fork, nothing tells the histories apart, and statements are served. [KB175](kb175-uncompared-archive.md) is about the checkpoints before a gap.

**Cost.** Two reads of a manifest for each checkpoint.

**Tests.** `TestArchiveOfAnotherHistoryServesNothing`, `TestGapIsNotJoinedWithAnotherHistory`, `TestArchiveAheadOfItsValidatorContinues`.
