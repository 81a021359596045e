# KB40: a waiting `Send` paid a cancelled sale

**Found** by a model tester. A repeated `Send` waited while the payer or the shop cancelled its payment. It then signed and paid another.

**Cause.** `Send` signed again after any refusal of a payment that the same call had not signed. Concurrent calls for one request did so too.

**Fix.** A call notes at its start which payment it may replace: one that is refused or expired by then. `Wallet.Cancel` sets a durable flag, which also moves to the index. With it, the request is never signed again, and a repeated `Send` continues the cancellation.

**Cost.** After a shop has cancelled, the first `Send` reports that refusal and only the second pays. After `wallet cancel`, the shop must make a new request.

**Tests.** `TestWaitingSendReturnsTheCancellation`, `TestConcurrentSendsOfOneRequestShareItsRefusal`, `TestCancelledRequestIsNeverSignedAgain`. `TestWalletModel` failed for 35 of 40 seeds before the fixes of KB40 to KB51, and passed 1,200 after them.

With `-race`, the model test crashed the Go runtime in 4 of 4 long runs. `client/race_test.go` has the cause and avoids it.
