# KB2142: a new refund pays back a sale that a restore has lost

**Fixed if an archive is listed, or a gateway still has the outcome or the checkpoint of the sale.** **Found** by a model as a reviewer, beside [KB2140](kb2140-refund-of-a-lost-sale.md). It is older than that bug.

**Cause.** The wallet verified a sale once, before its first refund, and accepted a receipt without a connection. So a further refund ID, a refund with a receipt of the lost chain, and one whose outcome was unknown at the restore were paid without a look at the restored ledger.

**Fix. Invariant: each call that can send a refund first asks for the outcome of its sale.** A receipt or an earlier refund counts only if more gateways claim to have forgotten that outcome than that there is none.
A receipt does not count if a gateway proves another checkpoint with its number. Only the Go SDK has a wallet with refunds.

**Cost.** One round trip for each refund, and [half of the timeout](kb2267-slow-archive-and-old-sales.md) for an old sale beside a silent gateway. Without a connection a new refund is declined with `sale_unverified`, instead of signed with an unknown outcome.
With two gateways, one that lies can decline the refund of an old sale.

## An archive that does not answer

A model tester restarted the listed archive during a refund, and an outage of 0.5 s let the receipt of a lost sale count.

**Invariant: a forgotten sale counts only if a gateway proves the checkpoint of its receipt, or every listed gateway has told the client that it has no archive.** That answer is HTTP 404 for `/v1/archive`, and a client remembers it until it closes.
With the tester's script, both refunds were declined within 54 ms, and the earlier build paid both. Tests: `TestOldSaleIsNotRefundedWhileAPossibleArchiveProvesNothing` and `TestProvenCheckpointOfAReceiptAllowsARefundBesideAStoppedGateway`.

**Cost.** If no archive proves an old sale, one gateway that is stopped, silent, lies or has a gap declines its refund, unless the process has had that answer from it before. The error names that gateway.
That opens [KB2381](kb2381-stopped-gateway-delays-refunds.md) again, and widens [KB2382](kb2382-silent-gateway-and-old-payments.md): their tests get the same answers as the tester's case, and require the opposite result.

## What remains

| Case | Why |
|---|---|
| No listed gateway is an archive, and the validators have forgotten the sale and its checkpoint | A sale that has survived gets the same answers, and its refund by a receipt is the documented use of a released program. A fix needs a proof that the old checkpoint is an ancestor: the accumulator of [KB821](kb821-keys-of-former-validators.md) |
| `Resume` or another purchase submits a refund with an unknown outcome, within the minute until its expiry | The gateways can hold that payment already, so it can apply whatever the wallet does |

**Tests.** `TestFurtherRefundOfALostSaleIsNotPaid`, `TestReceiptOfALostSalePaysNoRefund`, `TestUnknownRefundOfALostSaleIsNotSignedAgain` and `TestFalseOutcomeOrSilentKnownValidatorDeclinesNoRefundOfAnOldSale`. The fake gateway of the other refund tests now claims to have forgotten their sale.
`TestLostSaleBeyondTheRetentionIsNotRefunded` is expected to fail.
