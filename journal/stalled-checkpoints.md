# Checkpoints while the rounds stall

**Problem.** After [the first steps](checkpoint-pace.md), a cut of 30% still missed a p99 of 2 s at the load of 2,000 validators, and each faulty leader cost 1.5 to 4.5 s.

**Method.** Single simulator runs with continental delays, 1,472-byte datagrams and the costs of AVX2. A temporary trace timed each step at each validator, and each request of a terminal.
A run covers 6 s, so the start of the cut weighs more than in a window of 10 s. The cut-off validators miss the short convergence timeout, so the runs exit with 1.

```sh
common='--reduced --checkout --timeout 8s --convergence-timeout 2s --seconds 6 --fault partition,at=1s,for=7s,targets=30%'
voltra-lab simulate $common --warm-up 4s --rate 4000 --peak-rate 15000 --wallets 200000
voltra-lab simulate $common --warm-up 3s   # 15,000 payments/s
```

## Timeline and floor

| Step, ms | 4,000/s, before | 15,000/s, after |
|---|---|---|
| From the application to the report | 10 to 60, and 210 in every fourth epoch | 0, and 240 in every fourth |
| To a quorum of reports | 100 to 150 | 200 to 450 |
| To the proposal | 30 to 140 | 30 to 110 |
| To the lock | 230 to 350 | 270 to 530 |
| To the certificate at the median validator | 240 to 290 | 300 to 380 |
| Execution | 25 to 100 | 70 to 160 |

A period has nine one-way delays on its path, and takes 0.55 s without load. The slowest payment just misses the last batch of an epoch.
It waits 0.25 s for the application, two periods, 0.2 s for voids, and 0.2 s for its forward and attestations. So 2 s needs a period of at most 0.68 s.
A payment in flight at the cut is up to 0.6 s old, and waits 0.66 s for the detection. It then needs one checkpoint, or two if the closing epoch is not frozen: at least 1.9 or 2.4 s.

## Changes

The p99 at 4,000/s, for seeds 1 and 2. Each row adds to the one above. Changes in one row were not measured separately.

| Change | p99, s | No outcome |
|---|---|---|
| 6878cd51 | 2.73, 2.77 | 2, 5 |
| Batches that arrive around the freeze need no fetch; the freeze follows the application without a round; a stall ends the delay of the execution; in an outage, provisional entries need no wait | 2.81, 2.70 | 3, 2 |
| Batchers also stop at the lock in an epoch that waits for voids | 2.78, 2.67 | 3, 2 |
| A batcher packs again what the proposal omits; gateways retry a silent lane after 250 ms, and allow for the batchers' pause; the freeze resumes suspended entries | 2.40, 2.36 | 0, 0 |
| For the first 2 s of an outage, gateways ask all attestors | 2.29, 2.09 | 0, 0 |
| A leader keeps the reports that arrive during its execution | 2.29, 2.09 | 0, 0 |

With all rows, seeds 1 to 8 have a p50 of 1.3 to 1.5 s and a p99 of **2.1 to 2.9 s**. Three of them leave 2 or 3 of 24,000 payments without an outcome in 8 s.

**The wrong guess** was that the period sets the p99. The first two changes shorten it from 0.76 and 0.68 s to 0.65 s, and gain nothing there.
The tail was payments whose batch missed the freeze. A gateway learns that when it applies the checkpoint, and the next epoch has ended by then, so they lost two periods.

The last row matters at 15,000/s. A leader on a slow host dropped the reports of all faster validators, and asked for them 300 ms later.

| 15,000/s, seed 1 | p50, s | p90, s | No outcome in 8 s |
|---|---|---|---|
| 6878cd51 | 3.51 | 4.64 | 1.7% |
| All but the last row | 3.02 | 4.10 | 1.1% |
| All rows | 2.78 | 3.75 | 1.2% |

## Failed leaders

A timeout ends no voting: a view goes on until the next leader has proposed. So an early timeout starts a backup leader in parallel, and needs no new message.
Each step of the first three views gets twice the longest step of the previous checkpoint. The first step starts when a quorum's share of the sample has applied that checkpoint, because at peak load the execution varied by 2 s.
Recovering validators and later views keep the view timeout alone. One failed view no longer lengthens the next (KB571). A leader that is slow and still succeeds does lengthen the timeouts of the next epoch.

With 130 validators, `mixed`, 50 payments/s and seeds 1 and 3, the longest interval in 40 s fell from 3.6 and 3.7 s to 2.6 s, at a median of 1.9 s.
Failed views rose from 2 and 2 to 4 and 3; the runs have different leaders.

Choosing leaders by their votes was not built: a certificate's signers differ between validators, so R12 cannot use them, and a liar could vote until it leads.

## What remains

[A later step](outage-costs.md) has changed the figures of this section.

- **The start of a cut** is near its floor, which is above 2 s in most phases of an epoch. Only one checkpoint for both live epochs, or pipelining, lowers it. Neither was built.
- **15,000/s.** The period is 0.95 to 1.5 s. A quorum needs 86% of the running validators, and so the saturated hosts, in each of its three steps.
- **38% cut off,** at 4,000/s: a p99 of 5.7 and 3.7 s, with 0.4% and 0.1% without an outcome. A quorum then needs 97% of the running validators.
- **KB650.** The payments without an outcome at 15,000/s are mostly of the busiest ranged payers, which progress only in every other epoch. The probable cause is that entries behind a gap hold the payer's next coins.
  Keeping suspended entries for as long as the rounds stall did not help (1.4%), and was dropped.
- **Double spends.** With `losing-side`, 5% and 500 payments/s, reduced runs settle them with a p99 of 0.9 to 1.0 s, because few are split.
  Where `--vote-at-first-sight` forces splits among 130 validators, seeds 1 to 4 have 1.9, 2.3, 2.7 and 2.8 s. In the `mixed` run of seed 1, the p99 of 105 was 3.5 s, and 2.3 s before.
  A split in the open epoch still needs two checkpoints, and then a retry if both rivals are left out.
