# Checkpoint traffic, and payments that wait for a checkpoint

Code: `internal/checkpoint`, `internal/agreement/aggregate.go`, `internal/broadcast/layout.go`, `internal/replica/epoch.go`.

All figures are single runs of the simulator with 8 validators to a machine, continental links, 1,472-byte datagrams and an 80 ms tick.
*Reduced* means `--reduced`, with 1 million wallets. Differences below about 15 ms are noise.

## The bursts

**Problem.** Each checkpoint broadcast about 4,400 signatures, with parity for 39% failed relays. The reduced run hid that, because its payloads
are an eighth as large. We counted the datagrams through each machine's queue, in both directions, with 2,000 idle validators and no faults:

| | Before | After |
|---|---|---|
| Shards that a validator sends, per second | 221 | 109 |
| Most shards in 10 ms: median machine; worst | 829; 1,451 | 554; 1,030 |
| Most shards in 80 ms | 3,447; 5,152 | 1,942; 3,154 |
| Most reports and votes in 80 ms, at a leader's machine | 1,989 | 1,990 |

At 15,000 payments/s all other traffic is about 4,500 datagrams in 80 ms. Lease renewals add 960 to 1,800 small datagrams in one tick, which is under a
third of the shards per epoch and far fewer bytes. We left them. Polls and pulls were zero. The simulator has no path probes.

| Option | Shard load | p50 / p99, reduced, 15,000/s, no faults | Result |
|---|---|---|---|
| As before | 2 | 924 / 1,090 ms | |
| Half-aggregated proposals and locks, and parity by the silent share | 1 | 880 / 1,021 ms | Chosen |
| Also the leader spreads each payload over three ticks | 1 | 873 / 1,005 ms | Not kept |
| Shards that cost nothing | 0 | 865 / 986 ms | The bound for any further work |

The first and the last row scale the cost of the second row's shards. Half-aggregation alone was measured with a fifth silent, where the parity stays
at 39%: the p99 fell from 1,161 to 1,127 ms, with a bound of 1,066 ms. A smaller status encoding arrived between those two runs.

- **Pacing** made each checkpoint 90 ms longer without faults. With faulty relays a receiver needs the last third too, which is by calculation up to 480 ms
  of a 1.5 s view timeout. The leader's vote requests would also have to wait, or 1,600 validators pull the envelope. That was too much for 16 ms.
- **The commit certificate** is now 45% of the bytes. Receipts and released SDKs need its whole signatures.
- **Riding in statuses** was not built: about 200 spare bytes in each of 196 datagrams need 7 ticks or more for one checkpoint's shards.
- **Rarer checkpoints** were not tried. Far more than 1% of the payments would still overlap one, so only the median could gain.
- **Parity** covers a fifth *plus* the silent share, and not the larger of the two, because a liar can send statuses and relay nothing.
  A first version used 39% from view 1. But view 1 usually follows a faulty leader, and already has the largest envelope, so each view now adds 5%.

A reduced run sends 30 shards a second, where 2,000 validators send 109. So it now charges each shard four times, half the ratio of the sizes.

**Faulty leaders.** Each of the three scheduled leaders could have two envelopes of about 1 MB relayed in every epoch. Now only the leader of the timer view can, and only one.
A reduced run with `large-envelopes` at 8,000/s showed no change (p99 1,030 ms in both), so the gain is a bound and not a measurement.
We kept the size limit: its 256 bytes a report are what honest reports need while a batcher sends private forks.

## With 30% cut off

**Problem.** The rounds stall, so a payment that just misses an epoch waits for two grace periods and two agreements of about 0.55 s each.
The figures are p50 / p99 in ms of the payments from 5 s after the cut, at all terminals. Reduced, 4,000 payments/s:

| Change | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 1,877 / 3,886, with one dead leader. Other seconds had a p99 of about 2,140 | | |
| No switch delay, a grace period of 200 ms, outcomes at once, and view 1 first if the last proposal lacks the leader | 1,457 / 2,041 | 1,451 / 2,105 | 1,682 / 5,170 |
| Also a round in every tick (not kept) | 1,463 / 2,041 | | |
| Half the timeout until an envelope arrives | | 1,463 / 2,104 | 1,487 / 2,267 |

In seed 3 the first four leaders were cut off, and the first checkpoint came after 9.0 s; with the last change after 5.4 s.
The last row has only the first 8 to 10 s of the cut. With 2,000 validators, 50,000 wallets and 500 payments/s, the second row gave 1,441 / 2,078.

Batchers could stop at the lock, so that the freeze needs no grace period at all. That would save about 250 ms, but voids
can enter only the closing epoch, and would never get a vote.

**At 15,000 payments/s the target of 2 s is missed.** The p99 was 7.5 s. Our first guess was that the last batches miss the freeze. That was wrong: 340 ms of grace and a round in
every tick changed nothing, and nearly every batch was eligible. The slow 4% belong to frequent payers, whose chains fall seconds behind after one gap.
A payer's [window](admission.md) counts final payments since the checkpoint, and with stalled rounds there are none. So the payments behind the gap stayed in their backoff.

