# The pace of checkpoints

**Problem.** With 2,000 real validators, checkpoints took up to 12 s and views failed in a row. Longer epochs then enlarged the next execution.
While the rounds stall, a payment waits for up to two checkpoints, so a p99 of 2 s needs one about every 0.75 s.

**Method.** All figures are from the simulator with continental delays, unless they say otherwise. A temporary trace gave the time of each step at each validator.

```sh
common='--validators 130 --wallets 20000 --warm-up 1s --timeout 8s'
voltra-lab simulate $common --checkout --validators-per-machine 8 --processor avx2 --slowdown 1.6 --rate 100 --seconds 10 \
  --fault partition,at=2s,for=8s,targets=30%                                                     # 30% cut off
voltra-lab simulate $common --rate 30 --seconds 10 --fault partition,at=2s,for=8s,targets=38%   # 38% cut off
voltra-lab simulate $common --rate 30 --seconds 24 --fault kill,at=2s,for=24s,targets=0-32      # 33 stopped
```

## Priority

| Change | Measurement | Before | After |
|---|---|---|---|
| Agreement and packing have their own workers, at normal priority | p99 of a job of the agreement; `--reduced --trust-gateways --seconds 8 --slowdown 1.6`, seeds 1 and 2 | 3.9 and 3.5 s, counted with execution | 0.36 and 0.31 s |
| | Median interval of checkpoints in those runs | 3.4 and 3.9 s | 3.4 and 3.6 s |
| | p99 of payments | 1.28 and 1.49 s | 1.29 and 1.28 s |
| The job that verifies a proposal also indexes it for R16 | Time on the event loop for 150,000 payments, `BenchmarkAuditOnTheEventLoop`, three runs on a busy machine | 34 to 45 ms | 0.3 to 0.7 ms |
| A view gets twice the duration of the last view with a proposal | `TestSlowViewsDoNotTimeOutInEveryEpoch` | Not run | No timeout after the first slow epoch |

The workers were expected to shorten the epochs, and do not. The agreement takes 0.7 s of them. The rest is the grace period, and the execution on the slowest hosts.
The gain of the timeout rule under load was not measured by itself. Its cost is that a faulty leader can double the timeout of the next view, up to 4.5 s.

The event loop still copies one pointer for each payment of an audit, and executes a proposal that has provisional entries. The simulator still charges the audit's earlier cost to the event loop.

## Checkpoints while the rounds stall

A period of 0.63 s with 130 validators had 0.29 s from the application to a quorum of reports, up to 0.11 s in which the leader waited for more, and 0.28 s of agreement.
The slowest payments are those in flight at the start of a partition. Each row adds one change, and gives the worst window's p99 in seconds:

| Change | Period with 30% cut off | 30%, payers, seeds 1 and 2 | 30%, with tills | 38%, seeds 3 and 4 |
|---|---|---|---|---|
| The workers | 0.65 | 2.54, 2.19 | 2.77, 5.13 | 1.98, 1.89 |
| The [failure detector](failure-detector.md) | 0.62 | 2.07, 1.98 | 2.33, 5.13 | 2.11, 1.64 |
| In an outage, the leader waits for more reports only until its next tick, and not for hidden locks after a skipped leader | 0.62 | 1.87, 1.89 | 2.10, 5.14 | 1.86, 1.59 |
| Batchers stop at the lock, except in every fourth epoch | 0.50 | 1.87, 1.87 | 2.11, 5.13 | 1.86, 1.59 |
| A gateway in the minority ends its waits for sales with status 503 | 0.51 | 2.23, 1.81 | 2.23, 1.91 | |
| A leader that catches up is skipped, and the first stalled epoch is never the fourth | 0.49 | 1.79, 1.73 | 1.89, 1.87 | |

The 5.13 s were tills whose three gateways were all cut off. The simulated till had ignored status 503, and now changes its gateway as both SDKs do, so that row also corrects the model.
A till whose three gateways have all crashed still waits for its timeout.

| Final version | Worst window's p99 |
|---|---|
| 30% cut off, with tills, seeds 1 to 8 | 1.83 to 1.93 s, and **2.07 s** in seed 8, which cuts off two leaders |
| The same with a fifth crashing, seeds 1 to 4 | 1.19 to 1.42 s; before, 1.43 and 1.36 s in seeds 1 and 2 |
| The same with 38% cut off, seeds 1 to 3 | **2.12 to 2.46 s** |
| 33 stopped, seeds 2 and 3 | 1.69 and 1.34 s |
| 130 real processes on 32 busy cores: `bench --validators 130 --wallets 10000 --rate 30 --seconds 30 --partition-percent 30 --partition-seconds 25 --checkout`, seeds 1 to 3 | 1.92, 1.64 and 1.54 s, with a period of 0.40 to 0.46 s. Separate runs of 583932b, without tills, had 2.2, 1.8 and 2.1 s |

## What remains

[A later step](stalled-checkpoints.md) has changed the figures of this section.

**At the load of 2,000 validators, the target is missed.** These are single reduced runs with 30% cut off:

| Load | Before | After |
|---|---|---|
| 4,000 payments/s with tills, whose cut also takes a leader after its lock | p99 of 4.1 s; period of 0.86 to 1.13 s | 3.7 s; 0.71 to 1.13 s, measured before the last two rows above |
| 15,000 payments/s: `--reduced --seconds 14 --fault partition,at=2s,for=12s,targets=30%` | [82% without an outcome](processor-model.md) | 37%, with a period of 2.0 to 2.5 s. This includes the [egress scheduler](egress.md) |

At 15,000/s, a quorum needs 86% of the running validators, and so some on saturated hosts. Those take 1 s to apply a checkpoint, against 0.15 s for the median.
The prepare phase takes another 0.55 s, probably because they fetch the batches that they had not verified at their freeze.

**Failed attempt.** The execution ran at normal priority while the rounds stall (commit "Execute a checkpoint at normal priority while the rounds stall", reverted).
The p99 of verification rose from 2.2 to 4.2 s, the period to 2.5 to 2.9 s, and 49% had no outcome. A saturated host needs less work, not another order.

**Split double spends miss 2 s too.** With `losing-side`, 5% double spends and 500 payments/s, two reduced runs with tills settled them with a p99 of 0.9 and 1.0 s.
Where `--vote-at-first-sight` forces splits among 130 validators, four seeds have 2.6 to 4.4 s, and had 2.2 to 4.6 s. A split needs two checkpoints at intervals of 1.17 s,
because the rounds must first finish the closing epoch. A retry of rivals that are all left out, or a faulty leader, adds to that.

**Design for pipelining, not built.** A payment waits for at most one period, and then for its own checkpoint. If epoch e+1 is frozen at the lock of e, and agreed while e is committed and executed,
the period loses the commit phase and the execution, which are 1.2 of the 2.2 s above. That needs:

- three live epochs, in the voter, the tracker, the leases and the status format;
- a proposal that carries the root of e-1 instead of e, with the leaders and batchers scheduled one epoch earlier (R12);
- R15 and R16 checked against a predecessor that is only locked, so a prepare vote for e+1 must wait for the certificate of e;
- new arguments for R2 and E5, and one more checkpoint in each wait and reservation of R13.

The attestations would then wait only for the execution at the faster attestors. But a host that cannot execute at the payment rate falls behind without limit, so its work must shrink first.
