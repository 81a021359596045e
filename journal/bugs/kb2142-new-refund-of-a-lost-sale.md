# KB2142: a new refund pays back a sale that a restore has lost

**Fixed for a sale whose outcome or checkpoint a gateway still has.** **Found** by a model as a reviewer, beside [KB2140](kb2140-refund-of-a-lost-sale.md). It is older than that bug.

**Cause.** The wallet verified a sale once, before its first refund, and accepted a receipt without a connection. So a further refund ID, a refund with a receipt of the lost chain, and one whose outcome was unknown at the restore were paid without a look at the restored ledger.

**Fix. Invariant: each call that can send a refund first asks for the outcome of its sale.** A receipt or an earlier refund counts only if more gateways claim to have forgotten that outcome than that there is none.
A receipt does not count if a gateway proves another checkpoint with its number. Only the Go SDK has a wallet with refunds.

**Cost.** One round trip for each refund, and [half of the timeout](kb2267-slow-archive-and-old-sales.md) for an old sale beside a silent gateway. Without a connection a new refund is declined with `sale_unverified`, instead of signed with an unknown outcome.
With two gateways, one that lies can decline the refund of an old sale.

## What remains

| Case | Why |
|---|---|
| The validators have forgotten the sale, and no gateway has the checkpoint of its receipt; or an earlier refund stands in for the receipt | A sale that has survived gets the same answers, and must be refundable. A fix needs a proof that the old checkpoint is an ancestor: the accumulator of [KB821](kb821-keys-of-former-validators.md) |
| `Resume` or another purchase submits a refund with an unknown outcome, within the minute until its expiry | The gateways can hold that payment already, so it can apply whatever the wallet does |

**Tests.** `TestFurtherRefundOfALostSaleIsNotPaid`, `TestReceiptOfALostSalePaysNoRefund`, `TestUnknownRefundOfALostSaleIsNotSignedAgain` and `TestOneFaultyGatewayDeclinesNoRefundOfAnOldSale`. The fake gateway of the other refund tests now claims to have forgotten their sale.
`TestLostSaleBeyondTheRetentionIsNotRefunded` is expected to fail.
