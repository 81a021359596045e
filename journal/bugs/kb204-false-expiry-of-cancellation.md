# KB204: a false reason gave the next purchase a spent coin

**Found** by a model tester. A purchase cancelled an abandoned sale within 3 s of its expiry, and one gateway gave the reason `expired`. The new payment was refused, in 5 of 5 runs.

**Cause.** So near the expiry, the clocks cannot refute that reason, and the wallet took the coin for free.

**Fix.** If the payment had not expired when its cancellation began or its refusal arrived, a filler spends the coin, as for a claimed conflict in [KB50](kb50-unproven-claims.md).

**Cost.** A payment that truly expires in that time causes a filler.

**Tests.** `TestFalseExpiryOfACancelledPaymentDoesNotFailTheNextPurchase`.
