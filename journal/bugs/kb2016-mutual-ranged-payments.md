# KB2016: funded payments between two accounts were sent one at a time

**Found** by a model tester, as a regression of [KB2013](kb2013-ranged-payment-overtakes.md). A batch of 1,000 small ranged payments between two accounts took over 95 s instead of 0.5 s.

**Cause.** Each waited for the credit before it, although its payer needed none.

**Fix.** Both SDKs first read the proven balance of a payer with credits and over 32 debits. If it covers all of them, none waits.

**Cost.** That read, which can take 6 s after a payment of the account. Payments that do need each other's credits still take one round trip for each turn.

**Tests.** `TestRangedPaymentsThatNeedNoCreditShareTheirRequests`, and the test of KB2016 in `batch_traces.test.js`.