| Option, seed 1, 11 to 13 s of the cut | p50 / p90 / p99 from 5 s, ms | Result |
|---|---|---|
| As before | 1,873 / 2,500 / 7,498 | |
| Live entries widen the window | 2,059 / 2,702 / 10,865 | Worse, probably because entries that overtake their predecessor's epoch are left out |
| No backoff while the chain grows | 1,818 / 2,312 / 4,782 | Not kept: one slow chain would make any number of payments repeat their forwards |
| No backoff within twice the length of the run | 1,979 / 2,497 / 5,166 | Chosen. The p99 of a second falls from 7.5 to 4.2 s within 10 s |

Checkpoints take about 1.1 s at this rate. Epochs held up to half more entries than payments, so retries are a further cost. We did not look into that.

## Split votes

**Problem.** Only a checkpoint settles a coin whose votes are split, and it could take two epochs of 2.2 s. Now a validator that sees such a coin freezes as soon
as the closing epoch's batches are decided, from 750 ms on. Epochs then took 1.7 s.

| Reduced, seed 2, one faulty batcher | Double spends, p99 | Ordinary, p99 | Coins left to a checkpoint |
|---|---|---|---|
| `losing-side --split worst`, 2,000/s, 5% double spends | 3,943 to 3,392 ms | 1,157 to 1,136 ms | 60 to 103 of 1,275 |
| `mixed-basic`, 15,000/s, 1% | 1,284 to 1,312 ms | 1,388 to 1,395 ms | 1 to 1 of 1,342 |

That misses 3 s. An epoch cannot be shorter than the switch delay, a payment's rounds and an agreement, or ordinary payments fall to the checkpoint too.
A faulty leader adds a view timeout to that.

## A fifth fails at peak

Reduced, 15,000/s, down for 8 s. Catch-up raised the p99 of one second from about 1,060 to 1,220-1,280 ms, so we did not pace it.

| Fault | p99 of the worst 10 s |
|---|---|
| `kill` | 1,459 ms |
| `crash` (power loss) | 5,493 ms |

The gateways' own stages stay below 0.8 s each. After a power loss, a dead gateway does not refuse connections, so a fifth of the terminals need a hedge, about 1.1 s.
Those that took up to 10 s mostly had two or more dead gateways near the top of their list, and probably used up their hedge budget. Hedging past overdue gateways changed nothing
with 80 validators, where that tail did not appear either.

## The cut at 15,000 payments/s

**Problem.** With 2,000 real validators, the p99 of a second was 3.5 to 6.2 s from 5 s after the cut. A trace of a reduced run showed four causes.

- Epochs held up to half more entries than payments. Gateways retried and terminals hedged, and the lanes that remained were full, so batchers dropped forwards.
- Rounds waited two ticks for answers that could not come, and so did the shards.
- 137 of 196 members are 70%, so half of the majority still had alpha members, and took 2 s to see the stall.
- The other half had no confirmed sample, and polled every validator: 780 requests and 405 replies a second in the real run.

Each row below removes one change from the result. Reduced, seed 1, one run each; p99 in ms of the attested payments that start in one second.

| Without | Third second after the cut | Fifth | Worst from 5 s | Datagrams/s |
|---|---|---|---|---|
| Nothing | 2,683 | 1,976 | 1,993 | 2,829 |
| No second entry while the rounds stall | 4,037 | 2,994 | 2,100 | 3,140 |
| A stall after 1.2 s with a quarter of the sample silent | 3,777 | 2,201 | 2,105 | 2,943 |
| A round in every tick | 3,125 | 2,101 | 2,108 | 2,759 |
| [Substitutes](lane-balance.md) for unbalanced lanes | 3,061 | 2,104 | 2,146 | 2,868 |
| No delay before a frozen validator requests a batch | 2,579 | 2,039 | 2,019 | 2,819 |

Before all of them, the worst second from 5 s had 4,547 ms with this seed and 3,456 ms with seed 2. Seeds 2 and 3 now have 1,886 and 2,023 ms.
The last row is within the noise. So was asking three reporters at once for a chain that the leader lacks, which we did not keep.

**The polls.** A certificate whose proposal holds a validator's own report proves that a quorum has voted since that report, which is what a poll shows. The minority
no longer polls either, which delays the first readiness of a new network by about 0.6 s. Poll replies in a reduced run fell from 35 to 15 a second with the first change alone.
Polls grow with the validator count, so a reduced run shows an eighth of their cost.

**What remains.** A payment can wait for two checkpoints of about 0.85 s, of which 0.27 s are the grace period. With 2,000 real validators a checkpoint takes longer,
so we expect a p99 above 2 s there. The statuses stay, because they carry the batches.
