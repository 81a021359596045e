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

## Attested ages

From wire version 10 on and up to 128 validators, an attestor states how long ago it has decided each payment (`attestation/final_age.go`). It gives no estimate, so a delay can only make that time later.
The gateway takes the earliest time that f+1 other attestors state, if that precedes its own.

- **The faulty fifth marks no new payment,** because one of those is honest.
- **It moves the time of a repeat by at most 200 ms** beyond that of an honest attestor. If it could move it further, the reply waits for more attestors: at most for 2f+1, or until the request's deadline. So a liar delays a reply as a silent attestor does.

Five validator processes, with links of 40 ms, repeated faults at one gateway for 30 s, and about 600 second submissions there in each run:

| Fault | Time to the second submission | Missing marks: before, after, beside a validator that states every age as 0 |
|---|---|---|
| 70% inbound loss for 4 s | 0.7 s | 15, 0, not run |
| The same | 0.3 s | 44, 0, 1 |
| An inbound cut of 0.45 s | 0.1 s | 113, 0, 1 |
| Pauses of 1 to 5 s | 0.7 s | 14, 0, not run |

The two misses were not traced. A build that used only the attested ages marked none of 2,278 new payments under that loss, beside a validator that stated every age as a minute.
A message has ages only if one is not 0, and each attestation costs a lookup in the table of recent payments. Throughput was not measured.

**Failed attempt** against the false marks of [KB1506](kb1506-missing-repeat.md). A payment counted as new if all attestors stated a time after the request. With 70% loss, that marked none of 239 new payments instead of 136 of 244.
But an answer that is delayed states a late time too. With an inbound delay of 1.2 s, all 91 repeats then lacked the mark, instead of none of 102.

## What remains

The attested ages do not cover a wait for a sale, a submission without attestors, wire version 9, or a network of over 128 validators, whose batch certificates have no ages. Nor do they correct a delay: with an inbound delay of 0.5 s, 271 of 272 submissions after 0.1 s lacked the mark.

Without them, marks are still missing with 70% loss. The likely cause is that enough refreshes arrive to hide the loss, so that a checkpoint dates its payments by its arrival.
A cut across the end of an epoch, after which real processes had [missed 11 of 11,489 marks](kb1980-second-entry-after-a-cut.md), missed none of 183 in virtual time, also before this fix. So it is not known whether the fix covers that.

**Failed attempts.** A build dated every decision at most 0.6 s after the covered time. No mark was missing in ten runs. But it marked 30 of 504 new payments with 30% loss everywhere,
9 of 132 around a pause, and 12 of 101 around a cut of all links, and so failed `TestNewPaymentIsNotDatedBeforeItsSubmission`. Another gave a payment the earliest time of all its entries, and as many marks were missing.

A model tester measured the cost of the last rule with loss on all links of 8 validators. At 30%, it marks 3.9% of the new payments instead of 1.3%, and at 20%, 11 of about 4,150 instead of 1. Without it, 5 marks were missing, so it stays.

**The end of an outbound cut** has [its own entry](kb2405-outbound-cut-omits-repeat.md). After its fixes, 7 of 5,645 waits for a sale still lacked the mark, all in one of 20 cuts. They were not traced. The next figures precede those fixes.
With a clock that was 10 s behind, 25 of 1,273 lacked the mark before the attested ages, and 99 of 1,318 with them; single cuts gave 0 to 37. An attempt limited the estimates by the network clock instead of the wall clock. 54 of 2,591 still lacked it, so it was not kept.

**Tests:** `TestPaymentOfALateBatchIsNotDatedByItsArrival`, `TestCheckpointUnderHeavyLossCountsAsMissed`, `TestSecondEntryDatesNoPaymentLater`, `TestPaymentThatWaitsForACheckpointIsNotDatedByIt` and `TestSecondEntryAfterACutAcrossAnEpochDatesNoPaymentLater`. The attested ages have `replica/attested_age_test.go`, with four mutations, and `TestResponseHasTheHigherOfTheAttestedAndTheEstimatedAge`. `TestUndetectedLossDatesNoPaymentLater` is expected to fail.
