# KB209: with a clock behind, an expired payment blocked `Send`

**Fixed.** The wallet asks for the attested outcome of a kept payment, which needs no clock. Test: `TestExpiredPaymentBlocksNoSendOfADeviceWhoseClockIsBehind`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model tester. With `KeepSigned` and a clock 1 h behind, an expired payment still counted as held by a shop, and the error named no clock.

**Cause.** The rule of [KB103](kb103-held-payment-cancelled.md) corrects only a clock that is ahead.

**Fix.** Partial. The error names the clock. `Send` still signs nothing until the clock is right or the payer cancels.

**Failed attempt.** The `Date` headers of two gateways decided the expiry. A model tester showed that a proxy whose clock was ahead then had a held payment cancelled, so it was undone. The wallet sees the same headers in both cases.

**Cost.** None.

**Tests.** `TestDateHeadersThatAreAheadCancelNoKeptPayment`.
