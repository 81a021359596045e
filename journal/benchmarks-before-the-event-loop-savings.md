# Benchmarks of 8b93da2 and 2a59f4e5

These were the manual's figures before the [savings in the event loop](event-loop-costs.md). The summaries of 8b93da2 are in [`results/earlier/at-8b93da2/`](../results/earlier/at-8b93da2).

## 2,000 validator processes

**The target, a p99 of 1 s with liars, is not met, and the latest run congested.** There are figures for two kinds of machine, from different commits, so their difference does not show a regression.
The run with IFMA is of an earlier version, and had no checkouts.

| Condition | Value |
|---|---|
| Machines | 256 virtual machines, with about 8 validators on each that carries no load generator. Each has 8 AMD EPYC cores and 32 GiB. Their traffic passes through a tunnel that uses their own cores |
| Network | Delay, jitter and loss of `geography/`, emulated in the processes, on top of the tunnel's own delay |
| Settings | The defaults: 1,472-byte datagrams, a tick of 80 ms, k=196, alpha=137, beta=5, 8 lanes |
| Load | 40 million wallets, 15,000 payments/s, a timeout of 8 s. With liars, 1% are evenly split double spends |
| Commands | Those for [many hosts](../docs/reference/lab.md#many-hosts), with `fleet prepare --validators 2000 --wallets 40000000 FLAGS` |

### Machines with AVX2 only

This is the latest run, at commit 2a59f4e5, with continental delays and [checkouts](../docs/reference/lab.md): each payment makes the requests of a newly opened wallet, and a till waits for it.
The validators had 240 machines, and the load 16. [`full-avx2-2a59f4e5.jsonl`](../results/earlier/full-avx2-2a59f4e5.jsonl) has the summaries. The liars are those of [`mixed`](../docs/reference/adversaries.md).

| Schedule and seed | Phase, in order | Length | p50 | No outcome | Longest checkpoint | Cores | Load machines' lag, p99 |
|---|---|---|---|---|---|---|---|
| [`checkout-faults`](../schedules/checkout-faults.json), 3 | 400 liars | 30 s | infinite | **98%** | 26 s | 0.60 | 0.4 s |
| | No faults | 10 s | infinite | **87%** | 13 s | 0.59 | 0.8 s |
| | 30% cut off | 22 s | infinite | **99%** | 10 s | 0.41 | 0.1 s |
| | 400 crash | 20 s | 2.3 s | **14%** | 6 s | 0.57 | 0.1 s |
| [`checkout-liars`](../schedules/checkout-liars.json), 2 | 400 liars, with a flooding batcher | 30 s | infinite | **97%** | 17 s | 0.59 | 9.1 s |

- Each schedule ran once, on a new network. Each phase inherited the backlog of the one before it, so the second row does not show a network that never had a fault.
- The congestion began within 7 s of the step from no load to 15,000 payments/s. The busiest machine was at 93 to 98% of its processors.
- The checker found no safety violation. After the last two rows it compared the snapshot roots, but looked up no outcome again, and some lookups of the second row failed.

### Machines with AVX-512 IFMA

The validators had 250 machines, and the load 6. Each machine first wrote to its memory, because the first write to a page of a new virtual machine takes about 20 us. Clocks were set with `fleet clock --set`; the p99 of the offsets was 2 to 7 ms.

Each schedule ran once at commit 8b93da2, on a new network. All but the ramp begin with a phase without faults, because liars on a new network gave a p99 of 4 s or more in two trials, for an unknown cause. The genesis has the default caps: `--peak-rate 15000`, or 25000 for the ramp.

| Schedule | Flags | Faulty batchers in the genesis | Runs |
|---|---|---|---|
| [`liars-and-partition`](../schedules/liars-and-partition.json) | `--seed 1 --run-id 31` | 1 | `mixed-1`, `mixed-basic`, `tills`, `partition` |
| [`liars-and-crash`](../schedules/liars-and-crash.json) | `--seed 2 --run-id 32` | 4 | `mixed-2`, `crash` |
| [`liars-with-flooder`](../schedules/liars-with-flooder.json), then [`power-loss`](../schedules/power-loss.json) | `--seed 3 --run-id 46` | 1, which floods | `mixed-3`, `power-loss` |
| [`worldwide`](../schedules/worldwide.json) | `--seed 1 --run-id 34`, and `fleet start --geography worldwide` | | `mixed-worldwide` |
| [`ramp`](../schedules/ramp.json) | `--seed 1 --run-id 35` | | `ramp` |

In [`mixed-basic`](../docs/reference/adversaries.md), 400 validators lie, stall and censor. In `mixed` they also run six attacks on the network. They start 8 s before the measured period of `mixed-1` and `mixed-2`,
by when checkpoints can have replaced their batchers, and 3 s before that of `mixed-3`.
Cores and traffic are what one honest validator uses and sends. Echo is a UDP round trip between two machines, without Voltra's protocol or the emulated delay.
Times are in ms.

| Run | Length | p50 | p99 | Target | Double spends, p99 | No outcome | Cores | Datagrams/s | MB/s | Echo, p50 / p87 |
|---|---|---|---|---|---|---|---|---|---|---|
| No faults, three networks | 3 s | 792 to 852 | 959 to 1,071 | | | 0 | 0.36 to 0.42 | 3,321 to 3,517 | 2.6 | 44 to 48 / 72 to 80 |
| `mixed-1` | 25 s | 928 | **1,251** | 1,000 | 1,282 | 0 | 0.40 | 3,428 | 3.2 | 46 / 76 |
| `mixed-2` | 25 s | 896 | **1,117** | 1,000 | 1,270 | 0 | 0.39 | 3,388 | 3.2 | 45 / 75 |
| `mixed-3`: a batcher floods | 25 s | 4,260 | **infinite** | 1,000 | infinite | 23% | 0.41 | 3,996 | 3.6 | 48 / 89 |
| `mixed-basic` | 10 s | 898 | **1,234** | 1,000 | 1,242 | 0 | 0.40 | 3,465 | 3.2 | 42 / 73 |
| `tills`: `mixed`, and a waiting till for 10% | 8 s | 1,665 | **4,619** | 1,000 | 3,255 | 0.006% | 0.45 | 4,117 | 3.7 | 52 / 90 |
| No faults, worldwide | 3 s | 1,398 | 1,602 | | | 0 | 0.33 | 2,718 | 2.5 | 26 / 50 |
| `mixed-worldwide` | 14 s | 1,789 | **3,334** | 2,000 | 2,187 | 0 | 0.38 | 3,004 | 2.9 | 28 / 57 |
| `crash`: 400 at 3 s, for 7 s | 20 s | 923 | 2,022 | See below | | 0 | 0.40 | 3,344 | 2.5 | 40 / 77 |
| `power-loss`: 50 machines, for 5 s | 25 s | 852 | 1,118 | See below | 1,160 | 0 | 0.36 | 3,388 | 2.7 | |
| `partition`: 30% cut off from 2 s | 15 s | 2,612 | 6,071 | See below | | 0.02% | 0.30 | 3,697 | 2.5 | 29 / 62 |
| `ramp`: 15,000 to 60,000/s, no faults | 24 s | infinite | infinite | See below | | 68% | 0.41 | 4,684 | 3.5 | 72 / 120 |

"No outcome" counts valid payments. Mean resident memory was 2.2 to 2.3 GiB, shared pages included.

- **The target of 1 s with liars is not met.** Those for power loss, and for double spends in `mixed-1`, `mixed-2` and `mixed-basic`, are.
- **Safety.** No run had a violation. The check covers every outcome and the honest validators' snapshot roots, and looks up at least 20,000 payments again
  after each run. In `ramp`, some of those lookups failed. Three networks lack the records of two or three validator machines.
- **The limit is the machines' network.** A round waits for the echo's 87th percentile when a fifth is faulty. [The journal](full-scale.md#a-probe-of-the-machines) has a probe of the machines alone.
  In `mixed-2` the medians are 288 ms from admission to an entry, 442 ms for the five rounds, and 83 ms for the attestations.
- **These machines have a congested state,** which `mixed-3` and `tills` reached. Rounds take 137 ms, shards need a second datagram, and retries and hedges keep the load up.
  In `mixed-3`, gateways also declined half a million submissions, and each decline blocks its payer's later payments.
- **Tills.** A till had its outcome 1 ms after the customer at the median, and 317 ms at the p99, against a target of 300.
- **Crash.** The worst 10 s window had a p99 of 2,105 ms, against a target of 1,500. Half of the 400 voted again 12.5 s after their start, and 15 did not yet at the end.
- **Power loss.** The worst 10 s window had a p99 of 1,152 ms, against a target of 1,500. The 50 machines have no records of that run. In the next one, all 2,000 validators voted and their roots agreed.
- **Partition.** The cut leaves too few validators for the rounds, so checkpoints finalize the payments. From 5 s after it, the p99 of a second fell from 4.1 to 2.5 s, against a target of 2. Four validators did not vote yet at the end.
- **Ramp.** The p99 of a second stayed under 2 s up to 21,000/s, against a target of 30,000. Beyond that the rounds finalized about 15,000/s, mostly too late for their terminals. The load machines fell 3.7 s behind at the p99.

![Latency distribution](../results/earlier/at-8b93da2/latency-distribution.svg)
![p99 over time](../results/earlier/at-8b93da2/latency-over-time.svg)

### Published results

| System | Validators | Network | Faults | Payments/s | Latency |
|---|---|---|---|---|---|
| Voltra, `mixed-worldwide`, with IFMA | 2,000, eight to a machine | Worldwide | 400 liars | 15,000 | 1.79 s median |
| Avalanche paper | 2,000 | Worldwide | | 3,400 | 1.35 s median |
| Red Belly | 1,000 machines | Worldwide | | 30,000 | 3 s |

Voltra carried 4.4 times the Avalanche figure, with liars, at a higher latency. The continental runs have much
shorter delays than the published ones, so they are not comparable. Voltra's latency includes the terminal's link and the verification of
attestations. The published figures are quoted, not reproduced. The [simulator](../docs/reference/simulator.md#processors) reaches the congested state but mostly understates it, so it cannot replace these runs.

## 512 validator processes

This run had 64 machines of the same kind with AVX-512 IFMA, 12 more for load, 40 million wallets, continental delays and checkouts. Its build had the longer first retry timeout, which the latest run of 2,000 lacked.
[`checkout-steps`](../schedules/checkout-steps.json) ran once with seed 3; [`validators-512-2a59f4e5.jsonl`](../results/earlier/validators-512-2a59f4e5.jsonl) ends with its summaries. Times are in ms.

| Phase, in order | Payments/s | Length | p50 | p99 | No outcome | Cores | Load machines' lag, p99 |
|---|---|---|---|---|---|---|---|
| No faults, on the new network | 7,500 | 6 s | 709 | 5,200 | 1 payment | 0.41 | 1,247 |
| No faults | 15,000 | 8 s | 1,170 | 2,416 | 0 | 0.51 | 617 |
| A fifth lies (`mixed`) | 7,500 | 8 s | 979 | 2,198 | 0 | 0.42 | 14 |
| The same | 11,250 | 10 s | 1,135 | 2,049 | 0 | 0.47 | 150 |
| The same | 15,000 | 12 s | 3,135 | **infinite** | 3.5% | 0.58 | 1,360 |

A new network that began with the last row's load and liars left 27% without an outcome. No run had a safety violation.
