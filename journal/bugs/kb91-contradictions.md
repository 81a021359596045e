# KB91: the documents contradict each other

**Found by** a model that listed the promises. **Cause:** limits were added to one page and not to the others. Another model compared the pages again after the changes below. No test compares texts.

| | Subject | State |
|---|---|---|
| K1 | 2 s with a faulty fifth, against slower measurements | The promise stands, and its page names the misses as open bugs: KB23 and KB25 |
| K2 | An unsubmitted sale is never charged | The promise names `KeepSigned`, and calls `Sign` without a connection a [bug](kb10-abandoned-sale.md) |
| K3 | How long a reference is remembered | 31 days everywhere |
| K4 | Safety uses no clock; accounts are current | The bound uses none, and `cutoff` and `freshness` do. Old accounts above 128 validators are open: [KB7](kb7-sampled-reads.md) |
| K5 | A pending payment is kept for 1 or 10 minutes | The API page has both: followed for one, forwarded for ten |
| K6 | The lowest admission limit | 16 on both pages |
| K7 | The window of sequence numbers | The next one and the 16,384 after it |
| K8 | Refusals that wait for a checkpoint | The API page lists the same cases as the promises |
| K9 | A refusal spends the sequence number | Only a cancellation or a refusal for lack of funds does |
| K10, K11 | The help of `payment lookup` | Exit code 3 needs `--trust-gateway`, and the claim that a refusal has no receipt is gone |
| K12 | Exit code 3 of `payment send` | The help names the declined case |
| K13 | `wallet resume` | The help names cancellations |
| K14 | `RefusedError` in TypeScript | An invalid signature is now `OutcomeUnknownError` |
| K15 | The age of a disk image that can pass | Up to three checkpoints on both pages |
| K16 | An intact disk never becomes stale | Made true by [KB15](kb15-crash-with-long-reservation.md) and [KB30](kb30-unsigned-claims.md) |
| K17 | Restored files are detected | [KB27](kb27-partial-restore.md) detects more, and the operations page links to the remaining cases |
| K18 | When to change a directory's owner | After a clean stop of the new binary |
| K19 | How many validators to restart | At most a fifth |
| K20 | A disk fault of an archive | Made true by [KB19](kb19-archive-fault-ends-validator.md): the validator continues |
| K21 | The end of a statement's period | Made true by [KB81](kb81-statement-periods.md); the default is now |
| K22 | Who sees an account's history | The promise was narrowed to the HTTP API, because every validator sees every payment |
| K23 | What faulty means | Lying. A validator that is down counts toward the fifth only for latency |
| K24 | The life of a sample | One throughout an epoch, and a new one every 8 epochs, as `snow.PeriodEpochs` has it |
| K25 | The silent share that stalls the rounds | They can stall above 22%, and nearly always do from 24% |

The README now adds the terminals' 1.7e-9 a year to the validators' bound. The results name the saturated validators at 5,000 payments/s, the four that did not vote after the partition, and why the schedules start without liars.
