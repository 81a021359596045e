# Benchmarks of the first fast path

These were the manual's figures at 8f14f22, with a tick of 90 ms, on the [same layout](../docs/reference/benchmarks.md#2000-validator-processes). "The previous release" is e5cc682.
The summaries and schedules are in [`results/earlier/first-fast-path/`](../results/earlier/first-fast-path).

## 2,000 validator processes

Each schedule ran once, on a new network, and begins with a phase without faults. In [trial runs](full-scale.md#fourth-attempt),
liars in the first seconds of a new network caused a p99 of 4 s or more.

| Schedule | Flags | Runs |
|---|---|---|
| [`liars-and-ramp`](../results/earlier/first-fast-path/liars-and-ramp.json) | `--seed 1` | `mixed-1`, `mixed-basic`, `ramp` |
| [`liars-and-outages`](../results/earlier/first-fast-path/liars-and-outages.json) | `--seed 2 --peak-rate 20000` | `mixed-2`, `crash`, `partition` |
| [`liars-with-flooder`](../results/earlier/first-fast-path/liars-with-flooder.json) | `--seed 3 --run-id 12 --peak-rate 20000`, with which a flooder has a lane | `mixed-3` |
| [`worldwide`](../results/earlier/first-fast-path/worldwide.json) | `--seed 1 --peak-rate 20000`, and `fleet start --geography worldwide` | `mixed-worldwide` |
| [`liars`](../results/earlier/first-fast-path/liars.json), with the previous release | `--seed 1 --peak-rate 20000` | `mixed-released` |

In [`mixed-basic`](../docs/reference/adversaries.md), 400 validators lie, stall and censor. In `mixed` they also run six attacks on the network.
Cores and traffic are what one honest validator uses and sends. Echo is a UDP round trip between two machines, without Voltra's protocol or the emulated delay.
Times are in ms.

| Run | Length | p50 | p99 | Target | Double spends, p99 | No outcome | Cores | Datagrams/s | MB/s | Echo, p50 / p87 |
|---|---|---|---|---|---|---|---|---|---|---|
| No faults, three networks | 3 s | 796 to 871 | 930 to 1,193 | | | 0 | 0.35 | 3,055 to 3,504 | 2.6 | 33 to 46 / 56 to 74 |
| `mixed-basic` | 15 s | 859 | **1,086** | 1,000 | 1,133 | 0 | 0.37 | 3,296 | 3.0 | 34 / 60 |
| `mixed-released`: the previous release, same faults | 12 s | 7,763 | infinite | | infinite | 47% | 0.38 | 6,826 | 6.2 | 173 / 861 |
| `mixed-1` | 20 s | 1,109 | **1,754** | 1,000 | 1,641 | 0 | 0.41 | 4,281 | 3.3 | 50 / 83 |
| `mixed-2` | 20 s | 957 | **1,686** | 1,000 | 1,703 | 0 | 0.38 | 3,522 | 3.2 | 42 / 73 |
| `mixed-3`: a batcher floods | 20 s | 1,458 | **6,958** | 1,000 | 4,116 | 0.4% | 0.40 | 4,638 | 4.2 | 54 / 92 |
| `mixed-worldwide` | 12 s | 2,069 | **2,957** | 2,000 | 2,701 | 0 | 0.45 | 4,403 | 3.5 | 64 / 97 |
| `crash`: 400 at 3 s, for 7 s | 22 s | 1,013 | 2,081 | See below | | 0 | 0.36 | 3,364 | 2.5 | 33 / 66 |
| `partition`: 30% cut off from 2 s | 17 s | 2,958 | 7,689 | See below | | 0.6% | 0.33 | 4,665 | 2.9 | 32 / 61 |
| `ramp`: 15,000 to 60,000/s, no faults | 24 s | infinite | infinite | See below | | 75% | 0.39 | 5,272 | 4.2 | 64 / 117 |

"No outcome" counts valid payments. Two double spends of `mixed-2` and eight of `mixed-worldwide` also had none. Mean resident memory was 2.2 to 2.3 GiB, shared pages included.

- **No target is met,** except that of 1,500 ms for double spends in `mixed-basic`.
- **Safety.** No run had a violation. The check covers every outcome and the honest validators' snapshot roots, and looks up 32,000 to 41,000 payments again
  after each run. `ramp` and `mixed-released` had no such lookups: no checkpoint came in time, and their load was interrupted, which may add to their payments without an outcome.
  In `mixed-worldwide`, 1,511 lookups failed. Each network lacks the records of one to six validator machines.
- **The limit is the machines' network.** A round waits for the echo's 87th percentile when a fifth is faulty. [The journal](full-scale.md#a-probe-of-the-machines) has a probe of the machines alone.
  In `mixed-basic` the medians are 270 ms from admission to an entry, 429 ms for the five rounds, and 68 ms for the attestations.
- **The attacks add traffic.** A lane that gateways avoid, or that a flooder fills, makes the shards too large for one datagram with the status.
  A forked lane draws checkpoint requests, 0.4 MB/s per validator in `mixed-2` and `mixed-3`.
- **Crash.** The worst 10 s window had a p99 of 2,322 ms, against a target of 1,500. One of the 400 was not voting yet at the end.
- **Partition.** The cut leaves too few validators for the rounds, so checkpoints finalize the payments. From 5 s after it, the p99 of a second was 3.5 to 6.2 s, against a target of 2.
- **Ramp.** The p50 stayed under 1.5 s up to about 29,000/s, and the network then collapsed. Every second had over 1% of payments without an outcome,
  also the first, so the run establishes no rate with a p99 of 2 s. The cause was not traced. The load machines fell 4.9 s behind at the p99.
- **Power loss** has no result at this size, only with [160 validators](#160-validator-processes).

### 160 validator processes

20 machines of 6 cores with 8 validators each, and one for load. 2 million wallets, 5,000 payments/s with 1% double spends, default settings; otherwise as above.
The runs follow each other on one network, with [`small-liars`](../results/earlier/first-fast-path/small-liars.json) and then [`small-power-loss`](../results/earlier/first-fast-path/small-power-loss.json).
The power loss is injected from outside, and `fleet start` restarts the validators. No run had a safety violation or a payment without an outcome.

| Run | Length | p50 | p99 | Worst 10 s p99 | Double spends, p99 | Cores |
|---|---|---|---|---|---|---|
| `mixed`: 32 liars | 20 s | 416 ms | 541 ms | 551 ms | 563 ms | 0.33 |
| `power-loss`: four machines lose their unsynced writes at 11 s, and start again 5 s later | 40 s | 403 ms | 517 ms | 699 ms | 522 ms | 0.30 |
| `after`: no faults | 8 s | 399 ms | 455 ms | 455 ms | 441 ms | 0.29 |

The four machines have no records of `power-loss`. In `after`, all 160 validators voted, and their snapshot roots agreed.
