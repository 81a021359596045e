# Private batches fail reads

**Open. Found by** a model, in an audit of [the open leads](../correctness-checks.md#leads).

**Cause.** Reads of any account fail while the validators have locked a proposal with a leader's private provisional batch, and lack its certificate. Without that batch, a withheld certificate fails no read.
By reading, `holdsCheckpointsOf` then counts no status of a locked member, because `HoldsLockedBatches` is false. The slow recovery was not traced.

**Failed attempt.** With 5 and 10 validators and no message delay, a batcher gave its batches to each possible number of the others. No read failed.

**Left to try.** Treat only the accounts of the locked batches as uncertain, once a validator has fetched them. [KB134](kb134-private-provisional-batches.md) bounds that fetch.

**Test.** `TestPrivateBatchFailsNoReadOfAnotherAccount`, an expected failure.
