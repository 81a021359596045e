# The work that every validator does for every payment

## Problem

In a profile of one of 48 validators at 15,000 payments/s (0.39 core), checking batches took 17%, or 4.5 us a payment, against 2.3 us for large
batches in the benchmark. Single signatures took 3%, and applying checkpoints 6%.

All figures are from micro-benchmarks on a shared Zen 5 machine (load average 10 to 32). The same code varied by a factor of 1.6 within seconds, probably with the
load on the other thread of the core. Alternating runs could not resolve 10%. Two methods could: running the versions **at the same time on one vCPU** and
comparing their user time, and the minimum of many short timings. **No gain here was measured in a network of validators.**

## Signatures

### Groups of batches

A job verifies all batches that are queued when it starts. `go test ./internal/replica -run - -bench ComputeVerdicts` checks the 8 batches of a tick,
with decoding and a cold second-level cache. Microseconds a payment, one run per value:

| Payments per batch | Singly | Groups of 4 | One group of 8 |
|---|---|---|---|
| 94 | 2.70, 3.95, 3.94, 3.95 | 2.29, 3.13, 3.14, 2.09 | 2.29, 2.88, 2.86, 1.56 |
| 375 | 2.23, 3.06, 3.05, 1.75 | 1.87, 2.67, 2.64, 1.94 | 1.81, 2.65, 2.22, 1.91 |
| 94, AVX2 kernels | 13.0, 16.8, 15.5 | 10.5, 12.9, 12.1 | 9.3, 7.6, 11.5 |

The two steady runs give 27% at 94 payments, if all 8 batches arrive together. So the rest of the gap between a validator and the benchmark was the busy machine, not the batch size.

| Option for forming groups | Verdict |
|---|---|
| The event loop starts one job with what it has, and the next after its completion | Not built: a batch that arrives during a job would also wait for the event loop |
| A timer | Not built: it adds latency |
| **One job for each batch, which takes all that are queued** | Chosen. Later jobs find the queue empty |

A group that fails costs its verification twice. The source of any invalid batch is marked as faulty, and its later batches are verified singly. Without that mark a batcher
could fail one group per epoch with a bad payment, and every group with a bad signature of its own. The simulator still memoizes each batch; the first miss computes the whole group.

### The verifier

Microseconds of user time a signature, in three simultaneous runs of `BenchmarkVerifyAll`:

| Signatures | Before | Changes 1 and 2 | And change 3 | With a `KeyCache` (change 4) |
|---|---|---|---|---|
| 1 | 47.3, 46.4, 47.2 | | | 19.7, 20.9, 21.1 |
| 2 | 26.6, 25.9, 26.7 | | 23.1, 22.6, 22.8 | 13.7, 13.0, 13.0 |
| 4 | 16.8, 16.5, 16.3 | 16.4, 16.2, 15.9 | 13.7, 13.5, 13.7 | 13.0, 12.9, 11.2 |
| 16 | 6.71, 5.15, 5.27 | 6.41, 4.97, 4.90 | 5.97, 4.59, 4.57 | |
| 96 | 3.09, 2.73, 2.94 | 2.89, 2.56, 2.79 | 2.79, 2.50, 2.74 | |
| 1,201 | 2.28, 2.56, 1.94 | 2.16, 2.44, 1.82 | 2.15, 2.43, 1.79 | |

1. **The order of a bucket addition.** Wrong guess: that the transposition through the stack was the loss. Transposing each coordinate just before its use gained about 2% at the minimum,
   and leaving out the whole scatter only about 9%. The multiplier was idle while the carries of f and g ran. Computing T = eh first fills that time: 122 ns become 112 with both.
2. **Coefficients from ChaCha8** with a new seed for each batch: 11 ns a signature instead of 48 with `crypto/rand`.
3. **One point's coordinates in lanes** for the last 240 doublings: 42 ns each instead of 75. It is bound by latency, so 2 multiplications instead of 7 gain less than half.
   AVX2 has no such kernel, and by count has about 20 more point operations a call than before.
4. **Expanded keys.** A validator's key is stored as its multiples by 2^32j, one in each lane, so a signature needs 28 doublings and no coefficient. That is 2.6 MB for 2,000 validators.
   Without the cache this path gained 5% over voi for one signature, and was removed.

At the minimum, a signature in a group of 750 was 1,500 ns before these changes: bucket additions 640, decompression 500, bucket sums 150, scalars 110, SHA-512 40 and randomness 40.
A field multiplication takes 31 cycles where the two multipliers allow 28, and a squaring 24 where they allow 18. The bound of the multipliers is about 850 ns a signature.

| Not kept | Result |
|---|---|
| Interleaving two squarings instruction by instruction | 4% of the squarings, or 1% of a signature |
| Separate accumulators for the low and high halves of a product | 18 more instructions; no gain in bucket additions |
| Scalar arithmetic with IFMA | Not built. It could gain at most 110 ns, and AVX2 would still need the Go code |
| Sorted buckets, or scalars balanced by lattice reduction | Not built. By count they cost about what they save |

## Checkpoints

