# KB1507: one gateway makes a begun sale's new payment a repeat

**Found by** a model tester, on real processes. One of three gateways added `age_ms`, and both SDKs marked the payment as a repeat.

**Cause.** The claim was applied first, and the proven epoch could only add a mark.

**Fix.** With a start, the [one decision](kb1503-renewal-underpayment.md) sets the mark and its time from the proven epoch alone. Go's `VerifyReceipt` ignored the start, and now applies it too.

**Tests.** `testdata/sale_traces.json`, and `TestReceiptFromBeforeTheStartPaysNoSale`.
