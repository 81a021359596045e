# KB2405: a gateway omitted `repeat` at the end of an outbound cut

**Found** by a model tester, on five validator processes. One could not send for about 6 s, and got a second request for each payment 1.1 s after its finality elsewhere. **Two causes are fixed, the second one except for duplicates.**

| Second request | Cause | Without the mark: before | After |
|---|---|---|---|
| A submission without attestors | 1 | 10 of 1,481 | 0 of 5,042 |
| A submission with attestors | 2 | 156 of 5,767 | 0 of 5,449 |
| A wait for a sale, with attestors | 2 | 146 of 2,637 | 7 of 5,645 |

A build that logs each unmarked answer showed both causes.

**Cause 1.** The gateway falls two checkpoints behind during the cut. It then opens two epochs at once, lacks their batches, and gives the payment a second entry.
[KB1826](kb1826-loss-omits-repeat.md) dates such an entry early only if statuses have shown the locks on a missing batch, and none has yet for those epochs.
**Fix** (`snow/silence.go`): an own batch is dated early also until the covered time has passed the end of the lag.

**Cause 2.** The gateway has decided the payment before the request, which then waits up to 5 s for attestors. The checkpoints that it applies meanwhile drop that time from the table of recent payments, and the estimate from the checkpoint is about 2 s later.
**Fix** (`api/payment_time.go`): a submission, an observation and a wait for a sale keep the time that the table had at their start.

No vote changes, and every wire version has both fixes.

**Cost.** With such cuts, 22 of 367 new payments at that gateway got a false mark, against 0 of 377 before, as in [KB1506](kb1506-missing-repeat.md). Without a fault, 0 of 398 did. Each submission costs one more lookup in the table. Throughput was not measured.

## What remains

A request keeps only the time of its own payment. A `duplicate` has the time of the first payment, whose ID only the reply names, so cause 2 still applies to it. A test of the API shows that, and it was not run on processes.
A fix must keep the table's entries while any earlier request is open. That was not built.

The 7 waits came from one of 20 cuts, and were not traced. The one that the script printed began in the last 0.4 s of the cut, and had an age of 1.2 s after 1.3 s. The row of KB1826 has that trigger.

**Tests.** `TestSecondEntryAfterALagDatesNoPaymentLater`, `TestWaitForAttestorsKeepsTheTimeOfAFinalPayment` and `TestWaitForASaleKeepsTheTimeOfAFinalPayment`. `TestWaitForAttestorsKeepsTheTimeOfTheFirstPaymentOfADuplicate` is expected to fail.
