# KB544: a false decline blocks later purchases

**Open.** **Found** by a model, in a [check of the wallet](../wallet-state-machine.md#findings-of-the-second-check).

**Cause.** A declined exact payment has no outcome, and the ledger spends coins in order. A later payment must take its coin, which cancels it on a gateway's claim, or follow it, which charges a sale that the caller saw declined (KB50).

**Failed attempt.** A ranged `Send` took the coin, as a ranged `Sign` does. The purchase succeeded, but the falsely declined payment was never paid: the debit was 2 instead of 352. So one gateway could cancel a funded payment, and it was not kept.

**Failed attempt.** A ranged `Send` submitted the declined payment again, and followed it. The test below passed. But `TestModel` found a declined payment that was submitted without the caller, which is KB50, so it was not kept.

**No other fix is possible.** The payment has coin n and is valid until its expiry. A later payment becomes final only after coin n is spent: by that payment, which the wallet would have to submit, or by another one, which refuses it.
A false decline and a true one that a deposit has followed leave the same file. So only the caller can choose, and the wallet names both commands.

**Test.** Expected to fail: `TestFalseDeclineOfAnExactPaymentBlocksNoRangedPurchase`.
