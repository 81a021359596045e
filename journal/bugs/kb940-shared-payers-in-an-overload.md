# KB940: batches with shared payers stay unknown in an overload

**Found** by a model, in a [benchmark of batches](../payment-batches.md#results).

**Cause.** A gateway rejects one payment, and the payer's later ones wait behind that gap in other calls. A client holds its retries during an overload, which ends after a second without a failure.
Each answer about a gap counted as a failure, so the waiting payments held the retry that they waited for, for 5 s after the last 429.

**Fix. Invariant: an answer about a gap prolongs no overload.** Both SDKs have it. In virtual time, with 320 payments and an overload of 4 s, 19 of 30 runs had unknown outcomes before, and 0 of 500 have now.

**What remains.** While the overload lasts, a payer's payments still wait for each rejected one in turn. If a gateway rejects every second payment throughout, the median run leaves 208 of 320 unknown, and 5 with separate payers.
The benchmark was not repeated.

**A prototype that works, not merged.** The Go client lists its open submissions. Before each `Poll`, a submission tells its `Attempt` whether it has a payer's lowest open sequence number, while another has a higher one.
If so, and no request of it is open, it skips `isRetryHeld`, the budget and `nextSendTime`, but still waits for the gateway's `retryTime`. Each answer to a group, and the end of a submission, wakes all submissions.

In two runs of the expected failure, 0 of 1,600 payments of shared payers stayed unknown, and 5 of separate ones. All other tests of `client` and `failover` passed.
It still needs an index by payer, because its search is quadratic, and the TypeScript SDK. The exempt retries weaken the hold of [KB24](kb24-collapse-under-overload.md), and their effect on the goodput was not measured.

**Tests.** `TestBatchesOfSharedPayersHaveOutcomesAfterAnOverload` and `overload.test.js`. `TestBatchesOfSharedPayersHaveOutcomesDuringAnOverload` is expected to fail. No seed fixes the order of goroutines, so it has a margin of a factor of five on each side.
