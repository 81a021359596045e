# KB148: a small balance cannot cancel during a surge (fixed)

**Found by** a model, in a review of the reserve of [KB26](kb26-late-refusals-and-small-balances.md), and reproduced in a test of the gateway.

**Symptom.** While richer payers kept the lanes full, a small payer's payment was admitted, but the cancellation of one that the gateway did not hold got 429.

**Cause.** The reserve excluded voids. An admitted void counts as blocked, and the reserve did not count blocked payments.

**Fix** (`Gateway.acquireReserve`). Voids of occasional payers have a second sixteenth of the limit. They hold it until their outcome, which can need a checkpoint, so in a shared reserve they would starve the payments.
The payer must have an account, because keys are free, and no rival at the gateway, so that one payer takes one share.

**Cost.** A full gateway admits up to a sixteenth more. Many small accounts can fill this reserve too, as in KB26, and batchers still pack voids by priority.

**Test.** `TestCancellationOfSmallBalanceIsAdmittedDuringSurge`.
