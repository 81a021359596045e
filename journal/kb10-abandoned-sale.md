# KB10: an abandoned sale stayed chargeable

**Found** by a model tester. An abandoned sale stayed chargeable after a `Sign` within 5 s, or without a connection.

**Cause.** The wallet inferred a series from the time between calls and from the balance.

**Fix.** With a connection and without `KeepSigned`, `Sign` cancels as `Send` does.

**Open: no connection.** The wallet has signed A with coin n, and has the same state whether or not the shop has submitted A. If it signs n, the purchase is refused whenever A was paid, which is the usual case. If it signs n + 1, an abandoned A stays chargeable. Signing nothing ends offline payments, and [attaching a void](wallet.md#an-abandoned-sale-and-a-series-look-the-same) changes what shops parse and cannot stop A before the next shop sends it.

**Cost.** Programs that sign a series must set `KeepSigned`.

**Tests.** `client/wallet_intent_test.go`. Expected to fail: `TestOfflineSignCancelsAnAbandonedSale`.
