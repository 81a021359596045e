# KB23: a flooder or waiting tills congest 2,000 validators

**Found by** a model, in the [runs of 8b93da2 on 250 machines](../full-scale.md). One flooding batcher left 23% without an outcome, and with tills the p99 was 4.6 s. Liars on a new network gave 4 s or more in two earlier trials.

**Partly fixed, and its cause at that size is not confirmed.** Those runs could not be repeated.

**A small reproduction.** `TestFloodingFifthKeepsTheLatencyOnLimitedLinks` in the simulator has 10 validators, five to a link of 5 MB/s, at 100 payments/s. These are single runs with seed 1, before the fix:

| Variant | Worst window's p99 | Sent by an honest validator |
|---|---|---|
| A silent fifth | 0.53 s | 98 kB/s |
| A flooding fifth | **2.74 s** | 273 kB/s |
| The flooders pull no batches | 1.53 s | 257 kB/s |
| They get neither batches nor bundles | 0.48 s | 121 kB/s |
| Attempt: the pull rates of a large network | 2.97 s | 262 kB/s |
| Attempt: 50 s instead of 0.5 s between two copies of a bundle | 0.84 s | 207 kB/s |

**Cause there.** The flooders' entries alone fit the links. But they enlarge every batch and bundle, and requests of a few bytes then order copies of those.
Each quota is a fixed rate, and no quota falls when the statuses are late. That is the kind of [KB20](kb20-costs-that-liars-order.md).

**Why the last attempt was not kept.** It passes the test only because these liars always ask for the newest bundle. Two numbers in turn evade it, and an honest peer whose copy was lost would wait.

**Fix.** Each peer has a further quota at each server: the byte rate of all lanes, divided among its providers (`replica/lane_rate_quota.go`). These are runs of 20 s with seeds 1 to 4:

| The quota covers, cumulatively | Worst window's p99 |
|---|---|
| Everything, for a minute after a third of the statuses were late | 2.3 to 2.7 s: the queue has formed by then |
| Always, what the peer has had before | 1.1 to 2.1 s: every provider still sends one copy of each bundle |
| **Always, repeated batches and the newest 8 bundles** in place of repeated bundles | 0.65 to 0.83 s |

**Cost.** For a minute after a congestion, a peer catches up at no more than twice the peak load.

**Old bundles.** Liars can ask for old bundles, as a peer that is far behind does, until the statuses are late: `TestRequestsForOldBundlesKeepTheLatencyOnNearlyFullLinks`. At 400 payments/s, three seeds had a p99 of 2.7 s, 6.6 s and over 8 s. At 200/s, seeds 1 to 8 had 1.7 to 7.3 s, and three were under 2 s. With 6 more bytes in each report (54149e8) they had 2.4 to 6.0 s.

These attempts were built, and not kept. The runs have 400 payments/s for 100 s, with seeds 1 to 3:

| Attempt | Worst window's p99 |
|---|---|
| None | Over 8 s |
| The quota starts once a third of the statuses have 120 ms of queue delay | 7.2 s to over 8 s |
| A permanent quota | 1.9 to 2.3 s |
| A slow start beyond that quota: each served byte earns 1.25 for the next second | 1.9 to 2.3 s, and up to 2.7 s in 200 s |

The slow start broke `progress`. After 60 to 220 s of downtime at the peak rate or above, an honest validator converged after 48 s, 68 s and twice not in 90 s, against 4 to 18 s. The permanent quota is stricter still.

**Second fix.** The [egress scheduler](../egress.md) replaced that quota and its cost. Old bundles then gave 0.7 to 1.2 s at 200 payments/s, and 0.6 to 3.2 s at 400/s, which stays open.

**What this does not show.** At 2,000 validators the traffic rose only from 3.2 to 3.6 MB/s, so the loop of retries and avoided lanes remains the better guess there.
Tills for 10% raised a p99 of 2.6 s on already full links to 3.0 s, which isolates nothing. Liars from the start gave 0.32 s with 40 validators. So those two parts have no test.

The loop of retries and avoided lanes is [weaker now](../lanes-in-a-congestion.md), but reduced runs with liars and checkouts still congest. Expected failure: `TestLyingFifthKeepsTheLatencyOnNearlySaturatedProcessors`.
With those changes and the [egress scheduler](../egress.md), the test of old bundles passes with all eight seeds.

**With checkouts it is worse at full size,** and [512 validators reproduce it](../full-scale.md#a-smaller-network-for-the-collapse). A later first retry removes most duplicates, and the rounds stay slow.

## At a868e053

2,000 validators still congest, and 512 do in a cut or after an overload. [The final check at full size](../full-scale.md#the-final-check-at-full-size) has the sequence, and the two changes that are left to try.
