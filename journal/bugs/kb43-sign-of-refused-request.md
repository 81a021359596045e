# KB43: signing a refused request kept a later abandoned sale

**Found** by a model tester. The new payment waited behind the abandoned one, which its shop could still charge.

**Cause.** The purchase ignored the payments after the request's own, and did not classify them again once that was refused.

**Fix.** `startPayment` repeats the preparation whenever the request's pending payment has changed. That costs the time of the further cancellation.

**Tests.** `TestSignOfARefusedRequestCancelsLaterPayments`.
