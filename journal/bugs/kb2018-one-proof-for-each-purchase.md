# KB2018: a list timed out after an abandoned sale

**Found** by a model tester, on real processes and without a fault, as a regression of [KB1770](kb1770-wallet-after-a-restore.md). After one `payment sign` that no shop had submitted, a list of 3,000 rows ended after about 400.

**Cause.** The purchases shared an account read from before the wallet's own void. Each took that low read for a sign of a restore, and asked for its own proof, one after another.

**Fix.** In both SDKs, a read causes at most one such proof.

**Test.** `TestConcurrentPurchasesAfterAnAbandonedSaleShareTheirProof`. The TypeScript wallet replays the traces of the Go model.
