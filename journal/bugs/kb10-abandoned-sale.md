# KB10: an abandoned sale stayed chargeable

**Closed for requests with a last epoch,** whose payment replaces abandoned sales. An exact payment cannot do that: with the abandoned coin it is refused if that sale was submitted, and with the next one it waits if not. Test: `TestOfflinePurchaseReplacesAbandonedSales`. Expected failure: `TestOfflineExactPaymentDoesNotWaitBehindAnAbandonedSale`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model tester. An abandoned sale stayed chargeable after a `Sign` within 5 s, or without a connection.

**Cause.** The wallet inferred a series from the time between calls and from the balance.

**Fix.** With a connection and without `KeepSigned`, `Sign` cancels as `Send` does.

**Open: no connection. No fix is possible.** The wallet has signed A with coin n, and now signs B.

- A stays chargeable. The wallet sends nothing, so until B's shop does, A's shop and the validators see the same as in a run without B. In that run A must become final.
- B waits. The wallet has the same state whether or not the shop has submitted A. Only coin n + 1 works if it has, and only coin n if it has not. A released shop accepts one payment, with one coin and no other field, which rules out an [attached void](../wallet.md#an-abandoned-sale-and-a-series-look-the-same).

**Failed attempt.** An offline `Sign` took coin n. It then signed a spent coin in 3 of the 5 histories of `TestOfflineSignUsesTheNextCoin`: whenever A was paid, which is the usual case.

**Cost.** Programs that sign a series must set `KeepSigned`.

**Tests.** `client/wallet_intent_test.go`. Expected to fail: `TestOfflineSignCancelsAnAbandonedSale`.
