# What the fast path costs elsewhere

The fast path was designed for 2,000 validators. This compares 0169f71 ("new") with the release e5cc682 ("old") at other sizes and loads,
in three alternating runs each. All use the default timing, the continental geography and 1,472-byte datagrams, on a 32-core AMD EPYC
virtual machine without AVX-512 IFMA. No run had a safety violation.

- **Costs:** 22% more latency at 200 validators, about 30 to 80% more CPU at low load, and worse behaviour when the processors are overloaded.
- **Gains:** 16 to 24% fewer datagrams at 15,000/s and above with up to 96 validators, and 43% fewer with 200.

## Real processes

```sh
voltra-lab bench --seconds 5 --warm-up 3s --audit-limit 5000 FLAGS   # 20 validators, 100,000 wallets
awk 'BEGIN{print "time_ms,payer,payee,amount,group"; for(h=0;h<10;h++)for(c=0;c<500;c++)print h*500+c","c*11+h","c*11+h+1","(h+1)*100000","}' > chains.csv
```

The trace has 500 chains of 10 payments, 500 ms apart, each funded by the previous one. `mixed-basic` is `mixed` in the old version.
Cells list the three runs in order. The host disturbed three of the six passes: the processors waited 199, 22 and 1 s for it in the old
passes, and 470, 2 and 113 s in the new ones. The first new pass reached its timeout before the last case.

| Flags | Version | p50, ms | p99, ms | Cores per validator | Datagrams/s |
|---|---|---|---|---|---|
| `--validators 5 --rate 1000` | old | 264, 265, 263 | 298, 297, 296 | 0.18, 0.22, 0.15 | 503, 505, 503 |
| | new | 263, 261, 261 | 294, 293, 292 | 0.30, 0.23, 0.22 | 498, 492, 501 |
| `--rate 1000` | old | 272, 272, 270 | 323, 323, 314 | 0.18, 0.18, 0.13 | 829, 836, 814 |
| | new | 272, 263, 270 | 325, 316, 322 | 0.31, 0.23, 0.23 | 822, 817, 822 |
| `--rate 15000 --faulty mixed-basic --double-spend-percent 1 --warm-up 6s` | old | 292, 299, 292 | 367, 392, 371 | 0.73, 0.80, 0.64 | 3,558, 3,730, 3,515 |
| | new | **infinite**, 288, 307 | **infinite**, 336, 1,045 | 0.38, 0.83, 0.86 | 1,141, 2,999, 2,931 |
| `--rate 3000 --busy-payer-rate 2000` | old | 289, 286, 284 | 349, 347, 345 | 0.23, 0.22, 0.19 | 1,153, 1,134, 1,144 |
| | new | 401, 277, 290 | 614, 342, 572 | 0.47, 0.32, 0.41 | 1,100, 1,050, 1,117 |
| `--rate 15000 --busy-payee-percent 50` | old | 287, 285, 280 | 347, 331, 325 | 0.71, 0.62, 0.58 | 3,057, 3,095, 3,042 |
| | new | **infinite**, 280, 304 | **infinite**, 325, 388 | 0.25, 0.75, 0.81 | 623, 2,561, 2,560 |
| `--trace chains.csv` | old | 269, 269, 267 | 310, 318, 312 | 0.16, 0.15, 0.14 | 807, 812, 796 |
| | new | 269, 266, 267 | 322, 316, 319 | 0.28, 0.22, 0.25 | 816, 819, 816 |
| `--validators 10 --rate 15000 --ramp-to 30000` | old | 7,062, 290, 289 | 11,505, 364, 363 | 0.54, 1.00, 1.01 | 1,736, 4,206, 4,185 |
| | new | 328, 281, 286 | 9,163, 334, 350 | 0.92, 1.10, 1.15 | 2,306, 3,225, 3,279 |
| `--rate 15000 --faulty crash --seconds 6` | old | 2,482, 289, 288 | 5,744, 415, 368 | 0.65, 0.63, 0.62 | 2,735, 3,302, 3,434 |
| | new | not run, 289, 289 | not run, 429, 368 | not run, 0.75, 0.76 | not run, 2,671, 2,786 |

