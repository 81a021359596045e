# KB25: the p99 exceeds 2 s under four faults

**Found by** models, in the [runs of 8b93da2 with 2,000 validators](full-scale.md) and in the [first fault scenarios](fault-testing.md). **Still open.** The simulator's figures are single runs.

| Fault | On one machine | Expected failure in the simulator |
|---|---|---|
| All batchers crash | Worst window's p99 of 3.8 and 4.1 s with 8 of 40 simulated validators | `TestCrashOfAllBatchersKeepsTheLatency` |
| 30% are cut off | 2.9 s with 130 simulated validators at 30 payments/s | `TestLargeNetworkKeepsTheLatencyWith30PercentCutOff` |
| Worldwide, with liars | Not reproduced: 0.87 s with 40 simulated validators, and 1.44 s with 130 | None |
| 400 crash | Not attempted at that size. The [guess](full-scale.md) is a stall of the virtual machines | None |

**All batchers.** Only a batcher can give a payment an entry. A checkpoint replaces one whose lane was inactive, for the epoch after the next, and a crashed batcher can also be that checkpoint's leader.
So the gap is at least one checkpoint, and usually two. A bound of 2 s needs standby batchers or entries without a lane, which changes the schedule in the snapshot and R12. That was not built.

**30% cut off.** Above 128 validators, the rest of a sample is less than alpha, so only checkpoints finalize, and a payment waits for two of them. A lower alpha would give up the safety bound.
[Four earlier changes](silent-gateways.md#with-30-cut-off) removed the other waits, and no further one was tried.
