# KB1440: an archive of a discarded history serves statements

**Open. Found** by a model reviewer, as the limit of [KB126](kb126-archive-of-another-history.md) and [KB175](kb175-uncompared-archive.md). Until its validator has a certified checkpoint after the fork, the archive lists reversed payments with valid proofs.

**Cause.** Lookups omit the checkpoints that are not compared with the validator's history, but statements do not.

**No fix was built.** An archive that is only ahead of its validator looks the same, and `TestArchiveAheadOfItsValidatorContinues` requires its statements. Marking the uncompared range needs a new field in the statement format.

**Test.** Expected to fail: `TestDiscardedHistoryGivesNoStatementBeforeItsComparison`.
