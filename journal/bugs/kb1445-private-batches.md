# Private batches fail reads

**Open. Found by** a model, in an audit of [the open leads](../correctness-checks.md#leads).

**Cause.** Not traced.

**Failed attempt.** With 5 and 10 validators and no message delay, a batcher gave its batches to each possible number of the others. No read failed.

**Left to try.** A reproduction with the faulty leader and the delay of [KB134](kb134-private-provisional-batches.md).

**Test.** None.
