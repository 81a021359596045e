# KB2381: a stopped gateway delayed each refund of an old sale by 10 s

**Found** by a model tester, on real processes, after the fix of [KB2267](kb2267-slow-archive-and-old-sales.md).

**Cause.** The question about the sale repeated its requests to a gateway that refused connections, for half of the timeout.

**Fix.** Once two gateways claim to have forgotten the sale, the question does not wait for one whose connection fails without a timeout, or whose proxy answers 502. A slow gateway keeps its time, and so does the check of the receipt's checkpoint.
Without a receipt or an earlier refund, the question keeps the whole timeout. Only the Go SDK has a wallet with refunds. The tester's refunds now took 76 to 145 ms.

**Cost.** An archive that starts again within that time is no longer asked. That paid back a lost sale, so the refund is now [declined](kb2142-new-refund-of-a-lost-sale.md#an-archive-that-does-not-answer) unless the stopped gateway is known to have no archive.

**Tests.** `TestStoppedGatewayDelaysNoRefundOfAnOldSale` and `TestSlowArchiveBesideAStoppedGatewayRefutesALostSale`.
