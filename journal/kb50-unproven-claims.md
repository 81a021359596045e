# KB50: one gateway's claim blocked the wallet or cancelled a payment

**Found** by a model tester. A false sequence number, decline, balance or reason each had a lasting effect.

**Cause.** The wallet took the first account answer after 300 ms, stored any decline, and believed the reason of a refusal.

**Fix.** A sequence number that differs from the wallet's own needs two gateways, and so does a decline before `Resume` cancels. The balance selects no cancellation. A refusal before the expiry is a conflict by R6, whatever the reason says. If one gateway calls a later one a conflict, a filler spends the coin, which is right in both cases. A payment behind a gap that is too wide to fill blocks no other.

**Failed attempt.** A disputed reason first caused another account query. One of 400 seeds of `TestWalletModel` showed that the wallet then signs a spent coin if no second gateway answers.

A second attempt treated a payment that one gateway had declined like any with an unknown outcome. A model tester showed that the next, unrelated purchase then charged a truly declined sale after a top-up. That purchase cancels it again: a cancellation reports its outcome, and a charge cannot be undone.

**Open.** If the only gateway invents a distant sequence number, that request has no outcome until it expires: a second payment would be unsafe while the first can become final. Two false declines still cause a cancellation. Without that rule, a payment that every gateway has declined would be charged after a top-up.

**Cost.** If only one of several gateways answers, a purchase waits up to 1 s for a second, or half of its timeout with a new file.

**Tests.** `client/wallet_sequence_test.go`. Expected to fail: `TestRequestIsPayableAfterAFalseSequenceNumberOfTheOnlyGateway`, `TestTwoFalseDeclinesDoNotMakeResumeCancel`.
