# KB10, KB102, KB103, KB116: abandoned sales were kept, and held ones cancelled

**Found** by a model tester. An abandoned sale stayed chargeable after a `Sign` within 5 s, without a connection, or with a 429 for the account. A series was cancelled after a disk stall, with an old balance, with a clock that was ahead, or by concurrent calls without a connection.

**Cause.** The wallet inferred a series from the time between calls and from the balance. It took every failed query for no connection, and told only the first caller.

**Fix.** With a connection and without `KeepSigned`, `Sign` cancels as `Send` does. Any answer of a validator counts as a connection, and all callers share that result. A kept payment has expired only if a gateway's clock agrees.

**Open: no connection.** The wallet has signed A with coin n, and has the same state whether or not the shop has submitted A. If it signs n, the purchase is refused whenever A was paid, which is the usual case. If it signs n + 1, an abandoned A stays chargeable. Signing nothing ends offline payments, and [attaching a void](wallet.md#an-abandoned-sale-and-a-series-look-the-same) changes what shops parse and cannot stop A before the next shop sends it.

**Cost.** Programs that sign a series must set `KeepSigned`.

**Tests.** `client/wallet_intent_test.go`. Expected to fail: `TestOfflineSignCancelsAnAbandonedSale`.

**Independent test.** A model tester showed that one proxy's 502 before two 429s still made `Sign` act as offline (KB102). An error with a code now outranks one without (`TestErrorOfOneProxyDoesNotMakeSignOffline`).
