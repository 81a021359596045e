# KB2019: the balance read of a batch was slow, rare and could be outdated

**Found** by a model tester, on real processes and in both SDKs, in the first fix of [KB2016](kb2016-mutual-ranged-payments.md).

**Symptom.** A batch sent nothing for 3 to 4.6 s after a recent payment of its payer. With a short timeout it took an outdated balance, which reopened [KB2013](kb2013-ranged-payment-overtakes.md). A funded payer with few debits got no read, and waited 13 s behind a credit with a gap.

**Cause.** The read waited for the checkpoint of the latest payment, so it was limited to payers with over 32 debits, and its fallback was accepted.

**Fix.** Every such payer gets two reads that wait for no checkpoint: the present balance, and that of a recent checkpoint. The lower one counts, and 0 after a failure or 2 s.

**Cost.** Those reads precede the batch. An account that was funded in the last seconds counts as unfunded, so its payments take turns.

**Limit.** A payer that spends outside the batch at that time can still have a later payment overtake an earlier one.

**Test.** `TestFundedRangedPaymentsWaitForNoCreditBehindAGap`. The certified read has only been checked with the tester's scripts.
