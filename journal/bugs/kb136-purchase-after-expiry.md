# KB136: a purchase right after an expiry took 6 s

**Found** by a model tester. With 200 ms between validators, a `Send` within 1 s after the expiry of an undelivered one took 5.8 to 7 s.

**Cause.** The wallet submitted the expired payment again and signed the next coin. So the purchase waited for the refusal, for a filler, and for the retry of its gateway.

**Fix.** A purchase cancels an expired payment whose coin is unspent, as it does one that was signed for a shop.

**Cost.** The purchase waits for the outcome of that cancellation, and signs nothing if it has none within 3 s.

**Tests.** `TestPurchaseCancelsAnUndeliveredPaymentThatHasExpired`.
