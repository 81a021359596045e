# Processor slack with AVX2

## Problem

With 2,000 validators at 15,000 payments/s on machines with AVX2 only, a validator has 0.75 core. It took 0.54 without liars, and the [model](processor-model.md) gives 0.65 with liars and checkouts.
The slowest machines then saturate, and the network congests.
The target was 0.38 core, and 0.25 with IFMA. **Both are missed.**

| Machine | Processor | Other load |
|---|---|---|
| Zen 3 | 32 vCPUs of AMD EPYC with AVX2 only | None inside it. The vCPUs waited 3 to 189 s a run for the host |
| Xeon | 32 vCPUs of Intel Xeon at 2.75 GHz, with `GODEBUG=cpu.avx512f=off` for signatures and hashes | Load average 1 to 60 |

## Result

The reduced simulation of 2,000 validators, `--checkout --faulty mixed --double-spend-percent 1 --seed 4 --seconds 7 --warm-up 5s --timeout 4s`, one run each, with unit costs scaled by the ratios below. No network of that size has run these changes.

| Version | Cores | Loop, transport, verification | p50 / p99, ms | Without an outcome in 4 s |
|---|---|---|---|---|
| 5feebc5, AVX2 | 0.643 | 0.174, 0.189, 0.187 | Over 4,000 | 52% |
| With these changes, and other work on the protocol | 0.538 | 0.176, 0.106, 0.139 | 1,861 / 3,063 | 0.08% |
| The same with `--processor ifma` | 0.425 | 0.167, 0.109, 0.045 | 1,357 / 1,670 | 2 payments |

All three ended without convergence in the 3 s that they allowed. Rounds take 130 to 160 ms, and the model's network queues are 90% busy.

130 processes on Zen 3, alternately, with 100,000 wallets, continental delays and 1,472-byte datagrams:
`voltra-lab bench --validators 130 --rate 1000 --seconds 15 --warm-up 5s --timeout 8s --faulty mixed --double-spend-percent 1 --checkout --seed N`.
Each run draws its own batchers, so the two runs of a seed have different liars among them.

| Commit | Worst p99 of seeds 1, 2, 3, ms | p50, ms | Cores | Faulty batchers |
|---|---|---|---|---|
| 5feebc5 | No outcomes; 1,458; 3,858 | None; 801; 1,146 | 0.196, 0.203, 0.204 | At least 4 with a flooder; 0; at least 4 |
| 69bf80e | 4,335; 623; 1,182 | 931; 454; 491 | 0.196, 0.190, 0.192 | 3 with a flooder; 0; 1 |

The cores barely fall, because a saturated network had slowed its rounds: without faulty batchers, a validator now sends 2,171 datagrams a second instead of 1,384.
A flooder quadruples the entries at this rate, and still saturates the machine.

## 1. Products by fused multiply-add

`VPMULUDQ` multiplies 32 bits, so a product took 100 of them, and about 280 arithmetic instructions with the cutting and joining of limbs. A fused multiply-add multiplies 53 bits.
With five signed limbs as `float64`, a product takes 143 instructions and a square 108 instead of 183. All results are exact, which the generator proves from the limb bounds.
The 240 last doublings also use one lane for each coordinate now, as with IFMA.

| By count, for four products | Instructions | Verdict |
|---|---|---|
| Ten integer limbs, kept between operations | 240 | Not built |
| Twelve float limbs, whose products are exact | 144 on two ports, and the carries | Not built |
| Six float limbs, whose sums need no carry | 179 | Not built: a point addition takes 1,290 against 1,150 |
| **Five float limbs, each product split into two parts** | 143 | Built |

Microseconds a payment in three alternating runs of `go test ./internal/fastpath -run - -bench Verdicts/payments=150`:

| Zen 3 | One batch of 150 | Eight together |
|---|---|---|
| Before | 20.7, 12.5, 12.2 | 16.5, 11.1, 10.5 |
| Float limbs, row by row | 9.4, 9.2, 9.1 | 7.6, 7.6, 7.7 |
| The same in a second series | 9.1, 13.1, 11.2 | 7.7, 8.2, 8.4 |
| **Column by column, with the factors in registers** | 8.8, 8.6, 8.9 | 7.2, 7.4, 7.5 |

**Wrong guess:** I expected a factor of 1.75 from the instruction count, and got 1.45. Halving the vector loads explained only a little of the difference.
A payment in a large group has about 42,000 instructions, or 4.4 us at three in each cycle of 3.2 GHz.

On the Xeon, the least of 12 runs fell from 14.5 to 9.2 for one batch and from 11.4 to 7.8 for eight. A square there took 54 cycles, which is the limit of two floating-point ports.
Separating a product's columns from their reduction by other work gained nothing.

