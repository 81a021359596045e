# KB50: one gateway's claim blocked the wallet or cancelled a payment

**Fixed.** After a decline, the wallet neither submits nor cancels the payment until the caller does. So a false decline can only delay or decline later purchases, until `Resume` or the expiry. Tests: `TestTwoFalseDeclinesDoNotMakeResumeCancel`, `TestOneFalseDeclineDoesNotMakeTheNextPurchaseCancel`, `TestNextPurchaseDoesNotChargeADeclinedPaymentWithoutAnOutcome`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model tester. A false sequence number, decline, balance or reason each had a lasting effect.

**Cause.** The wallet took the first account answer after 300 ms, stored any decline, and believed the reason of a refusal.

**Fix.** A sequence number that differs from the wallet's own needs two gateways, and so does a decline before `Resume` cancels. The balance selects no cancellation. A refusal before the expiry is a conflict by R6, whatever the reason says. If one gateway calls a later one a conflict, a filler spends the coin, which is right in both cases. A payment behind a gap that is too wide to fill blocks no other.

**Failed attempt.** A disputed reason first caused another account query. One of 400 seeds of `TestWalletModel` showed that the wallet then signs a spent coin if no second gateway answers.

A second attempt treated a payment that one gateway had declined like any with an unknown outcome. A model tester showed that the next, unrelated purchase then charged a truly declined sale after a top-up. That purchase cancels it again: a cancellation reports its outcome, and a charge cannot be undone.

If the only gateway invented a distant sequence number, that request had no outcome until it expired. The wallet now sends a [probe](kb180-disputed-sequence-number.md) before it skips over 1,024 coins, and signs nothing for the request if that fails.

**Open. No fix is possible.** If one gateway declines falsely and no honest one answers before the call ends, the next purchase cancels the payment. After two false declines, so does `Resume`.
The wallet has seen the same as in a run where the declines were true and a top-up followed, and honest validators later show the same account. In that run it must cancel, or it charges a declined sale.
A build that stored no decline kept the funded payment, and so also failed `TestNextPurchaseDoesNotSubmitAPaymentThatOneGatewayDeclined`. `TestWalletModel` does not allow this case, and a seed beyond its default of 40 can reach it, as 98 once did.

**Cost.** If only one of several gateways answers, a purchase waits up to 1 s for a second, or half of its timeout with a new file. A new file of an account with over 1,024 payments starts with a probe.

**Tests.** `client/wallet_sequence_test.go`. Expected to fail: `TestOneFalseDeclineDoesNotMakeTheNextPurchaseCancel`, `TestTwoFalseDeclinesDoNotMakeResumeCancel`.

**Successors.** `TestNextPurchaseDoesNotChargeADeclinedPaymentWithoutAnOutcome` replaces `TestNextPurchaseDoesNotSubmitAPaymentThatOneGatewayDeclined`. That test required a cancellation on one gateway's claim.
