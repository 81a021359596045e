# KB2014: an invalid entry kept its payee's payments unknown

**Found** by a model tester, as a regression of [KB2012](kb2012-void-behind-an-unknown-credit.md). An unfunded payment and its payer's later ones stayed unknown in every repeat.

**Cause.** An entry with an invalid signature has no outcome, and so counted as a credit that a repeat can apply.

**Fix.** It does not count once the SDK itself has found the signature invalid.

**Tests.** `TestInvalidCreditKeepsNoPaymentOfItsPayeeUnknown`, and the test of KB2014 in `batch_traces.test.js`.
