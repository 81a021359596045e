# KB25: the p99 exceeds 2 s under four faults

**Found by** models, in the [runs of 8b93da2 with 2,000 validators](../full-scale.md) and in the [first fault scenarios](../fault-testing.md). **Partly fixed.** Nothing could be run again at that size.

These are the worst window's p99 in the simulator:

| Fault | Before | After | Test |
|---|---|---|---|
| All batchers crash, 8 of 40; eight seeds and times | 1.9 to 6.9 s | 1.0 to 1.8 s | `TestCrashOfAllBatchersKeepsTheLatency`, `TestCrashOfAllBatchersLateInAnEpochKeepsTheLatency` |
| 30% of 130 are cut off | 2.0 to 2.4 s, three seeds | 1.6 to 1.9 s, seven seeds | `TestLargeNetworkKeepsTheLatencyWith30PercentCutOff` |
| 38% of 130 are cut off | | 1.4 to **2.2 s**, three seeds | `TestLargeNetworkKeepsTheLatencyWith38PercentCutOff` |
| Worldwide, with liars | Not reproduced: 0.87 s with 40 validators, and 1.44 s with 130 | | None |
| 400 crash | Not attempted at that size. The [guess](../full-scale.md) is a stall of the virtual machines | | None |

On real processes, in single runs, `short-one-lane` fell from 3.7 to 1.3 s and `kill-8-batchers` from 1.8 to 1.1 s. Neither may fail any longer.

**All batchers.** Only a batcher can give a payment an entry, and a checkpoint replaces only one whose lane was empty. Both live epochs have batches at the crash, so that takes three checkpoints, and each waited for its grace period.
A crashed batcher could also be their leader. The gateways' retries had backed off by then.

**30% cut off.** Above 128 validators only checkpoints then finalize. The stall was detected after 1.2 s, and cut-off gateways held their payments for as long.

**Fix** (`replica/silence.go`). A member is overdue after one missing refresh, about 550 ms. No safety rule depends on these times.

| Observation | Response |
|---|---|
| No batch for that time, and over three quarters of the batchers are overdue or the gateway's payments have had no entry | The grace period ends at once |
| A quarter of the sample has just become overdue, and nothing was decided for 400 ms | The rounds count as stalled |
| In either case, a scheduled leader is overdue | Its view ends |
| A batcher is overdue, or replaced | Gateways avoid its lane, or forward without a backoff |
| Most of a partial sample is overdue, while others' statuses arrive | The gateway answers 503 |

**Cost.** A wrong guess ends an epoch or a view early, or sends terminals to another gateway.

**Not kept.** Stalling only with fewer than alpha members left missed the 30% of 130, where many samples keep alpha and still decide nothing.
A leader that lists undetermined entries at once in an outage, and parity by the overdue members, changed nothing measurable.
Replacing batchers that lack a report would save two checkpoints. It was rejected on paper, because a faulty leader could then replace them all.

**Second fix.** The [failure detector](../failure-detector.md) has replaced these rules, and with faster checkpoints the eight seeds of the test with 38% pass. The cases of 2,000 validators are still open.

## A congestion that sustained itself