| Not built | Reason |
|---|---|
| Holding batches until all lanes have arrived | It would save 17% of the verification, but at full size the shards arrive only just before the round that needs them |
| Storing each account's x coordinate | 16% by count, for 1.3 GB |
| Sending x with each payment | It adds half to the bytes of a batch |

## 2. Reading every 5 ms above 128 validators

[process-delay.md](process-delay.md) had chosen 1 ms, for 0.03 core among 16 validators. In a large network a datagram arrives in every period, and a wake-up takes several threads.
`BenchmarkHost` ([wake-ups.md](wake-ups.md)) on four idle cores of the Xeon, three alternating runs, with the period set by a patch:

| Period, threads | Host, cores | Context switches/s | Age of a status, p50 in ms |
|---|---|---|---|
| 1 ms, 4 | 0.210, 0.225, 0.224 | 5,500 | 24.6, 25.4, 26.3 |
| 3 ms, 4 | 0.151, 0.151, 0.158 | 2,700 | 26.2, 26.4, 27.2 |
| **5 ms, 4** | 0.131, 0.139, 0.131 | 1,950 | 26.9, 27.7, 28.0 |
| 5 ms, 2 | 0.132, 0.128, 0.128 | 1,470 | 26.8, 27.5, 27.8 |
| 5 ms, 1 | 0.110, 0.108, 0.121 | 840 | 27.5, 28.0, 28.3, and 11 more at the p99 |

So it saves 0.085 core, and each hop takes 2 ms longer. The link emulation shares the period, so a network without it gains less. The simulator's process delay does not include those 2 ms.
What remains is 0.047 core for 10,400 datagrams, 0.028 in the scheduler, and the benchmark's own allocations.

## 3. Two SHA-256 messages at a time

Without AVX-512, each message went through `crypto/sha256`, whose rounds wait for each other. A kernel that alternates between two messages takes 42 ns instead of 158 for 65 bytes on Zen 3, and 103 instead of 257 for 256 bytes.
On the Xeon, executing 30,000 payments among 40 million accounts fell from 98, 90 and 93 ms to 81, 67 and 73.

## 4. Fewer datagrams

One run each of `simulate --reduced --checkout --faulty mixed --double-spend-percent 1 --seed 4 --seconds 5 --warm-up 5s --timeout 3s --slowdown 1`, with the earlier unit costs. Each row adds to the one above, except the last two, which are alternatives.

| Change | Datagrams/s: statuses | Shards | Requests | Attestations | All | p50 / p99, ms |
|---|---|---|---|---|---|---|
| Before | | | 522 | 840 | 4,208 | 1,480 / 1,793 |
| The proof delay follows the collector | | | 399 | 722 | 4,002 | 1,453 / 1,768 |
| Half a datagram of excess payments can wait | 1,434 | 1,061 | | | 3,803 | 1,397 / 1,710 |
| **Or a whole one** | 1,502 | 889 | | | 3,696 | 1,395 / 1,711 |

**The proof delay.** A till asked a second gateway for attestations 120 ms after a report. Under load the first needs 130 ms, so a quarter more collections began after the outcome, and each had 80 datagrams of its own in both directions.
That was a feedback loop. The delay is now 3/2 of the collector's recent lag, up to 600 ms. The price: under load, the one wait whose collector fails takes that much longer. A collector that is slow on purpose loses its role in the one wait of 16 that keeps 120 ms.
Second collections of tills are now 4% of the waits. Wallets still add 70% to their collections in the first 6 s of a run, while their hedge delay lags behind the latency.

**The excess of a batch.** From rounds of about 100 ms on, a shard and a status exceed one datagram, so slower rounds sent more datagrams than fast ones. [A quarter](round-pacing.md) could already wait for the next batch.

## 5. Small changes, not measured by themselves

- An attestation between two rounds logged the new batches first, which cost two `fdatasync` calls. It depends only on decisions, so it now logs only if one is unlogged.
- The lab's count of duplicate entries took 0.6 us a payment in every validator, in four maps. It now uses `hashindex`. That saves nothing in the product.

## Tried and not kept

**Matching a claim's exceptions by their encoding** (commit 27f2bb8). With liars, counting statuses is a quarter of the replica's time, and nine claims of ten repeat a known pattern.
But `BenchmarkCongestedRound`, whose members disagree, went from 2.4 to 2.2 ms with 2 exceptions and from 11.4 to 19.6 ms with 8. That would strengthen a feedback loop.

## What is left

A profile of 130 processes on the Xeon, after changes 1 to 3: payers' signatures 19%, counting statuses 7%, the generator 9%, sending and receiving 9%, HTTP 7%, attesting 5%, verifying attestations 5%,
checkpoints 5%, the log 4%, the scheduler 4%, and the batchers' single signatures 2.5%. Finality is a long list of cache misses that are already prefetched.
At full size, attestations are still over a quarter of the datagrams. Only a certificate for each batch would remove them.