A temporary benchmark applied 40 checkpoints of 30,000 payments to 40 million accounts, with cold caches, and timed each stage in thread CPU time. Median nanoseconds
a payment, in two pairs of simultaneous runs:

| Stage | Before | After | Bytes allocated |
|---|---|---|---|
| Decoding, with the keys in huge pages | 320, 308 | 304, 306 | 225 |
| Execution and both trees | 1,067, 1,024 | 1,034, 1,015 | 318 |
| Bundle, checkpoint log and history | 470, 455 | 311, 322 | from 155 to 91 |
| Commit | 35, 35 | 34, 35 | 0 |

**Only the history gained.** Its rows are now filled by a short loop of fixed-size copies, in which the cache misses overlap, and its buffer is reused.

SHA-256 is 39% of these stages, about 30 blocks a payment, and the formats fix that count. The kernel was bound by latency: without the message schedule it was only 8% faster, and without the
dependency between rounds 30%. The minimum for 16 blocks was 245 ns, 212 with a shorter dependency chain, and 205 with cheaper shuffles too. In eight alternating pairs it fell from 218-254 to 192-220 ns.
The stages above do not show that gain, probably because a busy sibling thread already uses the idle slots.

The recount of 1,600 reports with independent levels on 300 entries, which is a worst case, took 54, 53 and 56 ms, and takes 46, 46 and 55 ms. It allocates 14 MB instead of 27.
With 30 such entries it takes 3 to 5 ms, and a certificate of 1,201 signatures 2.4 ms.

| Not kept | Result |
|---|---|
| Prefetching the keys while a batch is parsed | Slower: 380 ns instead of 300, and 600 instead of 370 without huge pages. The loop of plain loads overlaps its page walks better, we assume |
| Prefetching the next 16 payments for the payment tree and the history | No gain |
| Reusing the arrays of the execution | 165 bytes less a payment, but 1,065 and 1,106 ns instead of 1,030 and 985. Clearing a new array seems to bring it into the cache |
| Writing the bundle from its parts | Not built. It would save a copy of 100 bytes a payment, 2% of a validator's allocations |
| Reusing decoded batches | Not built. Pointers to their payments reach other goroutines, so their end of life is not known. They hold no pointers |

## Gateways, attestors and execution

In a profile of one of 40 validators at 15,000 payments/s, the gateway and the attestor took 9%, and applying checkpoints 6%. The simulator runs that code without HTTP,
and checks each signature once for all validators, so it shows small changes. The command is `GOMAXPROCS=1 voltra-lab simulate --wallets 1000000 --rate 15000 --warm-up 2s --faulty silent --datagram-bytes 4400`.

- *Same vCPU:* all six versions at once on one Zen 5 vCPU, with 24 validators for 5 s, seeds 1 to 3. Seconds of user time.
- *Alternating:* each version against its parent on a quiet machine without AVX-512, with 48 validators for 4 s, six seeds at once, four runs. Median and range of the summed user time.

| Commit | Change | Same vCPU | Gain | Alternating, before | After |
|---|---|---|---|---|---|
| ff79f8b | | 15.29, 14.14, 15.63 | | | |
| f334e15 | The batcher reuses its queue elements | 14.98, 14.05, 15.27 | 1% to 2% | 106.1 (105.1 to 110.2) | 104.8 (102.7 to 105.5) |
| 321a97a | Attestation trees are hashed 16 nodes at a time, which needs AVX-512 | 14.17, 13.24, 14.63 | 4% to 6% | 100.6 (96.4 to 103.3) | 98.2 (96.7 to 106.8) |
| 147aae2 | New watches are prefetched, and a checkpoint visits the watches, not every payment | 13.90, 13.21, 14.29 | 0% to 2% | 101.5 (98.4 to 109.6) | 105.4 (100.0 to 108.5) |
| 2671c2a | The gateway prefetches the lookups of a tick or a message | 13.36, 12.51, 13.90 | 3% to 5% | 105.8 (101.6 to 106.5) | 102.8 (101.7 to 113.4) |
| d56733c | Execution reuses its arrays | 13.42, 12.60, 13.87 | none | 98.2 (98.1 to 107.3) | 97.7 (96.8 to 107.7) |

Together that is 11% to 12% of the simulator on one vCPU. The alternating runs resolve none of the steps. d56733c retries a variant that the table above rejects, this time with prefetching.
The simulator executes each checkpoint once for all validators, so only `go test ./internal/ledger -run - -bench Checkpoint -cpu 1` shows it: at 40 million accounts, 67.8 to 71.0 ms became 62.3 to 65.0 ms
in the same four alternating runs, and 9.5 MB of allocations became 3.1 MB.

**On real processes without AVX-512 the five changes gain nothing measurable.** `voltra-lab bench --validators 20 --wallets 1000000 --rate 15000 --seconds 12 --faulty silent --datagram-bytes 4400`
took 0.671, 0.668, 0.736 and 0.695 core at ff79f8b, and 0.670, 0.678, 0.688 and 0.701 at d56733c, alternately.

Not kept, and not measured: holding a batch's verification until 6 ms before the next tick (at most 3% by count), and keeping the verifier's last workspace outside its pool.
