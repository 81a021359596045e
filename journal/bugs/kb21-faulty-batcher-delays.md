# KB21: what a faulty batcher can delay

**Found by** a model, in a review of the design.

## A payment stayed unpacked in an outage: fixed

**Cause.** While the rounds stall, a gateway did not retry a payment with an entry, and in an outage batchers packed no second one. A faulty batcher gave its batch only to them, in every epoch, and each checkpoint left it out.

**Fix.** An entry does not count for those two rules if its lane has a batch that at most half of the sample holds after 7 rounds (`snow/withheld.go`). Beyond half, the honest holders suffice for the repair to spread it.
The exception is off if it would cover over half of the lanes, so that a slow network gets no duplicates. **Cost:** one count of holders for each chain and tick of a stall.
**Test:** `TestFaultyBatcherCannotKeepAPaymentUnpackedInAnOutage`.

## Reads at 503: fixed

**Cause.** A batch that only one validator holds stays open there, so that validator could not tell that its accounts were current until the checkpoint.

**Fix.** A read that waits for an entry starts a [read poll](../../docs/safety.md#reads), at any network size, which shows that the batch is not decided anywhere. An entry with so many locks that it can be decided still holds its accounts, and so does a double spend below a locked batch.
**Test:** `TestBatchThatOnlyTheReaderHoldsFailsNoRead`. It replaces a test that allowed no wait for a message, and adds liars that claim a lock.

## Free payments replace a batcher: open

A proposal cannot tell a flooding batcher from payers who flood an honest lane. [lane-balance.md](../lane-balance.md) has the earlier options.

**Failed attempt.** Payments cannot lower the batch count of a busy lane. So a patched build replaced a batcher only if both its entries and its batches were under 2/3 of the median. These are single [reduced runs](../../docs/reference/simulator.md#reduced-runs), without and with that patch:

| Run | p50, ms | p99, ms | MB/s of a validator |
|---|---|---|---|
| A fifth killed, seed 1 | 905, 905 | 1,948, 1,948 | 2.24, 2.25 |
| `mixed`, seed 3 | 946, 899 | 1,368, 1,048 | 3.09, 2.90 |
| `flood`, seed 3 | 1,281, 1,466 | 2,082, 2,039 | 5.57, 6.30 |

The patch keeps a flooder for its whole term. On real machines a flooder has left payments without an outcome ([KB23](kb23-congested-large-network.md)), which is worse than two needless replacements, so it was not kept.
It is worth another try once KB23 is fixed, and needs a new version of the proposal. Expected failure: `TestFreePaymentsReplaceNoBatcher`.
