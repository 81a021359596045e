# Processor costs in the simulator

## Problem

In [one run of 583932b](../results/earlier/full-avx2-583932b.jsonl), 2,000 validators on 250 machines of 8 cores with AVX2 congested under liars: 22% and then 52% of the payments had no outcome in 8 s.
The reduced simulation of that load gave 888 / 1,040 ms (p50 / p99). Its event loop took no time, a job took the same time whatever the backlog, and its report budget was that of 256 validators.

## Design

| Option | Verdict |
|---|---|
| Charge each call's real time | It would follow every change of the code, but no seed would replay. Not built |
| A fixed time for each job, by a validator's speed | Work must grow with the backlog for a loop to close, and slow jobs must take cores from the rounds. Not built |
| **Count units of work, and measure each unit once** | Built. The price is a new measurement when a unit's code changes |

Wrappers around the machine, the keyring, the cache and the ledger do the counting. A memoized result stores its work, so each validator pays for it, whichever computed it.
The loop and each job class is a thread, and a machine divides its cores by weight in every step. Input waits while the loop is busy. A late tick or voting job sets the gateway's backlog flag, as in a node.

A reduced run also gets the budgets of 2,000 validators: 787 bytes of locks for each lane, the upload shares, the checkpoint's retry interval, and attestation requests without entry names.
Each gateway gets the retry and duplicate budgets of the 7.8 that it stands for. The effect of the budgets was not measured by itself.

## Measured costs

All are from Zen 5, with `GODEBUG=cpu.avx512f=off` for AVX2. The machine had a load average of about 140, so the micro-benchmarks are the least of 5 to 15 runs.