With 130 processes on few cores and a lying fifth, [some runs](kb90-loosened-tests.md#runs) had a p99 of over 20 s until the load ended.

**Cause.** Late statuses stall the rounds, and stalled rounds ran in every tick. Their statuses then kept the queues full, and no checkpoint completed. In the simulator that outlasted the load.
That the real runs had this cause is an inference.

**Fix** (`replica/round_pacing.go`). From 33 validators on, rounds and batches that are not full slow down to at most 400 ms while a third of the sample's statuses stay late.
Only a delay of 150 ms beyond a member's least counts, so a long path slows nothing; [KB231](kb231-route-change-paces-rounds.md) has the case of a path that changes.

| A censoring fifth, 30 payments/s for 20 s, single runs | Before | After |
|---|---|---|
| 130 simulated validators, five to a machine, 140 us per datagram | No final payment, and no convergence | All final; p99 of 2.6 s |
| The same with 80 us | p99 of 1.4 s, then no convergence | 1.3 s |
| 100 validators, 100 us | No final payment | All final; 3.0 s |
| 130 processes on 3 cores | p50 of 6.1 s, p99 of 11.4 s | 3.0 s and 5.0 s |

Those runs paced only the rounds. With 40 validators and 200 us, the shards alone then kept the queues full in one of three seeds, so batches are paced too. Four seeds now have a p99 of 2.5 to 12.4 s.

**Cost.** The rounds regain their full rate up to 3.5 s after the queues have drained. Machines this slow still miss the 2 s.

**Still open.** With the fix, `large-liars` (p99 of 1.7 s) and `large-outages` (1.3 s) each passed one run on 8 cores. On 4 cores, `large-liars` fails `latency`, `overload` and `progress` with and without it, in one run each.
Without it, no validator served the audit. With it, payments kept becoming final, but the p99 reached 58 s and more. The flooders' batches, which every validator must verify, are the likely cause there.

**Tests.** `TestStatusesDoNotSustainACongestion`, `TestLongPathIsNoQueueThatPacesTheRounds`.

**Successors.** `TestLongPathIsNoQueue` replaces `TestLongPathIsNoQueueThatPacesTheRounds`. It has moved to package `reads`.

## Saturated uplinks

**Still open.** It was [found on 40 processes](kb231-route-change-paces-rounds.md) behind buffers of 1 s. In the simulator, 40 validators at 100 payments/s whose uplinks carry 70% of their usual traffic leave 57% of the payments without an outcome.
There the statuses pass the queue of the uplink, so they show no delay, and the interim steps go on.

**Attempt, not kept.** A validator probed its link in each tick while an entry was 250 ms old, and an echo that was a tick late stopped its interim steps. Every payment then became final, but the p99 stayed at 4.2 to 4.8 s.
A router's queue also delays the statuses, so the real case already has that signal.

**Two further attempts, not kept.** Both need no probe. From 33 validators with a complete sample, a median lane age (`windows.medianAge`) of over 300 ms stops the interim steps and paces the rounds for 30 s.
Statuses are two thirds of the usual traffic. These are single runs of the expected failure, with 1,950 payments.

| Pacing | No outcome | Worst p99 |
|---|---|---|
| Unchanged | 1,327 | |
| Three ticks between rounds | 0 | 6.4 s |
| The interval grows as for late statuses while the age is over 300 ms, and then falls to two ticks | 0 | 5.9 s; from 10 s on, one payment took over 2 s |

So the second ends the congestion, but the age cannot tell a queue from a long route. Without any fault, it raised the worldwide p50 from 0.57 to 1.63 s. It would have to count only the age beyond the least one.

**Expected failure.** `TestUplinksWith70PercentOfTheUsualTrafficKeepTheLatency`.

## Split votes

**Attempts, not kept.** Two builds ended the grace period of an epoch with a split vote after 300 ms, instead of after half of it. `TestRoundsSettleDoubleSpendsThatLiarsSplit` has the first figures.
The reduced run has 208 validators, 300 payments/s, 20% double spends and a fifth on the losing side. Each figure is a p99 of a single run.

| The grace period ends early | Double spends of the test | All other payments of the reduced run |
|---|---|---|
| Unchanged | 6.1 s | 1.07 s |
| At any split vote | 1.4 s | 1.49 s |
| Only if the closing epoch is decided | 1.9 s; seeds 2 to 4 have 2.1, 2.3 and 1.9 s | 1.07 s |

The first lets double spends slow other payments. The second still misses 2 s in two of four seeds, and ends the epoch before a batcher must have left it, which was not measured at peak load.
Both fail `TestGracePeriodEndsEarlyOnlyIfACheckpointIsNeeded`.

## A restart of an eighth among liars

These are single runs of `TestRestartOfAnEighthAmongLiarsKeepsTheLatency`, with 28 payments each.

| Run | p99 |
|---|---|
| Unchanged | 3.97 s |
| Without the restart | 1.08 s |
| Without liars | 0.48 s |
| The faulty fifth crashes, censors or floods | 1.52, 3.19 and 5.42 s |
| Attempt: a leader awaits missing reports for at most a sixteenth of the view timeout | 3.97 s |
| Attempt: half of the view timeout | 3.97 s |
| Attempt: half of the epoch interval | 4.33 s |

So the delay needs both the restart and liars that keep running, and neither timeout of a leader causes it. No attempt was kept.
