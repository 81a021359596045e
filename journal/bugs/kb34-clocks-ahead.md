# KB34: clocks that were ahead leave the checkpoint time there

A time floor has since replaced the fix below; [clocks.md](../clocks.md) has that design. **Still open:** most clocks are ahead for over a day, with an effect as long as the excess (`TestClocksAheadForTheConfirmationPeriodRefuseNoPayment`).

## A minority behind lost acks

Four wrong clocks of ten moved the floor if the lease acks of two right ones did not reach them, because a tie corrects no network clock. A steady clock now follows a lead only as far as over half of its whole sample supports it.
The cost is that the floor keeps the lag of an outage while half of a sample is slow, lying, or unheard since the start. `TestMinorityOfClocksWithoutSomeLeaseAcksMovesNoTimeFloor` was the expected failure.

## What remains

| Trigger | Why no rule closes it |
|---|---|
| Over half of the clocks are ahead by D for over a day | Let them jump at a restart of all validators. Their inputs are then those of a real outage of D, with a minority of clocks that has missed it. A rule that makes up that outage after any time T moves the floor in both runs, so T only sets how long a fault can last. A rule that never does was [built](#a-floor-that-gains-only-by-an-operators-command) |
| The same, with liars in that majority | A liar can act exactly like a validator with such a clock |
| Fast monotonic clocks | If wall and monotonic clocks run fast together, the run equals one with right clocks in a faster network |
| Refusals after the correction | A lower floor would let a payment become final that is refused as expired (R6) |
| An early release while the clocks are wrong | The validators have the inputs of a run in which the deadline has passed |

## Releases

A floor that wrong clocks had left ahead also released a reserve before its deadline, after the correction. From wire version 10 on, a release needs the checkpoint time too (R25); an upgraded gateway declines it at once.
Clocks that are behind then delay a release. While the clocks are still ahead and the grace of 48 hours has ended, a release can be early by as much as the floor. The tests are `TestFloorAheadOfTheTimeReleasesNoReserve` and `TestReleaseNeedsTheTimeFromTheBoundaryOfWireVersion10On`.

## A floor that gains only by an operator's command

A prototype removed the gain after 24 hours, and had no command yet. Both expected failures then passed. `TestOutageDelaysARefusalAsExpiredButNoCancellation` failed: with all clocks right, the floor stayed behind by the whole outage of an hour.
It was not kept. Within the fault bound, every outage would delay each release, each statement by date and each refusal as `expired` until most operators act, which is [KB425](kb425-floor-lags-after-restarts.md) for all networks.
A setting that names an instant which has passed would suffice as that command, and is not built.

## The first fix

**Found** by a model tester, with the lab's clock offsets. Three of five validators ran for 10 s with clocks a day ahead. After the correction, new payments were refused as expired.

**Cause.** The checkpoint time is the median of the reports' clocks, and never decreases (R11).

**Fix.** R11 is unchanged, and a validator is more careful about the clock that it reports (`replica/report_clock.go`). It omits a lead of over 5 s on the checkpoint time for up to 15 minutes
while more than f clocks, and at least two, contradict that lead. Lease acks now carry those clocks.

| Option | Why not |
|---|---|
| Lower the time again, or judge expiry by the local clock | A payment that was refused as expired could become final (R6) |
| Limit the rise of each checkpoint | After every real outage, payments that expired long ago could be charged until the time has caught up |
| No vote for a time far ahead of the own clock | One wrong clock would halt a bare quorum, and the wrong reports are signed for the epoch |
| Take the (f+1)-th lowest clock of the reports | One proposal without both right clocks still makes the jump. The liars and one slow clock could stop all expiry |
| Omit a step against the monotonic clock | Built and removed. A model tester corrected all clocks by an hour: the time followed 15 minutes late, and all reported `clock_skew` |
| Require the support of n - f clocks, or of all that answer | Built and removed. After an outage of an hour, with a fifth still down, that tester held the time back with one slow clock, and a payment became final 55 minutes after its expiry |

**Cost.** 6 bytes in a lease ack, and wire version 7. A real jump can take one more checkpoint, or 3 s more if over a fifth have just stopped. It takes up to 15 minutes if over a fifth of the clocks have missed it, which the median alone tolerated up to half.
Meanwhile cutoffs and the times in statements are early by the jump, refusals as `expired` wait, and the right clocks report `clock_skew`.

At first, an expired payment could then become final through a faulty gateway or one with such a clock. Now the validators whose clocks are the majority cast no vote for it.
So no payment becomes final while most clocks are ahead of its expiry, but payments resume once they are corrected.
A model reviewer found that the first version also opposed voids, which blocked a wallet, and that a restart suspended it until the next report. Both are fixed.

**Still open** if at most f right clocks run, or if most stay ahead for 15 minutes. No rule can cover the first case: the validators have
exactly the inputs of a real outage or a correction with f slow clocks, after which payments must expire.

**Tests.** `TestPaymentIsFinalAfterMostClocksWereAhead`, `TestExpiredPaymentIsNotFinalWhileAJumpIsDelayed` and the others in `replica/checkpoint_time_test.go`. The first one used to sign wrong reports by itself, which bypassed any choice of the clock; it now restarts validators with offsets, as the tester did.
It lost the cases with one right clock in the first quorum, which mirror those of `TestCheckpointTimeFollowsAnOutage`.
`TestCheckpointTimeReturnsAfterAllValidatorsStartedAhead` and `TestShortStepOfAllClocksMovesNoCheckpointTime` are expected to fail, and for the cost `TestCheckpointTimeFollowsAnOutageWithMostClocksRight`.

**Successors.** `TestFaultyBatcherChargesNoExpiredPaymentAfterAnOutage` replaces `TestExpiredPaymentIsNotFinalWhileAJumpIsDelayed`. It has [the same clocks](../clocks.md#replaced-tests).
