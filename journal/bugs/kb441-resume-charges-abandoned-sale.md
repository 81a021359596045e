# KB441: `Resume` charges a sale that the wallet was cancelling

**Found** by a model tester, on five validator processes. A purchase ended with `earlier_payment_pending`. `wallet resume`, which the manual recommends then, charged the abandoned 100.00. 583932b cancelled it.

**Cause.** A background cancellation is not stored, so `startCallTask` submits the payment. By the code, the same holds for a migrated record with the flag `legacyDeclined`.

**Fixed.** Once a purchase has begun to cancel or replace a payment, only a purchase of its own request submits it. The file stores that. A migrated record with `legacyDeclined` needed no change, because `Resume` of 583932b submitted it too. See [the options](../wallet-state-machine.md#findings-of-the-independent-check).

**Tests:** `TestResumeContinuesTheCancellationOfAnAbandonedSale`.
