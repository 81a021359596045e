# Benchmarks before the fast path

These were the manual's figures before [batches moved into the statuses](fast-path.md). Their `mixed` is now `mixed-basic`.

Latency runs from a payment's scheduled time to its verified outcome at the terminal. Load is open loop, with skewed payers and
payees, and a valid payment that never becomes final counts as infinitely slow. Each row is one run. The summaries are in
[`results/earlier/before-fast-path/`](../results/earlier/before-fast-path).

## 96 and 288 validator processes

48 machines for validators and 8 for load, each with 8 virtual Zen 5 cores. Continental geography, 16 million wallets, 4,400-byte datagrams, default timing, commit 083f66d.
The commands are those for [many hosts](../docs/reference/lab.md#many-hosts), from `voltra-lab fleet prepare --validators N --wallets 16000000 --datagram-bytes 4400 --peak-rate R`,
with R of 20,000 for [`schedule-machines-15000.json`](../results/earlier/before-fast-path/schedule-machines-15000.json) and 60,000 for [`schedule-machines-60000.json`](../results/earlier/before-fast-path/schedule-machines-60000.json).
Each machine first wrote to 10 GiB of its memory, because the first write to a page of a new virtual machine took about 20 us.
The 288 validators ran only `mixed`, at commit fb8235b and without that step. `mixed` means that a fifth lies, and 1% are evenly split double spends. Cores and traffic are the mean of the honest validators.

| Validators | Payments/s | Faults | Length | p50 | p99 | Worst 10 s p99 | Cores | MB/s |
|---|---|---|---|---|---|---|---|---|
| 96 | 15,000 | none | 15 s | 315 ms | 479 ms | 499 ms | 0.36 | 4.3 |
| 96 | 15,000 | `silent` | 15 s | 321 ms | 388 ms | 392 ms | 0.40 | 4.3 |
| 96 | 15,000 | `mixed` | 15 s | 333 ms | 414 ms | 429 ms | 0.51 | 6.3 |
| 288 | 15,000 | `mixed` | 20 s | 482 ms | 597 ms | 598 ms | 0.42 | 5.3 |
| 96 | 60,000 | none | 30 s | 338 ms | 420 ms | 431 ms | 0.90 | 13.2 |
| 96 | 60,000 | `silent` | 40 s | 387 ms | 473 ms | 485 ms | 1.01 | 14.1 |
| 96 | 60,000 | `mixed` | 20 s | 380 ms | 906 ms | 1,472 ms | 1.23 | 17.5 |

- **No run had a safety violation.** Double spends had a p99 of 751, 667 and 791 ms in the three `mixed` runs. The mean resident memory stayed under 1.6 GiB.
- **In the `mixed` runs 5, 138 and 11 valid payments did not become final,** of 0.2, 0.3 and 1.2 million. Two lying gateways can [decline a terminal's payment](../docs/reference/clients.md#failover), and the payer's later ones then wait behind it.
  That was the cause with 288 validators, before the SDKs limited it to two in a row. Four of the 11 were declined; the others were not traced.
- **CPU time depends on the machine.** The busiest validator of a run used up to 1.5 times the mean. In a run of 64 validators, one to a machine, it ranged from about 0.2 to 0.6 core at 15,000/s, and hosts withheld up to 38% of the processor time.
  Some runs with less processor per validator missed a p99 of 1 s at 60,000/s; [the journal](cpu.md#third-pass) has them all.

**Size the genesis caps for the machines.** Gateways answer 429 when the lanes are full or their [processors are saturated](../docs/reference/api.md#saturated-processors). A rejection still costs
processor time, so at twice the processors' capacity terminals' retries can take all of it.

## 2,000 simulated validators

The simulator runs the production logic without contention for processors or links. These runs have the protocol code of commit ff85ab3, with 1 million wallets, 15,000 payments/s and the default tick of 60 ms.
A faulty mode has 400 faulty validators. Four of them start as batchers with seed 4, none with seed 5, and two with the other seeds.

```sh
voltra-lab simulate --validators 2000 --wallets 1000000 --rate 15000 --seconds 5 --warm-up 6s --timeout 10s \
  --double-spend-percent 1 --datagram-bytes 4400 --seed 4 FLAGS
```

| Flags | p50 | p99 | Double spends, p99 | Datagrams/s, sent / received | MB/s, sent / received |
|---|---|---|---|---|---|
| none | 446 ms | 496 ms | 492 ms | 5,146 / 5,146 | 4.30 / 4.30 |
| `--faulty silent` | 467 ms | 551 ms | 546 ms | 4,636 / 4,396 | 4.22 / 3.53 |
| `--faulty silent --tick 50ms --batch-interval 50ms` | 424 ms | 490 ms | 487 ms | 5,272 / 5,026 | 4.44 / 3.74 |
| `--faulty losing-side` | 488 ms | 583 ms | 655 ms | 5,410 / 5,310 | 4.61 / 4.54 |
| `--faulty losing-side --seed 5` | 467 ms | 521 ms | 582 ms | 5,301 / 5,207 | 5.06 / 4.85 |
| `--faulty losing-side --seed 6` | 476 ms | 552 ms | 598 ms | 5,369 / 5,269 | 4.66 / 4.66 |
| `--faulty losing-side --seed 7` | 478 ms | 553 ms | 597 ms | 5,398 / 5,299 | 4.67 / 4.68 |
| `--faulty mixed`, in which a batcher floods | 499 ms | 584 ms | 600 ms | 6,241 / 6,064 | 6.65 / 6.19 |
| `--faulty silent --geography worldwide --warm-up 10s --seconds 3` | 1,317 ms | 1,480 ms | 1,464 ms | 4,757 / 4,456 | 5.43 / 4.58 |
| `--faulty mixed --geography worldwide --warm-up 8s --seconds 3 --seed 2` | 1,167 ms | 1,326 ms | 1,260 ms | 5,895 / 5,800 | 7.42 / 7.17 |

Traffic is the mean of the honest validators. Without faults, statuses are 3,390 of the datagrams, attestations and their requests 860, and shards 850; a silent fifth asks for no statuses.
Shards are three quarters of the bytes, about 2.2 times the payments' size. A tick of 50 ms saves about 45 ms, and exceeds the budget of 5,500 datagrams/s unless a fifth is silent.
Two continental runs exceed the budget of 4.7 MB/s. With seed 5 the liars send rivals to every honest lane, which enlarges the statuses. A flooder adds a full lane to the load.

| Other flags, with `--warm-up 4s`, at ca07d5a | Result |
|---|---|
| `--faulty echo --split worst --rate 500 --double-spend-percent 10 --seconds 6` | Ordinary p99 682 ms. Double spends show `contested` at p99 373 ms, and have an outcome at p99 3,895 ms |
| `--faulty losing-side --validators 500 --double-spend-percent 50`, two faulty batchers | Ordinary p99 432 ms, double spends p99 3,635 ms, 12.3 MB/s |

## 2,000 validator processes

These runs are of commit da8765a, with wire version 2. They have not been repeated with the present broadcast, status counting and attestation requests.

| Condition | Value |
|---|---|
| Machines | 250 virtual machines with 8 validators each, and 6 for load. Each has 8 AMD EPYC cores and 32 GiB. Their traffic passes through a tunnel that uses their own cores. Speeds differ between machines by up to a factor of 2. Most clocks agree within 7 ms |
| Network | Delay, jitter and loss of `geography/`, emulated in the processes, on top of the tunnel's own delay. Datagrams of up to 8,000 bytes, and shards of up to 4,400 |
| Size | 40 million wallets, k=196, alpha=137, beta=5, 8 lanes |
| Commands | `voltra-lab fleet prepare --validators 2000 --wallets 40000000 --peak-rate 20000 --datagram-bytes 8000`, then [`schedule-target.json`](../results/earlier/before-fast-path/schedule-target.json) |
| Timing | The tick and the batch interval are longer than that commit's default of 50 ms, to fit the tunnel |

The runs follow each other on one network, for 60 s each. `mixed` means 400 liars and 1% evenly split double spends.

| Run | Payments/s | Tick | p50 | p99 | Double spends, p99 | Cores | Datagrams/s | MB/s |
|---|---|---|---|---|---|---|---|---|
| `mixed-tick100` | 15,000 | 100 ms | 1,175 ms | 1,761 ms | 4,386 ms | 0.38 | 3,835 | 5.4 |
| `mixed`, in which a batcher floods | 15,000 | 70 ms | 1,802 ms | 4,595 ms | 14,097 ms | 0.52 | 3,565 | 7.0 |
| `mixed-10000` | 10,000 | 70 ms | 999 ms | 1,203 ms | 1,226 ms | 0.35 | 3,852 | 4.8 |
| `mixed-5000` | 5,000 | 60 ms | 865 ms | 1,056 ms | 1,144 ms | 0.31 | 3,680 | 3.5 |
| `mixed-worldwide` | 15,000 | 100 ms | 2,121 ms | 2,366 ms | 2,435 ms | 0.37 | 2,622 | 5.5 |
| `mixed-worldwide-7500` | 7,500 | 50 ms | 1,560 ms | 1,761 ms | 2,092 ms | 0.31 | 3,167 | 3.8 |
| `no-faults` | 15,000 | 70 ms | 878 ms | 1,150 ms | | 0.34 | 4,683 | 5.0 |
| `silent`: 400 | 15,000 | 70 ms | 875 ms | 1,300 ms | | 0.34 | 4,221 | 4.9 |
| `crash`: 400 at 30 s | 15,000 | 80 ms | 850 ms | 1,512 ms | | 0.33 | 4,312 | 4.9 |
| `erase`: 20 disks at 5 s | 15,000 | 80 ms | 860 ms | 1,135 ms | | 0.33 | 4,449 | 4.9 |
| `partition`: 30% cut off from 5 to 25 s | 10,000 | 80 ms | 818 ms | 3,808 ms | | 0.27 | 3,367 | 3.8 |
| `ramp`, no faults | 15,000 to 30,000 | 100 ms | 1,168 ms | 4,402 ms | | 0.39 | 4,552 | 6.0 |
| `mixed-1000-validators`: 1,000 validators, 200 liars | 15,000 | 70 ms | 647 ms | 911 ms | 1,063 ms | 0.43 | 5,440 | 6.0 |

Cores and traffic are what one honest validator uses and sends. Mean resident memory was 2.2 to 2.4 GiB, shared pages included, and the highest 2.8 GiB.
At the median, attestations added 47 ms with 1,000 validators and 89 ms with 2,000.

- **Safety.** No run had a violation. The check covers every outcome and the honest validators' snapshot roots, and looks up
  about 240,000 payments again after each run. The records of two machines are missing for the last two rows.
- **The target of a p99 of 1 s at 15,000/s with liars** is met with 1,000 validators on the same machines, four to each (k=169, alpha=118, beta=5).
  With 2,000 no run met it. The worldwide target of 2 s is met at 7,500/s.
- **The limit is the machines' network.** A UDP echo between two machines, without Voltra's code or the emulated delay, takes 4 ms when they are idle.
  During `mixed-10000` and `erase` it took 36 to 52 ms at the median, and 65 to 92 ms at the 87th percentile, for which a round waits when a fifth is faulty.
  That about doubles each of a payment's ten hops. The median machine used half to three quarters of its processor.
  The echo program is not in this repository.
- **A flooding batcher** fills its lane with rivals. In `mixed`, which had 21,902 contested coins where the workload makes 9,000, that overloaded
  the machines, and 86 of 909,000 payments had no outcome within 15 s. Batchers rotate, so which run gets a flooder is chance.
- **Ramp.** Every payment became final. The p99 of the 10 s windows was 1.1, 1.1, 2.2, 1.4, 3.5 and 5.9 s. The last one within 2 s carried 23,700 payments/s.
  Near the end one load machine also fell behind its schedule.
- **Crash.** The worst 10 s window had a p99 of 1,646 ms. The 400 voted again 11 s after their restart, at the median.
- **Partition.** The cut leaves too few validators for the rounds, so checkpoints finalize the payments. From 5 s after it, the p99 of a second was 2.2 to 4.3 s.
- **Catch-up.** The erased validators voted again after 30 s at the median, and 19 of 20 within their run. In three runs one validator was behind at the end,
  each on a machine whose host withheld a fifth or more of its processor time. None was at the end of the next run.

![Latency distribution](../results/earlier/before-fast-path/latency-distribution.svg)
![p99 over time](../results/earlier/before-fast-path/latency-over-time.svg)

### Published results

| System | Validators | Network | Faults | Payments/s | Latency |
|---|---|---|---|---|---|
| Voltra | 2,000, eight to a machine | Worldwide | 400 liars | 15,000 | 2.12 s median |
| Voltra | 2,000, eight to a machine | Worldwide | 400 liars | 7,500 | 1.56 s median |
| Voltra | 2,000, eight to a machine | Continental | 400 liars | 15,000 | 1.18 and 1.80 s median |
| Avalanche paper | 2,000 | Worldwide | | 3,400 | 1.35 s median |
| Red Belly | 1,000 machines | Worldwide | | 30,000 | 3 s |

On the worldwide geography Voltra carried 2.2 to 4.4 times the Avalanche figure, with liars, at a higher latency. The continental row has much
shorter delays than the published runs, so it is not comparable with them. Voltra's latency includes the terminal's link and the verification of
attestations. The published figures are quoted, not reproduced.

## Cost

Real processes, in alternating runs on a 32-core AMD EPYC without AVX-512 IFMA, where signatures cost about four times as much, with
`voltra-lab bench --validators 20 --wallets 1000000 --seconds 12 FLAGS`:

| Flags | Commit | Cores per validator | p99 |
|---|---|---|---|
| `--rate 8000`, four runs each | 69373b2, the [baseline](baseline.md) | 0.61 to 0.68 | 354 to 364 ms |
| | ff85ab3 | 0.33 to 0.52 | 327 to 348 ms |
| `--rate 15000 --faulty mixed --double-spend-percent 1`, three runs each | ff79f8b | 0.66 to 0.73 | 368 to 392 ms |
| | ff85ab3 | 0.67 to 0.70 | 349 to 357 ms |

On a shared 32-core Zen 5 with IFMA, `voltra-lab bench --validators 40 --wallets 1000000 --rate 15000 --seconds 12 --datagram-bytes 4400` at 083f66d took 0.35 to 0.36 core in three runs with `--faulty silent`,
and 0.36 to 0.42 with `--faulty mixed --double-spend-percent 1`. The figure depends on the host: [at another time](cpu.md#the-machine-matters-more-than-any-change), ff79f8b took 0.16 and 0.18,
and [while it was slower](cpu.md#a-slow-host) 2acd409 took 0.52 to 0.56 with `mixed`, at a p99 of 0.7 to 3.1 s.
Every validator verifies and executes every payment at any size. A submission costs its gateway about 110 us more ([method](api-cost.md)), so each validator of a small network needs more CPU.
At the median, attestations add 14 to 24 ms with 96 validators and 30 ms with 288. [operations.md](../docs/operations.md) has the cost of an idle validator.

## 2,000 validators with AVX2 only, at 583932b

This run had 250 machines for validators and 6 for load, no checkouts, seed 3 and continental delays. [`full-avx2-583932b.jsonl`](../results/earlier/full-avx2-583932b.jsonl) has its summaries. The liars are those of [`mixed`](../docs/reference/adversaries.md), and times are in ms.

| Phase, in order | Length | p50 | p99 | No outcome | Load machines' lag, p99 |
|---|---|---|---|---|---|
| No faults, half the load | 4 s | 838 | 1,064 | 0 | 23 |
| 400 liars, with a flooding batcher | 18 s | 4,660 | infinite | 22% | 1,300 |
| 400 liars, no attestations | 10 s | 3,571 | infinite | 1.7% | 4 |
| 400 liars | 12 s | infinite | infinite | 52% | 30 |
| No faults, no attestations, tick of 55 ms | 6 s | 3,062 | infinite | 2.6% | 4 |
| No faults, no attestations | 6 s | 871 | 1,383 | 0 | 19 |
| No faults, a quarter of the payers first read their account | 8 s | 2,452 | 5,885 | 0.1% | 700 |
| No faults, a till waits for each payment | 8 s | infinite | infinite | 64% | 2,100 |
| 30% cut off | 14 s | infinite | infinite | 64% | 1,600 |

- The phases ran once, on one network, and each inherited the backlog of the one before it.
- Where the lag is over a second, the row also measures the load machines.
- The first phase has half the load because three of the six load machines missed the start.
- The validators were unchanged, but the load generator had a patch for the phases without attestations and with reads.
- An honest validator used 0.45 to 0.62 cores on average, and the busiest machine was at 92 to 97% of its processors.
- The checker found no safety violation. In the last phase it compared the snapshot roots, but looked up no outcome again.
