# KB1445: private batches failed reads

**Found by** a model, in an audit of [the open leads](../correctness-checks.md#leads).

**Cause.** Reads of any account failed while the validators had locked a proposal with a leader's private provisional batch, and lacked its certificate.
A status of a locked member counted only if the reader's chains held every eligible batch.

**Fix.** A fetched batch counts too, and its payments hold their accounts like open entries ([argument](../../docs/safety.md#reads)).
A validator that has not fetched the batch yet still answers 503, as it must. [KB134](kb134-private-provisional-batches.md) bounds that fetch.

**Not reproduced.** With 5 and 10 validators and no message delay, a batcher gave its batches to each possible number of the others. No read failed.
The audit also names three recoveries of 30.4 to 32 s on saturated cores. The [longest](kb1200-lagging-voters-wait-for-each-other.md) was mostly a replay of 70 checkpoints, and the others were not traced. They stay listed under KB25.

**Tests.** `TestPrivateBatchFailsNoReadOfAnotherAccount`, `TestPrivateBatchFailsTheReadsOfItsAccounts`, and the mutation `R13 a read ignores the payments of a fetched batch`.
