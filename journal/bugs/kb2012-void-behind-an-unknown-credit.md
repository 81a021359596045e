# KB2012: a batch voided a payment whose credit was unknown

**Found** by a model tester, on real processes, in both SDKs. The uploader's link was down for 25 s. A credit ended as unknown, and the payment that it funds was then refused for ever, although the repeated upload applied the credit.

**Cause.** The fix of [KB1511](kb1511-batch-voids-funded-payment.md) waited for any result of a credit, also one without an outcome.

**Fix.** After such a result, a declined payment of that account is retried until its timeout, without a void.

**Cost.** An unfunded payment then stays unknown, with the payer's later ones, until a repeat settles the credit or omits it.

**Tests.** `TestBatchVoidsNoPaymentBehindAnUnknownCredit`, and the test of KB2012 in `batch_traces.test.js`.
