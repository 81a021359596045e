# KB1440: an archive of a discarded history serves statements

**Partly fixed. Found** by a model reviewer, as the limit of [KB126](kb126-archive-of-another-history.md) and [KB175](kb175-uncompared-archive.md). Until its validator had a certified checkpoint after the fork, the archive listed reversed payments with valid proofs.

**Cause.** Lookups omitted the checkpoints that were not compared with the validator's history, but statements did not.

**Fix. Invariant: pages and balance proofs cover only the checkpoints that lookups cover.** Others get 503.

**Cost.** An archive that is only ahead of its validator looks the same, so it serves those statements once that validator has caught up or restored. After a start, a range before a gap waits for the search among the peers.

**Second fix.** Before an archive continues from an image after a gap, it compares its accounts with that image. In one history an account keeps its index, its sequence number never falls, and its balance falls only when that number rises.
A contradiction stops the archive as another history. That costs one pass over the accounts for each new gap.

**What remains.** A range before a gap is served if no peer has the next checkpoint and no account contradicts it, or if an earlier release has left that gap. No root links it to the present history.
The archive and the peers then hold what they would after a long outage without a fork, in which the pruned checkpoints had led from one snapshot to the other. Withholding the range would cost every archive its past after such an outage.

**Tests.** `TestDiscardedHistoryGivesNoStatementBeforeItsComparison`, `TestDiscardedHistoryBeforeAPermanentGapGivesNoStatement`, `TestEachLaterSnapshotIsASuccessor`, `TestSnapshotOfAnotherHistoryIsNoSuccessor`. `TestDiscardedHistoryThatNoAccountContradictsGivesNoStatement` is expected to fail.
`TestHistoryBeforeTheValidatorsHeadersIsComparedWithPeers` now uses a fork that no account shows, so that it still reaches the comparison with the peers.
`TestArchiveAheadOfItsValidatorContinues` now requires the error until the comparison, and the statement after it. The tests of migrations and gaps, which have no validator, confirm the history first.

The comparison of accounts exempts the register of the grace, which falls after clocks that were days ahead are corrected. A model reviewer found that by reading; `TestSnapshotWithALowerGraceIsASuccessor` shows it.