In the two infinite runs, 0 of 75,329 and 30,707 of 75,210 payments became final, and the generator was 5.4 and 1.5 s behind at its p99.

The cause of the higher CPU time is not established. In one pair of profiles at 1,000/s, batch verification took 0.39 s old and 0.36 s new;
in another, 0.18 and 0.66 s. The event loop's wait and `futex` calls appear among the large items only in the new profiles.

## Overloaded processors

To give both versions the same disturbance, the validators and the generator shared 12 cores, where the validators alone need 13 to 17:

```sh
taskset -c 0-11 voltra-lab bench --seconds 5 --warm-up 3s --audit-limit 5000 --rate 15000 --faulty mixed-basic --double-spend-percent 1
```

| Host | Commit | Final, of at most 74,576 | p99, s | Requests per payment |
|---|---|---|---|---|
| first | e5cc682 | 74,559, 74,576, 74,576 | 11.5, 8.4, 8.2 | 2.2, 2.2, 2.1 |
| first | 1cf023c | **0, 55,788, 23,767** | infinite in all | 4.7, 3.7, 4.3 |
| second | 384ab82, before [silent gateways](silent-gateways.md) | **23,066**, 74,572, 74,576 | infinite, 9.6, 8.8 | 3.1, 2.2, 2.0 |
| second | e720c4b | **73,802**, 74,576, 74,576 | infinite, 10.9, 7.9 | 3.4, 2.9, 2.6 |

The first guess was that leaving silent gateways causes the collapse. It adds requests, but the commit before it collapsed too.
On the second host, each stage after admission kept a p99 under 0.8 s, so the time is lost before admission or in the generator,
which is starved too.

The same command then ran with the generator on 12 cores of its own, in alternating runs on an otherwise idle machine:

| Validators' cores | Commit | Without an outcome, of 75,329 | p50, s | Requests per payment |
|---|---|---|---|---|
| 9 | e5cc682 | 33, 0, 99 | 0.9, 1.7, 4.4 | 2.0, 2.0, 2.4 |
| 9 | f725561 | 46, 169, 1,925 | 5.1, 5.1, 5.4 | 2.8, 2.6, 2.9 |
| 6 | e5cc682 | 40,422, and 1,649 declined | infinite | 3.7 |
| 6 | f725561 | 31,438 | 13.0 | 3.9 |

No run finalized nothing, so the starved generator probably caused the complete collapse. But with 9 cores the new version is slower in every pair,
and its terminals send about 30% more requests. This is not fixed.

## Simulator

```sh
voltra-lab simulate --seed SEED --validators 200 --seconds 3 --warm-up 3s FLAGS   # seeds 1 to 3; no faults, no shared machines
```

| Flags | Version | p50, ms | p99, ms | Datagrams/s | MB/s |
|---|---|---|---|---|---|
| `--rate 15000` | old | 318 to 322 | 365 to 366 | 6,852 to 6,888 | 4.5 |
| | new | 396 to 400 | 443 to 446 | 3,876 to 3,925 | 3.2 |
| `--rate 100 --seconds 10` | old | 319 to 322 | 363 to 368 | 2,825 to 2,844 | 0.67 |
| | new | 395 to 400 | 444 to 448 | 2,293 to 2,295 | 0.57 |
| `--rate 3000 --busy-payer-rate 2000 --seconds 5` | old | 326 to 336 | 381 to 387 | 4,152 to 4,221 | 1.7 |
| | new | 405 to 416 | 470 to 471 | 2,983 to 3,009 | 1.2 |
| `--validators 96 --rate 60000 --wallets 1000000` | old | 316 to 317 | 358 to 365 | 11,400 to 11,466 | 12.4 |
| | new | 316 to 317 | 359 to 367 | 8,680 to 8,753 | 8.7 |

Every payment became final. The 80 ms at 200 validators do not depend on the load, and do not occur at 96, where batches do not travel inside statuses.
The simulator has no cost for processors here, so it shows none of the gain from fewer datagrams.

A 30% partition and a cold terminal on a slow link were not compared.

## Against the baseline

