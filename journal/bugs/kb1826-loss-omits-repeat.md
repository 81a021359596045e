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

## Second entries and waiting payments

A batcher that lacks the first entry gives the payment a second one, for which the others do vote. After a silence, such an entry [waits](kb1980-second-entry-after-a-cut.md).
**A batch that a validator seals while it lacks one that others have locked is now dated at most 450 ms after the covered time.** A decided payment that only a checkpoint makes final, because it has waited for an earlier one of its payer, now gets the time of that checkpoint's payments.

Five replicas in virtual time, 12 seeds of 80 payments by 7 payers, with a second submission after 0.7 s. The counts omit the payments that only a checkpoint has brought:

| Loss | Missing marks: before, after | False marks: before, after |
|---|---|---|
| 90% inbound at one gateway | 13, 0 of 84 | 45, 63 of 95 |
| 70% inbound at one gateway | 37, 24 of 454 | 328, 347 of 449 |
| 50% inbound at one gateway | 0, 0 of 473 | 84, 96 of 487 |
| 30% everywhere | 0, 0 of 507 | 1, 1 of 453 |
| 10% everywhere | 0, 0 of 513 | 0, 0 of 447 |

## What remains

With 70% loss, marks are still missing. The likely cause is that enough refreshes arrive to hide the loss, so that a checkpoint dates its payments by its arrival.
A cut across the end of an epoch, after which real processes had [missed 11 of 11,489 marks](kb1980-second-entry-after-a-cut.md), missed none of 183 in virtual time, also before this fix. So it is not known whether the fix covers that.

**Failed attempts.** A build dated every decision at most 0.6 s after the covered time. No mark was missing in ten runs. But it marked 30 of 504 new payments with 30% loss everywhere,
9 of 132 around a pause, and 12 of 101 around a cut of all links, and so failed `TestNewPaymentIsNotDatedBeforeItsSubmission`. Another gave a payment the earliest time of all its entries, and as many marks were missing.
A full fix needs the time of the decision from other validators, for example with their attestations. That is a new message, and was not built.

A model tester measured the cost of the last rule with loss on all links of 8 validators. At 30%, it marks 3.9% of the new payments instead of 1.3%, and at 20%, 11 of about 4,150 instead of 1. Without it, 5 marks were missing, so it stays.

**Tests:** `TestPaymentOfALateBatchIsNotDatedByItsArrival`, `TestCheckpointUnderHeavyLossCountsAsMissed`, `TestSecondEntryDatesNoPaymentLater`, `TestPaymentThatWaitsForACheckpointIsNotDatedByIt` and `TestSecondEntryAfterACutAcrossAnEpochDatesNoPaymentLater`. `TestUndetectedLossDatesNoPaymentLater` is expected to fail.
