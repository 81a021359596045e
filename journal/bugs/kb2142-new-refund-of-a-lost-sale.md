# KB2142: a new refund pays back a sale that a restore has lost

**Found** by a model as a reviewer, beside [KB2140](kb2140-refund-of-a-lost-sale.md). It is older than that bug.

**Cause.** The wallet verifies a sale once, before its first refund, and accepts a receipt without a connection. So a further refund ID, a refund with a receipt of the lost chain, and one whose outcome was unknown at the restore are paid without a look at the restored ledger.

**Open.** No fix has been built. Asking the gateways before each refund would decline the old sales that only a receipt proves.

**Test.** `TestFurtherRefundOfALostSaleIsNotPaid` is expected to fail. It has a further refund ID with a receipt.
