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

**Review.** A model has reviewed the first argument, by reading. It takes the rule for locks as given, and unsigned statuses. Three further fixes follow from that and from the third case.

### Failed attempt: one more round before a lock

This prevents the locks instead of settling them. With beta and the lock confidence each raised by 1, the locks that make an entry not excludable imply the votes of over half of the honest validators.
The expansion bound of `params/bound.go` then gives, at about 2^-64 for each step:

| Validators | Such locks | Honest votes that they imply, now and with that round | Honest locks on a rival, now and with that round |
|---|---|---|---|
| 160 | 7 | 51; 72 of 128 | 77; 0 |
| 512 | 14 | 167; 242 of 410 | 176; 0 |
| 2,000 | 74 | 622; 897 of 1,600 | 978; 5 |

So it closes the first two cases at each of 12 sizes from 129 to 4,096, and the third at those up to 512. It was built as a change of `params.Compute`. These are the p99 of one simulator run each:

| Validators, payments/s | Geography | A fifth | Now | With that round |
|---|---|---|---|---|
| 200, 100 | Continental | Honest | 427 ms | 471 ms |
| 200, 100 | Worldwide | Silent | 1,549 ms | 1,764 ms |
| 160, 1,000 | Worldwide | Lies | 1,403 ms | 1,913 ms |
| 512 reduced, 15,000 | Worldwide | Silent | 2,033 ms | 3,760 ms |
| 512 reduced, 15,000 | Worldwide | Lies | 2,404 ms | 6,085 ms |
| 2,000 reduced, 15,000 | Continental | Lies | 1,463 ms | 1,625 ms |
| 2,000 reduced, 15,000 | Worldwide | Silent | 2,544 ms | 8,852 ms |

It was rejected. At the peak rate, a worldwide network congests with only a silent fifth, and finalized 9,135 payments/s instead of 14,872 at 2,000 validators. KB17 needs liars and the absence of a further fifth.
The small networks stayed below 2 s, but with little margin.

### Failed attempt: statements of validators with a register

For the third case, a validator whose fencing register confirms its disk stated its votes right after a restart. A bare quorum of 130 then formed its checkpoint after 14 s of virtual time, where it had none after 40 s.
But in that run an absent validator had decided the rival, as it can have if disks are rolled back together with their registers. The checkpoint reversed that payment, where the present rule waits. It was rejected, as in [KB1921](kb1921-register-replaced-a-reply.md).

### Not built: signed statuses

With them, a lock could show its sample's votes, which few liars would have for the rival of a decided entry. Nothing shows that this fails. It is another voting protocol, with a new status, log record and proof, and a bound that includes the samples of faulty validators.
Each validator must verify every status, or a liar's bad signature would leave an honest lock without a proof. That took 5 µs in a batch and 32 µs alone, and a validator of 200 receives 2,400 a second, of 167 bytes on average without a signature.

**Tests.** `TestLiarsCannotHoldEntryBetweenThresholds` (20 and 130 validators), `TestBareQuorumSettlesEntryDespiteLockOnExcludedRival` (10 and 130), `replica/rival_locks_test.go` (130 and 150), three mutations of R15 and `TestProvisionalEntryDoesNotDisplaceEligibleLock`.
`TestBareQuorumSettlesLocksOnTwoRivals`, in which neither rival is excludable, is expected to fail.
