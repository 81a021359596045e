# KB17: liars hold an entry between the thresholds of R8

**Found** by a model, from the thresholds: with false locks on an entry, its checkpoint needed up to 1,582 of 2,000 reports, so 1% more absent validators blocked it.

**Cause and fix** are those of [KB29](kb29-undetermined-entry.md). Up to 128 validators an honest quorum now settles the entry: it excludes one without an honest lock, and accepts any other as provisional.

**Above 128 validators,** liars can give honest locks to two rivals. One lock on the rival then blocked a bare quorum. A validator now ignores its lock on a rival of the same epoch that the proposal excludes,
because R8 shows that such a rival is never decided. At n = 2,000 a block now takes 74 locks on it.

**Still open.**

- *Neither rival is excludable.* No fix is possible while each has at most f locks in the reports. Let sets P and Q of a bare quorum have locked X and Y. If Q lies, X can have been decided by P, the liars and the absent validators.
  If P lies, the same holds for Y. Statuses are unsigned, so the liars can act as in the run without a liar, whose checkpoint would reverse a final payment in one of the other two.
- *The rival is in the open epoch,* which has no reports yet, or one of the two is eligible by its counts. A fix is possible there, but was not built: it needs `exclude` statements in a further message, or a change of R10.

**Tests.** `TestLiarsCannotHoldEntryBetweenThresholds` (20 and 130 validators), `TestBareQuorumSettlesEntryDespiteLockOnExcludedRival` (10 and 130) and `TestProvisionalEntryDoesNotDisplaceEligibleLock`.
`TestBareQuorumSettlesLocksOnTwoRivals`, in which neither rival is excludable, is expected to fail.
