# KB156: a full gateway evicted a funded payment for a blocked one

**Found by** a model, in a review, and reproduced in tests. At 65,536 pending payments, a richer payer's unfunded, expired or out-of-order payment evicted a funded one.

**Cause.** The eviction compared only the balances.

**Fix** (`gateway/eviction.go`). A blocked payment or void evicts only a blocked one of a lower rank. One that can get an entry evicts a blocked one of any payer first.

**Cost.** A gateway that is full of funded payments answers 429 to every payment behind a gap.

**Tests.** `TestBlockedPaymentEvictsNoFundedOne`, `TestFundedPaymentEvictsTheBlockedOneOfARicherPayer`.
