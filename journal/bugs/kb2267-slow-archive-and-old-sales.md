# KB2267: a refund did not wait for a slow archive

**Found** by a model tester, on real processes, after the fix of [KB2142](kb2142-new-refund-of-a-lost-sale.md). With answers of 600 ms, the refund of an old sale without a receipt was declined, although a listed archive proved it. With 1.2 s, a lost sale was refunded by its receipt, although the archive had the replaced checkpoint.

**Cause.** Both questions ended after 2 s, so that a silent gateway would not use up the timeout.

**Fix.** Without a receipt or an earlier refund, the question has the whole timeout. Otherwise both run at once, and have half of it.

**Cost.** Beside a silent gateway, the refund of an old sale waits for half of its timeout. An archive that is slower than that, or fails, [declines the refund](kb2142-new-refund-of-a-lost-sale.md#an-archive-that-does-not-answer).

**Tests.** `TestRefundWithoutAReceiptWaitsForASlowArchive` and `TestSlowArchiveRefutesTheReceiptOfALostSale`.