| Unit | AVX2 / IFMA, us | Source |
|---|---|---|
| A single signature; a group; each signature in it | 25 / 10; 420 / 55; 6.6 / 1.35 | `BenchmarkVerifyAll` |
| The subgroup check of an attestation | 4.3 / 0.75 | `BenchmarkAllHavePrimeOrder` |
| A payment of a batch | 7.7 / 1.7 | `BenchmarkComputeVerdicts` |
| Executing a payment among 40 million accounts | 2.15 / 1.03 | `BenchmarkCheckpoint`, mean of 8 |
| Signing; 1,000 decoded bytes; 1,000 bytes of a proposal | 12; 2.9; 70 | `BenchmarkSign128`, `BenchmarkReceive`; a line through the origin for `BenchmarkProposal` |
| The event loop: messages, rounds, entries, final payments, reviews; packing | 18 units | Regression on thread time by `--measure-costs`, over 192 s of it in `mixed` with seed 2 and AVX2 |
| A datagram; an HTTP request; storing a payment; collector and allocation for an entry | 16; 185; 0.5; 2.3 | Not measured again: derived from the profiles in [wake-ups.md](wake-ups.md) and [cpu.md](cpu.md#third-pass) |
| 1,000 streamed bytes; a VRF; packing with IFMA | 2; four signatures; 3 a payment | Estimates |

[processor-slack.md](processor-slack.md) later scaled six of these by the ratio of the new code's time to the old, on a Xeon: a datagram is 9.7, and with AVX2 a group 240, a signature in it 4.6,
the subgroup check 3.2, a payment of a batch 5.3 and its execution 1.7. The results below have the earlier values.

IFMA shares the loop's costs with AVX2. The regression times replicas with cold caches, on a busy machine. Its sample is a whole round, because the voter counts statuses some time after their arrival.
So a round's units are collinear: `status` got 0, and `round_byte` 3.6 us. The sum is right, and a single value may not be.

## Fitted values

Three values are fitted: the cores of a machine, the median slowdown, and its spread. The network's queue keeps [its earlier fit](simulator.md#shared-machines).
The targets were the phases `unattested` and `mixed`. Figures are p50 / p99 in ms, or p50 and the share without an outcome. Of the seeds, 3 has a flooding batcher, 2 another faulty one, and 1 and 4 none.

| Cores, slowdown, sigma | `unattested`, seeds 1; 2; 3 | Its cores | `mixed`, seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|---|
| Real | 871 / 1,383 | 0.54 | 52%, after a backlog | | 4,660, 22% | |
| 6.2, 1.4, 0.22 | 843 / 982 | 0.55 | | 1,475 / 2,198 | 2,229, 5% | |
| 6.2, 1.4, 0.35 | 839 / 1,003 | 0.53 | | 1,798 / 3,572 | 3,452, 18% | |
| 6, 1.6, 0.3 | 967 / 1,315; 1,081 / 1,851; 974, 2.6% | 0.59 | 2,725, 0.6% | 2,304 / 7,171 | 6,329, 34% | 3,953, 9% |
| **6, 1.5, 0.3** | 890 / 1,120; 912 / 1,341; 974 / 4,273 | 0.57 | 2,532 / 3,991 | | 5,503, 38% | 2,982, 1.6% |

The first row ran 14 s, with a defect that gave runs of short tasks half a core. 1.6 is nearer in the congested phases, but it leaves payments of `unattested` without an outcome, and its cores are 9% too high.
With 1.5, the rounds of that phase take 93 to 96 ms and a verification 44 to 53, against the real 94 and 49. Seed 3 still has a tail that the real phase lacked; we did not find its cause.

## Results

Each run is commit c5a5c14, whose validators behave as in 583932b, with 1 million wallets, continental delays and 1,472-byte datagrams:

```sh
voltra-lab simulate --reduced --timeout 8s --convergence-timeout 3s --machine-cores 6 --slowdown 1.5 --slowdown-sigma 0.3 FLAGS
```

The short convergence timeout saves time, and so most runs exit with 1. None had a safety violation or a veto. Four runs shared six busy cores, so the CPU time says more than the wall time.

| Phase | `FLAGS` | Real | Simulated | With 1.6 | Cores, real / simulated | Wall, CPU in s |
|---|---|---|---|---|---|---|
| Fit: `unattested` | `--trust-gateways --seconds 8` | 871 / 1,383 | 890 / 1,120 | 967 / 1,315 | 0.54 / 0.56 | 190, 205 |
| Fit: `mixed` | `--faulty mixed --double-spend-percent 1 --seconds 12 --seed 4` | 52% | 2,982, 1.6% | 3,953, 9% | 0.62 / 0.61 | 662, 891 |
| Fit: with a flooder | The same with `--seed 3` | 4,660, 22% | 5,503, 38% | 6,329, 34% | 0.59 / 0.66 | 1,212, 1,757 |
| Half the load | `--rate 7500 --peak-rate 15000` | 838 / 1,064 | 791 / 934 | 802 / 956 | 0.46 / 0.43 | 125, 114 |
| `reads` | `--read-percent 25 --seconds 8` | 2,452 / 5,885 | 1,291 / 2,068 | 1,780 / 3,056 | 0.56 / 0.60 | 294, 271 |
| 30% cut off | `--seconds 14 --fault partition,at=2s,for=12s,targets=30%` | 64% | 82% | 84% | 0.45 / 0.47 | 908, 1,320 |
| Liars without attestations | As `mixed`, with `--seed 2 --seconds 10 --trust-gateways` | 3,571, 1.7% | | 1,513 / 2,475 | 0.61 / 0.59 | 283, 466 |
| Tick of 55 ms | `--trust-gateways --tick 55ms --seconds 6` | 3,062, 2.6% | | 945 / 1,227 | 0.60 / 0.59 | 116, 172 |
| Checkouts | `--checkout --seconds 8` | | 2,156 / 4,644 | 2,462 / 7,408 | - / 0.63 | 364, 466 |
| `mixed` with IFMA | As `mixed`, with `--seed 2 --processor ifma` | | | 1,294 / 1,681 | - / 0.49 | 344, 501 |

The checks were not blind: half the load and `reads` had been run with earlier values. With ranged payments and no account read, checkouts gave 2,042 / 3,524 at 1.6.

- **Real phases inherited a backlog, and simulated ones start empty.** The real `mixed` had 48,000 undecided entries in its first third, and the phases without attestations and with the short tick also followed congested ones.
  That probably explains those three misses. The miss of `reads` is unexplained, but a reduced run sends half as many read polls.
- **The real phase with tills is no reference,** because its load machines lagged by 2 s. Those of the cut and the flooder lagged by over 1 s too.
- **The causes show.** With liars, checkpoints take up to 7 to 11 s (real: 12), two or three views fail, and 2% to 11% of the entries are duplicates. A checkpoint job takes 310 to 560 ms (real: 290 to 690).
  Even `unattested` has a failed view in each seed, so the slowest machines starve their checkpoint thread without any fault.
- **Rounds are too fast in a congestion:** 160 ms, against 200. The model has no wake-up delay, no pauses of the collector and no throttle of the API, and a machine's speed never changes.
- **Not compared:** `ifma`, a run of all 2,000 validators, and the worldwide geography. Without processor costs, the worldwide p99 was [42% too low](full-scale.md#fifth-attempt).
