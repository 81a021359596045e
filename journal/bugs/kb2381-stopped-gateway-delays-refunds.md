# KB2381: a stopped gateway delays or declines the refund of an old sale (open)

**The delay of 10 s is fixed, but a new process now declines that refund.** **Found** by a model tester, on real processes, after the fix of [KB2267](kb2267-slow-archive-and-old-sales.md).

**Cause.** The question about the sale repeated its requests to a gateway that refused connections, for half of the timeout.

**Fix.** Once two gateways claim to have forgotten the sale, the question does not wait for one whose connection fails without a timeout, or whose proxy answers 502. A slow gateway keeps its time, and so does the check of the receipt's checkpoint.
Without a receipt or an earlier refund, the question keeps the whole timeout. Only the Go SDK has a wallet with refunds. The tester's refunds now took 76 to 145 ms.

**Cost.** An archive that starts again within that time is no longer asked. That paid back a lost sale, so the refund is now [declined](kb2142-new-refund-of-a-lost-sale.md#an-archive-that-does-not-answer) unless the stopped gateway is known to have no archive.

**Open.** A new process, such as each `payment refund`, knows that of no gateway. So if no archive proves the sale, it declines beside one that is stopped, answers 502, falsely claims an archive, or is an archive with a gap.
Those answers are the same for a sale that has survived and for a lost one. The fix above paid both, and the decline stays because it prevents that loss.

**Tests.** `TestStoppedGatewayDelaysNoRefundOfAnOldSale` is expected to fail. `TestStoppedKnownValidatorDelaysNoRefundOfAnOldSale` and `TestSlowArchiveBesideAStoppedGatewayRefutesALostSale` guard the fix of the delay.
