# KB263: a false reason just after an expiry failed the next purchase

**Fixed.** The attested outcome of the void replaces the claimed reason. Test: `TestFalseExpiryWithALateCheckpointTimeDoesNotFailTheNextPurchase`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model tester. A purchase cancelled a sale 50 to 450 ms after its expiry, and one gateway gave the reason `expired`. 42 of 60 funded purchases were refused.

**Cause.** [KB204](kb204-false-expiry-of-cancellation.md) assumed that a void cannot spend the coin after the expiry. By R11 an earlier checkpoint's time judges that, and it is behind the device's clock. The same happened if an unfunded payment was voided before its expiry and its refusal arrived after it.

**Fix.** After such a refusal within a minute of the expiry, the wallet waits 1 s, by which every gateway reflects a spent coin, and reads the account. Unless a confirmed answer shows the coin as unspent, a filler spends it.

**Failed attempt.** A filler without that query broke the promise that an expired payment's coin is reused, as `TestPaymentCommands/expiry` showed.

**Cost.** Such a refusal is returned 1 to 2 s later. The wallet has no proof of the checkpoint's time, so a false reason can still fail one purchase while that time is over a minute behind, as right after an outage. No money is lost.

**Tests.** `TestFalseExpiryJustAfterTheExpiryDoesNotFailTheNextPurchase`, `TestFalseExpiryOfAnUnfundedPaymentDoesNotFailTheNextPurchase`, `TestCoinOfAJustExpiredPaymentIsReusedIfTwoGatewaysConfirmIt`.
Expected to fail: `TestFalseExpiryWithALateCheckpointTimeDoesNotFailTheNextPurchase`.

**Successors.** `TestCoinOfAJustExpiredPaymentIsReused` replaces `TestCoinOfAJustExpiredPaymentIsReusedIfTwoGatewaysConfirmIt`. The wallet needs a proof of the expiry instead of two claims.
