# KB10: an abandoned sale stayed chargeable

**Closed for requests with a last epoch,** whose payment replaces abandoned sales. An exact payment cannot do that: with the abandoned coin it is refused if that sale was submitted, and with the next one it waits if not. Test: `TestOfflinePurchaseReplacesAbandonedSales`.

## A confirmation for the other requests

**Invariant: a shop gets a new payment only if every abandoned one has an outcome or gets one by that payment, or if the caller confirms its submission.** This covers an exact payment behind any abandoned one,
and a ranged one behind more than it can replace. Test: `TestOfflineSignNeedsAConfirmationBehindASaleThatItCannotCancel`, in place of the expected failure.
**Cost:** without `KeepSigned`, an offline exact purchase after any `Sign` asks the user. Seven tests of the next coin now pass that confirmation.

| Rejected by argument | Reason |
|---|---|
| The payment carries the payer's void, if the request announces support | It is sound, but adds nothing: a till that can announce support and submit a void has a connection, and so can set `last_epoch`. Released tills would stay exposed. At a till that uploads later, the void would cancel the previous bus's fare |
| The confirmation starts the purchase again | With a silent gateway it waited twice for the account read, and 9 of 16 concurrent calls timed out. The confirmed call asks no gateway |

## A distant last epoch with a connection

**Invariant: once a gateway reports the account, a shop gets a payment only if a certified checkpoint shows it as cancellable.** An earlier version of that rule failed valid calls whose proof took 2.1 s, so the proof now has 6 s. With 8 s, a slow read left the call no time.
Tests: `TestDistantSaleWithASlowAccountProofIsNotCharged`, `TestRangedSignSucceedsWithASlowAccountProof`. **Cost:** a request with a distant last epoch fails after 6 s instead of 2 s, and a valid one fails if no gateway proves the account by then.

## Checkpoints without an account

**Invariant: a shop gets no payment that a current certified header shows as over 288 epochs ahead.** A model reviewer noted that gateways can fail for an account and still serve checkpoints, so `Sign` then asks for the newest header too.
The margin of 32 epochs covers a shop that has a later checkpoint. Both SDKs do this. Tests: `TestHeaderWithoutAnAccountShowsADistantLastEpoch` and `wallet_searches.test.js`.
**Cost:** a header and its certificate, within the 2 s of the account proof. If no gateway answers the account read at all, the wallet counts as offline, and asks for none.

## What remains

A signed payment is chargeable until a void reaches the validators. With a last epoch over 256 ahead, that is later than the next purchase. An offline wallet cannot detect such a request:
it has no lower bound of the epoch, because epochs can stall. Declining or confirming would apply to every offline purchase, and the user cannot answer that question. An exact payment instead would lose R17,
and a void that applies earlier would make the set of settled requests unbounded. Only a shop that forges its request gains, and it could as well have submitted the payment at once.
A shorter bound of the expiry for an unchecked request would only shorten the exposure, and would fail every offline purchase of a device whose clock is behind by more.
A build that declined every `Sign` without such a checkpoint passed the test below. By that rule, a wallet signs nothing offline from about 9 minutes after its last account proof, so it was not kept.
The wallet reports the payment as pending, never as cancelled. Expected failure: `TestOfflineSaleWithADistantLastEpochIsNotCharged`.

## Earlier designs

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

**Successors.** `TestOfflinePurchaseReplacesAbandonedSales` replaces `TestOfflineSignCancelsAnAbandonedSale`.
