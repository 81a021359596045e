# KB1826: a gateway with heavy inbound loss omits `repeat` (open)

**Found** by a model tester, on five validator processes, after the fix of [KB1506](kb1506-missing-repeat.md). With 70% or 90% inbound loss, a gateway took a submission for new 0.7 s after the payment was final elsewhere. It did not show with 50%. It also showed in 2 of 18 complete inbound cuts.

**Cause.** The statuses that arrive prevent a silence, while a batch is still missing. The gateway dates the payment by its late decision.

**Failed attempt.** A batch on which the others were never seen to vote was dated 0.6 s after the covered time at its arrival, and a checkpoint likewise. Each fault lasted 4 s, with about 170 payments in all:

| Loss | Missing marks, before and with it | False marks, before and with it |
|---|---|---|
| 90% inbound at one gateway, two runs | 30 and 1 | 0 and 33 |
| 70% inbound at one gateway | 12 and 0 | 0 and 13 |
| 30% everywhere | 0 and 0 | 0 and 1 |

It trades one wrong answer for another, because the gateway cannot tell an earlier payment from that of the present call. The covered time also lags in an overload, which was not measured. So it was not kept.
A fix needs the time of the decision from other validators, for example with their attestations.

**Workaround.** Begin the sale, or give each sale its own reference.

**Test:** `TestPaymentOfALateBatchIsNotDatedByItsArrival`, which is expected to fail.
