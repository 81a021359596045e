# KB2260: a change of the validators marked new payments as repeats

**Found** by a model tester, on six validator processes without a fault. Submissions that a boundary held got `repeat`, and a `paid_at` before their signature. The fix of [KB1506](kb1506-missing-repeat.md) had caused it.

**Cause.** A boundary starts a new replica, which treated the time before it as a silence, as after a restart. So it dated each payment whose votes it had not seen about 2 s early.

**Fix. Invariant: a boundary is a silence only for a validator that has missed statuses in the second before it.** Any other one learns the boundary with the rest, and no payment of the new configuration precedes that.
The tester's script marked 5 of 1,002 new payments before, and none of 2,931 in three runs afterwards.

**Tests.** `TestBoundaryDatesNoPaymentBeforeItsSubmission`, and `TestPaymentAfterAMissedBoundaryIsNotDatedLater` for a validator that was cut off.
