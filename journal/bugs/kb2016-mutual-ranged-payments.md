# KB2016: funded payments between two accounts were sent one at a time

**Found** by a model tester, as a regression of [KB2013](kb2013-ranged-payment-overtakes.md). A batch of 1,000 small ranged payments between two accounts took over 95 s instead of 0.5 s.

**Cause.** Each waited for the credit before it, although its payer needed none.

**Fix.** Both SDKs first [read the balance](kb2019-balance-read-delays-a-batch.md) of a payer whose debits can be deferred. If it covers all of them, none waits.

**Cost.** Payments that do need each other's credits still take one round trip for each turn.

**Tests.** `TestRangedPaymentsThatNeedNoCreditShareTheirRequests`, and the test of KB2016 in `batch_traces.test.js`.
