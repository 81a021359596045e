# What slows checkpoints in an outage and in a congestion

**Problem.** After [the earlier steps](stalled-checkpoints.md), a cut of 30% still missed a p99 of 2 s, and 38% was much slower than 30%.
In a congestion of 2,000 real validators, checkpoints also needed several views.

**Method.** Single runs of seed 1, with continental delays, 1,472-byte datagrams and the costs of AVX2. A temporary trace timed each step. Differences below 0.15 s are noise.
A run has only 5 s, so the start of the cut weighs more than in a window of 10 s.

```sh
voltra-lab simulate --reduced --checkout --wallets 300000 --timeout 6s --convergence-timeout 2s --warm-up 3s --seconds 5 \
  --fault partition,at=1s,for=7s,targets=30%   # 15,000/s; add --rate 4000 --peak-rate 15000 for 4,000/s
```

## Timeline and floor

| Step with 30% cut off, ms | 4,000/s | 15,000/s |
|---|---|---|
| From the certificate to a quorum of reports | 130 to 160 | 420 to 510 |
| To the proposal | 30 to 70 | 20 to 60 |
| To the lock | 200 to 240 | 280 to 370 |
| To the certificate at the median validator | 230 to 260 | 270 to 350 |

At 15,000/s the slowest hosts execute for 0.37 s, against 0.11 s at the median, and a hop through the machines' queues takes twice as long. The five fsyncs of a period take 2 ms each.
With a period P, the slowest payment takes about 2P + 0.5 s. At the start of a cut it takes 0.6 s in flight, 0.3 s of detection, 2P and 0.1 s.
Nine hops give P = 0.55 s without load, so **the floor of the first window is about 2.1 s**, and about 3.2 s with the P of 1.1 s at peak load.

## Changes

The figures are p50 / p99 in seconds, and the payments without an outcome. Each row adds to the one above. Other changes landed between the rows, among them the lasting sequencer of a payer.

| Change | 30%, 4,000/s | 38%, 4,000/s | 30%, 15,000/s |
|---|---|---|---|
| Before | 1.50 / 2.74, 0 (200,000 wallets) | 2.36 / 4.21, 31 | 2.55 / 4.08, 80 |
| The code of a batch follows the suspected share; a decided epoch ends at the first sign of an outage | 1.44 / 2.52, 0 | 1.78 / 3.47, 6 | 2.60 / 4.10, 8 |
| A gateway asks the running attestors, once | 1.43 / 2.52, 0 | 1.60 / 3.11, 0 | 2.53 / 3.97, 8 |

**Parity.** A batch needed 13 of a lane's 24 members. By calculation, 4% of the validators then never decode a given lane with 30% absent, and 17% with 38%. They fetched the batches after the proposal, and a quorum needed them.
By itself, with a fixed count of 9, the period at 38% fell from 1.15 to 0.68 s and the p99 from 4.21 to 3.37 s. With 11 at 30% and 15,000/s, the validators that fetch fell from 24 to 1, and the larger shards cancelled that gain.

**The first sign** is that a quarter of the sample has sent nothing for three ticks, while most have. It comes 0.3 s after a cut, against 0.66 s, and moved the first checkpoint by that much in the run at 4,000/s.
It gains nothing if the closing epoch is undecided, as in the run at 15,000/s. A first version checked it only when a round timed out, and missed the half of the validators whose samples still had alpha members.
A second one also held throughout an outage, and failed `TestStatusesDoNotSustainACongestion` on an earlier base.

**Attestors.** The lags that a gateway had measured described the rounds, so it asked too few and then repeated. The p99 of that stage fell from 0.69 to 0.35 s at 15,000/s.

With all rows, a run of 11 s at 15,000/s has 2.20 / 3.87 s, and 1 payment without an outcome in 8 s. From 6.5 s after the cut, the p99 of a half second is 1.9 to 2.2 s.
With a fifth crashing instead, the run of 5 s has 1.06 / 2.30 s after the second row.

## 130 processes

