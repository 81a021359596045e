# KB202: payments take over 2 s with a quarter of a large network stopped (fixed)

**Found by** a model tester. With 33 of 130 validator processes stopped, 14 to 18% of the payments took over 2 s, and up to 3.6 s.

**Cause.** At that share the rounds fail and resume as the samples change. A third of the running validators have under 24% of their sample silent, and so took 2 s to detect each stall.
Some also still decide batches, and so kept the whole grace period and waited for stopped leaders. A quorum needs their reports.

**Fix** (`replica/silence.go`). While a sixth of a partial sample is overdue:

- The rounds count as stalled after twice the usual time of a decision without one.
- An undecided batch of the closing epoch that no longer rises halves the grace period, as a split vote does, and an overdue leader is skipped.

These are the worst window's p99 of 130 simulated validators:

| Stopped | Before | The first rule | Both |
|---|---|---|---|
| 35, three seeds | 1.4 to 3.4 s | 1.2 to 1.3 s | Under 2 s in the test's four |
| 33, six seeds | 1.6 s, and 2.9 to 3.4 s | 1.7 to 3.5 s in three | 1.6 s, and 2.1 to 2.3 s |

In one run of the tester's case with both, 7 of 118 payments of the first 10 s took over 2 s, and none of the next 188.

**Cost.** With a fifth down, a wrong guess ends an epoch early.

**What remained.** When slow rounds failed, a payment had already waited for them, and then needed two checkpoints. One sample cannot tell a quarter from a fifth, where the rounds are much faster.

**Second fix.** The [failure detector](../failure-detector.md) combines the estimates of all members, and the network stays with checkpoints for the whole silence. The rule that halved the grace period is deleted.

**Tests.** `TestLargeNetworkKeepsTheLatencyWith27PercentStopped` and `TestLargeNetworkKeepsTheLatencyWithAQuarterStopped`.
