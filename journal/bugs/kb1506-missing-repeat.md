# KB1506: an honest gateway omits `repeat`

**Found by** two model testers, on real processes. A gateway that had received nothing for 0.7 s answered a second till as if the payment were new (32 of 32 submissions). So did one that had synced from an image.

**Cause.** A gateway dated a payment by its own decision, took every outcome after its admission for new, and said nothing if it had no time.

**Invariant.** A gateway dates a payment no later than others can have decided it, to within 0.6 s. Without any time, it states `repeat`. [KB1826](kb1826-loss-omits-repeat.md) extends that to heavy loss.

| Case | Time |
|---|---|
| The statuses are current | Its own decision |
| The statuses arrive late | 250 ms after they were sent, by the senders' clocks |
| Too few members were heard for 0.6 s, or the validator has just started, and it has not seen the others vote on the batch | The start of that silence, but not before the opening of the epoch |
| Only a checkpoint that follows such a silence brings the payment | The same |
| No header is left | None |

**Failed attempts.** The covered time of reads lags by up to 400 ms in an idle network, and by more with loss, so by reasoning it would mark new payments.
The first build still missed 3 of 16 submissions on real processes. The gateway was a batcher, gave the payment a second entry, and saw the others vote on that. Dating all such batches early marked new payments after a short outage.
So a validator now decides a batch that was sealed in a silence, or its own right after it, only once it has [caught up](kb1980-second-entry-after-a-cut.md), or 1 s after its end.

**Costs.** Those batches are final at that validator up to a refresh later, or 1 s at worst. No rule changes, because not raising a confidence is always allowed.
A gateway cannot tell a payment from before a call during its silence from that call's own, and marks both.
In the simulator, no decision of 4,260 was dated before its submission with 10% loss or worldwide delays. With 7 validators, 84 of 5,009 were with four partitions of one validator, 78 of 5,026 with an even partition of 4 s, and 7 of 3,669 with two changes of the validators. Those counts include validators that no terminal had asked.

Go also counted the age from the end of its verification, so a slow receipt hid a repeat.

**Tests.** `TestPaymentThatBecameFinalDuringACutIsDatedBeforeALaterSubmission` and the others of `internal/replica/final_age_test.go`, `TestOutcomeThatOthersHadBeforeTheSubmissionHasATime`, `TestPaymentOfAMissedCheckpointDatesFromTheSilence`, `TestPaymentWithoutAKnownTimeIsARepeat` and `TestSlowReceiptHidesNoRepeat`.

## What remains

A gateway that hears nothing gets the same messages whether the payment became final just before a call or because of it, so either answer is wrong in one run. It marks both after 0.6 s, and neither before:
an idle validator's statuses are up to 450 ms apart, so a shorter limit would mark new payments in a healthy network. Only other validators know the time. Their [attested ages](kb1826-loss-omits-repeat.md#attested-ages) now supply the missing marks of a short cut for most submissions, and an attempt to remove the false marks with them has failed. A begun sale needs no time.
Expected to fail: `TestNewPaymentDuringACutIsNotDatedBeforeItsSubmission` and `TestPaymentThatBecameFinalDuringAShortCutIsDatedBeforeALaterSubmission`.
