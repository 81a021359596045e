# KB17: liars hold an entry between the thresholds of R8

**Found** by a model, from the thresholds: with false locks on an entry, its checkpoint needed up to 1,582 of 2,000 reports, so 1% more absent validators blocked it.

**Cause and fix** are those of [KB29](kb29-undetermined-entry.md). Up to 128 validators an honest quorum now settles the entry: it excludes one without an honest lock, and accepts any other as provisional.

**Still open above 128 validators.** With partial samples, liars can give honest locks to two rivals. The checkpoint waits if one is undetermined and the validators without a lock on the other are no quorum.
Counting `exclude` statements instead of a quorum of prepare votes would tolerate 73 more such locks at n = 2,000. It was not built, because it needs a further signed message. Beyond that, either rival can be decided by the counts that the bound gives.

**Tests.** `TestLiarsCannotHoldEntryBetweenThresholds` (20 and 130 validators). `TestBareQuorumSettlesLocksOnTwoRivals` is expected to fail.
