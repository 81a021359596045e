# KB2017: an unknown credit released a ranged payment

**Found** by a model tester, where the fixes of [KB2012](kb2012-void-behind-an-unknown-credit.md) and [KB2013](kb2013-ranged-payment-overtakes.md) meet. The later payment took the funds of the earlier one, so the repeated upload refused two payments of a valid batch.

**Cause.** A credit without an outcome ended the wait like a final one.

**Fix.** After such a credit, the payer's ranged payments go one at a time. Those behind one that stays unknown are not sent.

**Tests.** `TestRangedPaymentOvertakesNoneBehindAnUnknownCredit`, and the test of KB2017 in `batch_traces.test.js`.
