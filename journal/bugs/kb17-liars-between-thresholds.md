# KB17: liars hold an entry between the thresholds of R8

**Found** by a model, from the thresholds: with false locks on an entry, its checkpoint needed up to 1,582 of 2,000 reports, so 1% more absent validators blocked it.

**Cause and fix** are those of [KB29](kb29-undetermined-entry.md). Up to 128 validators an honest quorum now settles the entry: it excludes one without an honest lock, and accepts any other as provisional.

**Above 128 validators,** liars can give honest locks to two rivals. One lock on the rival then blocked a bare quorum. A validator now ignores its lock on a rival of the same epoch that the proposal excludes,
because R8 shows that such a rival is never decided. At n = 2,000 a block now takes 74 locks on it.

A rival in the open epoch has no reports, so one lock on it still blocked. The prepare votes of `exclude` others prove the same, and its holder now asks for them (`replica/rival_locks.go`). That uses the messages of cosigning,
from view 4 on, and counts no validator that has just restarted ([KB173](kb173-cosigner-with-images.md)). It was run only in virtual time, because no faulty mode of the lab produces such locks.

**Still open.**

- *Neither rival is excludable.* With unsigned statuses, no fix is possible while each has at most f locks in the reports. Let sets P and Q of a bare quorum have locked X and Y. If Q lies, X can have been decided by P, the liars and the absent validators.
  If P lies, the same holds for Y. Statuses are unsigned, so the liars can act as in the run without a liar, whose checkpoint would reverse a final payment in one of the other two.
- *One of those two is eligible by its counts.* An R10 that prefers that one was built and rejected. At n = 130 it settled 30 locks against 6 in 12 s of virtual time, but liars can give 29 instead, which is the case above.
  With three recent images among five validators, it also replaced a survivor's locked payment by their rival, where the present rule keeps the lower ID.
- *The rival is in the open epoch, and its holder lacks the statements of `exclude` others.* Only validators with all their live votes give one. Those that have just restarted can run on recent disk images, as in [KB173](kb173-cosigner-with-images.md).

The first argument holds for unsigned statuses. With signed ones, a lock could show its sample's votes, which few liars would have for the rival of a decided entry.
That is another voting protocol: each validator would sign every status, and store 137 of them for each lock at n = 2,000. It was not built.

**Review.** A model has reviewed the argument, by reading. It covers only the first case, and only unsigned statuses. The second case has a rejected fix.
In the third, a validator whose fencing register confirms its disk is no recent image, and could state its votes at once. That was not built.

**Tests.** `TestLiarsCannotHoldEntryBetweenThresholds` (20 and 130 validators), `TestBareQuorumSettlesEntryDespiteLockOnExcludedRival` (10 and 130), `replica/rival_locks_test.go` (130 and 150), three mutations of R15 and `TestProvisionalEntryDoesNotDisplaceEligibleLock`.
`TestBareQuorumSettlesLocksOnTwoRivals`, in which neither rival is excludable, is expected to fail.
