# KB1838: `wallet resume` submits a signature of a replaced key

**Found** by a model as a tester. It submitted a payment that the earlier key had signed for a shop, and timed out with `wrong_signer`.

**Cause.** Opening the file marks only the other payments of an earlier key for cancellation.

**Fix.** `Resume` cancels every pending payment of an earlier key.

**Cost.** None.

**Tests.** `TestResumptionSubmitsNoSignatureOfAnEarlierKey` (in the traces).
