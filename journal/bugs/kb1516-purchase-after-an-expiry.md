# KB1516: a purchase just after a failed sale's expiry is declined

**Found** by a model as a tester, in 1 to 5 of 40 purchases.

**Cause.** An expired payment got no void in its first 8 s, because the ledger refuses it by then. The next purchase waits only 3 s for that outcome.

**Fix. Invariant: a purchase does not wait for the time floor.** Its background task sends the payer's void as soon as both the device and the gateway regard the payment as expired.

**Cost.** That void spends a sequence number.

**Test.** `TestPurchaseJustAfterTheExpiryOfAFailedSaleIsFinal`.