Three alternating runs of `voltra-lab bench --seconds 5 --warm-up 3s --validators 20 --rate 8000` on a quiet host. Every payment became final.

| Commit | p50, ms | p99, ms | Cores per validator | Datagrams/s |
|---|---|---|---|---|
| 69373b2, the [baseline](baseline.md) | 311 to 315 | 353 to 356 | 0.65 | 2,110 to 2,132 |
| 0169f71 | 274 to 280 | 316 to 321 | 0.55 to 0.59 | 1,775 to 1,792 |

## The cause of the CPU time

It was the wake-ups of [process-delay.md](process-delay.md). In profiles of 10 validators at 6,000/s, the Go scheduler rose from 0.29 to 0.52 core and the transport from 0.45 to 0.58; verification rose by 0.03.
Simultaneous pairs of 8 real validators at 4,000/s on the same 10 cores, one run each:

| One network | Cores per validator | The other | Cores per validator | p99, ms |
|---|---|---|---|---|
| 4 threads, reads every 1 ms | 0.42 | e5cc682 | 0.30 | 326, 338 |
| The same | 0.39 | 2 threads | 0.36 | 327, 333 |
| The same | 0.40 | 1 thread | 0.30 | 323, 341 |
| The same | 0.40 | Reads every 3 ms | 0.34 | 326, 332 |
| 1 thread, reads every 3 ms | 0.27 | e5cc682 | 0.28 | 330, 327 |

A network whose sample is every validator now reads every 3 ms, and has two threads up to 1.1 cores. Every validator has one thread below 0.25 core. Larger networks keep the
short delays, on which their rounds depend. One thread up to 0.45 core was not restored: a checkpoint job at a low priority would hold the only thread.

Three alternating runs with 20 validators on a separate machine. The host disturbed two of the old passes and one of the new ones; these are the others.

| Load | e5cc682 | Now |
|---|---|---|
| 1,000/s: cores per validator | 0.148 | 0.148, 0.149 |
| 15,000/s with `mixed-basic` on 18 cores: cores; p99 in ms | 0.65; 354 | 0.71, 0.66; 391, 375 |
| The same on 9 cores: p50 in s; without an outcome; requests per payment | 8.5; 2,575; 2.9 | 7.8, 7.5; 12,668, 18,837; 3.2, 3.3 |

The disturbed passes on 9 cores left 7,400 and 32,517 payments without an outcome in the old version, and 44,531 in the new one. So overloaded processors still seem to finalize fewer payments
than with e5cc682, although [blocked payments](admission.md#saturated-processors-again) now cost less.

## After the new round pacing

Three alternating runs of the [real cases](#real-processes) with 8f14f22 and 95d6cdc. The host disturbed the second pass of each, and the table omits it: the old version then had a p50 of 5 s or more in three cases, and the new one in one.
[The manual](../docs/reference/benchmarks.md#smaller-networks-and-uneven-load) has all the new figures.

| Case | p99, ms, old | New | Cores, old | New |
|---|---|---|---|---|
| 5 validators, 1,000/s | 293, 292 | 296, 295 | 0.22, 0.21 | 0.15, 0.15 |
| 1,000/s | 314, 323 | 321, 320 | 0.25, 0.23 | 0.14, 0.14 |
| A busy payer | 340, 337 | 508, 340 | 0.37, 0.32 | 0.26, 0.23 |
| Chains | 320, 314 | 319, 317 | 0.24, 0.24 | 0.14, 0.14 |
| Ramp to 30,000/s | 370, 330 | 679, 356 | 1.22, 1.10 | 0.92, 0.96 |
| `mixed-basic` | 355, 338 | 369, 341 | 0.93, 0.82 | 0.68, 0.68 |
| A busy payee | 327, 325 | 336, 334 | 0.79, 0.75 | 0.63, 0.65 |
| A fifth crashes | 419, 387 | 362, 422 | 0.76, 0.82 | 0.64, 0.66 |

Processor time fell by 13 to 42%, and the median rose by up to 8 ms. With 200 simulated validators, the p99 fell from 445 to 415 ms; e5cc682 had 365.
