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
