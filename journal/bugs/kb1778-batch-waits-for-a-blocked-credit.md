# KB1778: a credit behind a gap holds up its payee's payments in a batch (partly open)

**Found by** a model tester, on real processes, after the fix of [KB1511](kb1511-batch-voids-funded-payment.md). All funded payments of the payee were unknown at the deadline, in 3 of 3 runs.

**Cause.** A declined payment waits until the entries that pay its payer have their results, whatever their amounts, and even if the decline is false. A credit behind a gap has its result only at its timeout.

**Failed attempt.** A build stopped waiting for a credit once a gateway reported it behind a gap. The first test below passed, but that voids a payment which the credit funds when its gap closes: `TestBatchThatIsFundedInItsOrderIsFinal` and three shared traces failed.

**Fix.** If a declined payment has waited for 1 s, both SDKs read its payer's proven account, in a checkpoint that has the batch's final credits. It stops waiting if the balance and all credits without an outcome cannot fund it, or if it spends the next coin and the balance alone funds it.
On a devnet, a payment that lacked 5.00 was refused beside a blocked credit of 4.99, and its payer's next one was final, in both SDKs. Before, both were unknown. Beside a credit of 5.00 they stay unknown, as they must (one run each).

**Cost.** One account read for each such payment, at most 32 at a time. A lying gateway can hide a deposit of the last 13 s from that read. A payment that needs both that deposit and the blocked credit is then refused.

**Open.** No money moves, and a later call resolves the payments:

- A falsely declined ranged payment still waits. Other payments can lower the balance before it, so its void could refuse what the credit would fund.
- A payment that is declined after the credit has ended without an outcome gets no read, and no void.

**Tests.** `TestCreditBehindAGapHoldsUpNoFundedPaymentOfItsPayee`, `TestFalseDeclineWaitsForNoCreditBehindAGap`, two shared traces, and KB1778 in `batch_traces.test.js`. `TestFalseDeclineOfARangedPaymentWaitsForNoCreditBehindAGap` is expected to fail.
