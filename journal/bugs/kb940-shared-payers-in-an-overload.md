# KB940: batches with shared payers stay unknown in an overload

**Found** by a model, in a [benchmark of batches](../payment-batches.md#results).

**Cause.** A gateway rejects one payment, and the payer's later ones wait behind that gap in other calls. A client holds its retries during an overload, which ends after a second without a failure.
Each answer about a gap counted as a failure, so the waiting payments held the retry that they waited for, for 5 s after the last 429.

**Fix. Invariant: an answer about a gap prolongs no overload.** Both SDKs have it. In virtual time, with 320 payments and an overload of 4 s, 19 of 30 runs had unknown outcomes before, and 0 of 500 have now.

**What remains.** While the overload lasts, a payer's payments still wait for each rejected one in turn. If a gateway rejects every second payment throughout, the median run leaves 208 of 320 unknown, and 5 with separate payers.
A client would have to order the retries of all its calls by sequence number, which was not built. The benchmark was not repeated.

**Tests.** `TestBatchesOfSharedPayersHaveOutcomesAfterAnOverload` and `overload.test.js`. `TestBatchesOfSharedPayersHaveOutcomesDuringAnOverload` is expected to fail. No seed fixes the order of goroutines, so it has a margin of a factor of five on each side.
