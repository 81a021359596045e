# KB1826: a gateway with heavy inbound loss omits `repeat`

**Found** by a model tester, on five validator processes, after the fix of [KB1506](kb1506-missing-repeat.md). With 70% or 90% inbound loss, a gateway took a submission for new 0.7 s after the payment was final elsewhere.

**Cause.** The statuses that arrive prevent a silence, while a batch is still missing. The gateway dated the payment by its late decision, or by the checkpoint that brought it.

**Fix. Invariant: a gateway that cannot tell whether an entry was final before a call dates it early.**

| The payment becomes final by | Its time is at most |
|---|---|
| The rounds | 250 ms after the latest status that has shown progress of the others' votes, or 0.6 s after the covered time at the batch's arrival |
| A checkpoint | The start of a period in which too few members have sent a status without a gap for 0.6 s |

Statuses that are only late, or that come from a bare quorum, have no gaps. The covered time would not do, because it also lags in an overload and in an outage. No decision is delayed.

**Cost.** The gateway cannot tell those payments from the ones of its own calls, and marks both. An earlier attempt was dropped for that. But a false mark is a claim that tells a till to hand over nothing twice, and a missing one lets it do so.
Five validator processes on three cores, about 168 payments in each run with a fault of 4 s, and each payment submitted again after 0.7 s at another gateway:

| Loss | Runs | Missing marks: before, with only the first row, with both | False marks: before, with both |
|---|---|---|---|
| 90% inbound at one gateway | 3 | 51, 32, 1 | 0, 53 |
| 70% inbound at one gateway | 2 | 5, 2, 0 | 0, 31 |
| 50% inbound at one gateway | 1 | 0, 0, 0 | 0, 4 |
| 30% everywhere | 1 | 0, 0, 1 | 0, 0 |

## What remains

A batcher that lacks the first entry gives the payment a second one, for which the others do vote. That is the likely cause of the two missing marks above. After a silence, such an entry [waits](kb1980-second-entry-after-a-cut.md).

**Failed attempt.** A build dated every decision at most 0.6 s after the covered time. The test below passed, and no mark was missing in ten runs. But it marked 30 of 504 new payments with 30% loss everywhere,
9 of 132 around a pause, and 12 of 101 around a cut of all links, and so failed `TestNewPaymentIsNotDatedBeforeItsSubmission`. A full fix needs the time of the decision from other validators, for example with their attestations.

**Tests:** `TestPaymentOfALateBatchIsNotDatedByItsArrival` and `TestCheckpointUnderHeavyLossCountsAsMissed`. `TestSecondEntryDatesNoPaymentLater` is expected to fail.
