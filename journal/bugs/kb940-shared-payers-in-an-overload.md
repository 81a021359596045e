# KB940: batches with shared payers stay unknown in an overload

**Found** by a model, in a [benchmark of batches](../payment-batches.md#results).

**Cause.** A gateway rejects one payment, and the payer's later ones wait behind that gap in other calls. A client holds its retries during an overload, which ends after a second without a failure.
Each answer about a gap counted as a failure, so the waiting payments held the retry that they waited for, for 5 s after the last 429.

**Fix. Invariant: an answer about a gap prolongs no overload.** Both SDKs have it. In virtual time, with 320 payments and an overload of 4 s, 19 of 30 runs had unknown outcomes before, and 0 of 500 have now.

**What remains.** While the overload lasts, a payer's payments still wait for each rejected one in turn. If a gateway rejects every second payment throughout, the median run leaves 208 of 320 unknown, and 5 with separate payers.
The benchmark was not repeated.

**Failed attempt.** Both SDKs indexed their running batches by payer. A submission that had a payer's lowest open sequence number, while another call had a higher one, was repeated after each `Retry-After`. It skipped the hold of [KB24](kb24-collapse-under-overload.md) and the budget, unless the links were full.

That solves the expected failure: in 100 runs, a median of 4 and at most 53 of 1,600 payments of shared payers stayed unknown. In a TypeScript port of that test, 0 of 320 did, and 148 before.
It did not help on real processes. A second variant, in Go, exempted a payment only once a gateway had reported the other call behind a gap, and passed the test too.
The command was `bench --validators 5 --wallets 50000 --batch 64 --timeout 8s --warm-up 2s`, on two cores of a busy machine. A patch gave all calls to one client where stated. The cells have the final payments of alternating runs, in thousands:

| Load | Variant | Without it | With it |
|---|---|---|---|
| 18,000/s for 12 s | First | 62, 52, 39, 54, 42 | 39, 37, 50, 41, 40 |
| The same, one client | First | 38, 51 | 42, 49 |
| 13,000/s for 10 s | Second | 59, 75, 70 | 62, 72, 92 |
| The same, one client | Second | 88, 71, 78 | 59, 74, 88 |

The runs show no gain beyond their noise, and the first variant may cost goodput. So neither was kept. They also could not help calls of different clients.

**Tests.** `TestBatchesOfSharedPayersHaveOutcomesAfterAnOverload` and `overload.test.js`. `TestBatchesOfSharedPayersHaveOutcomesDuringAnOverload` is expected to fail. No seed fixes the order of goroutines, so it has a margin of a factor of five on each side.
