# KB1440: an archive of a discarded history serves statements

**Partly fixed. Found** by a model reviewer, as the limit of [KB126](kb126-archive-of-another-history.md) and [KB175](kb175-uncompared-archive.md). Until its validator had a certified checkpoint after the fork, the archive listed reversed payments with valid proofs.

**Cause.** Lookups omitted the checkpoints that were not compared with the validator's history, but statements did not.

**Fix. Invariant: pages and balance proofs cover only the checkpoints that lookups cover.** Others get 503.

**Cost.** An archive that is only ahead of its validator looks the same, so it serves those statements once that validator has caught up or restored. After a start, a range before a gap waits for the search among the peers.

**What remains.** A range before a gap is served if no peer has the next checkpoint. Nothing can link it to the present history, so withholding it would cost every archive its past after one long outage.

**Tests.** `TestDiscardedHistoryGivesNoStatementBeforeItsComparison`. `TestDiscardedHistoryBeforeAPermanentGapGivesNoStatement` is expected to fail.
`TestArchiveAheadOfItsValidatorContinues` now requires the error until the comparison, and the statement after it. The tests of migrations and gaps, which have no validator, confirm the history first.