Real validators on 32 cores of an EPYC without AVX-512, with continental delays and 1,472-byte datagrams. The versions ran alternately, on seeds 1 to 3.

```sh
common='--validators 130 --wallets 100000 --rate 1000 --checkout --timeout 8s --warm-up 3s'
voltra-lab bench $common --seconds 12 --partition-percent 30 --partition-at 1 --partition-seconds 11
voltra-lab bench $common --seconds 10 --faulty crash
```

| Worst window's p99, s | e52ce991 | 55a13bf0 |
|---|---|---|
| 30% cut off | 8.18, 1.79, 2.23 | 1.73, 1.73, 1.76 |
| A fifth crashing | Not run | 0.81, 0.84, 0.76 |

Every payment had an outcome, except 76 in the first run of e52ce991. That run waited longest for its host's processors, so its 8.18 s are no evidence of a gain.

## Slow views

In the congested run of 2,000 validators, exceptions made a report 3 to 4.5 kB, and nearly every loaded epoch had two or more valid proposals. No validator logged a withheld vote.
The steps were not recorded, so this cause is inferred: step timeouts follow the previous checkpoint, a leader dropped its view two timeouts later, and the backup leader's proposal ended the votes of a view that was only slow.

The invariant is that *a view which progresses at the pace of its own first step is not superseded.* The table has the median and the longest time to a checkpoint in seconds, over 11 seeds of the network in `TestBackupLeadersRarelySupersedeASlowView`.

| Longest job | 0.2 s | 0.4 s | 0.8 s | 1.6 s |
|---|---|---|---|---|
| Before | 1.3, 3.1 | 4.0, 4.7 | 7.2, 14.3 | 25.7, 41.6 |
| A leader keeps the current view | 1.3, 3.1 | 3.8, 5.9 | 8.6, 12.6 | 17.5, 20.9 |
| And the second and third leaders hold back (chosen) | 1.2, 1.3 | 2.2, 4.6 | 7.4, 10.9 | 17.2, 29.1 |
| And all later leaders | 1.2, 1.3 | 2.2, 4.8 | 6.1, 12.0 | 12.7, 24.7 |

The last row would let each faulty leader of the rotation hold back the next three honest ones. None of this has run on 2,000 real validators.

## What failed

| Option | Result |
|---|---|
| Execute at normal priority | 2.65 / 4.22 s against 2.55 / 4.08 at 15,000/s |
| Freeze and report the next epoch during the execution (commit "Report the open epoch during the execution of a checkpoint", reverted) | The quorum of reports came up to 0.3 s sooner, and the same slow hosts then delayed the prepare votes: 2.42 / 3.92 s against 2.47 / 3.98. That does not justify a change of R7 and R13. Full pipelining would meet the same hosts |
| Execute at the proposal | Not built: `Prepare` writes the trees, so another view would need an undo |
| Prove an outcome by commit votes in the terminal's order | Unsound. A sample shows one honest vote, and a later view can still replace that proposal. Only the whole certificate of 77 kB shows a quorum, and it does not show which payments apply |
| End an epoch with a split vote 200 ms after the batchers have left it | With 130 validators, `losing-side --split worst --vote-at-first-sight`, 200/s and 5% double spends, the p99 of seeds 2 to 4 was 1.9, 2.7 and 2.9 s, against 2.3, 2.4 and 5.4 s. It still misses, and a double spender could order more checkpoints. Not kept |

## What remains

- **Attestations** are the largest avoidable load. With `--trust-gateways`, which leaves those of the tills, the period at 15,000/s is 0.9 s and the p50 2.19 s.
  A reduced run understates them, because its requests share datagrams. One signature of each validator on the applied payments, gathered and broadcast once for each checkpoint, would replace them.
- **[Split votes](bugs/kb25-latency-with-faults.md#split-votes)** need two checkpoints, and a retry if both rivals are left out. Without `--vote-at-first-sight`, two such runs had no faulty batcher and no split, and a p99 of 0.5 and 0.6 s.
