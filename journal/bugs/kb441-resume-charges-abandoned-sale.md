# KB441: `Resume` charges a sale that the wallet was cancelling

**Found** by a model tester, on five validator processes. A purchase ended with `earlier_payment_pending`. `wallet resume`, which the manual recommends then, charged the abandoned 100.00. 583932b cancelled it.

**Cause.** A background cancellation is not stored, so `startCallTask` submits the payment. By the code, the same holds for a migrated record with the flag `legacyDeclined`.

**Proposed fix, not built.** Store that the cancellation has begun, as version 3 did. The caller's purchase causes it, not a claim.

**Expected to fail:** `TestResumeContinuesTheCancellationOfAnAbandonedSale`.
