# Payment history and recovery time

## Problem

Lookups by ID and by coin must cover 10 minutes at 15,000 payments/s, which is 9 million payments, in about 120 MB and under
1.5 µs a payment. They must survive a restart, and a wrong answer could refuse a final payment (R6). A killed validator has
about 20 s to be back.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Go maps | Over 100 bytes a payment, by calculation | 1 GB |
| Pebble | The archive's four rows a payment measure 21 µs with execution | Over the CPU budget |
| A filter for each checkpoint | 300 or more cache misses a lookup, and unbounded on a quiet network | Not built |
| **Generations of 4-byte slots that point at rows on disk** | 10.7 bytes a payment | Chosen |

A slot has 12 bits of a seeded hash and a row number. Every hit is compared in full with a checksummed row, so the index
cannot cause a wrong answer. Expiry reuses a whole generation, so nothing is deleted or rehashed. The history is a log of its
own, at 64 bytes a payment against about 100 in a bundle, so the cap can drop bundles first.

With a full index of 11 million payments, a lookup takes 6 to 7 µs and the Merkle tree for a receipt 11 ms (three are cached).

## Wrong guesses

We expected inserts into a 4 MB table to stay in cache, at about 10 ns. The profile of a recovery showed about 200 ns on a
machine with other load, and a third of its CPU time. The branch on the loaded slot serialized the misses. Loading the home
slots of 128 keys first overlaps them. `BenchmarkHistory`, alternating runs:

| | Rebuild of the index | Append, with its fsync |
|---|---|---|
| One key at a time | 2.42, 1.78, 2.11 s | 564, 567, 505 ns a payment |
| Blocks of 128 | 1.16, 1.09, 1.16 s | 447, 357, 395 ns a payment |

The first version rebuilt the index from all history on disk, so a larger cap meant a slower start. It now reads only what fits.

## Recovery

`BenchmarkPeakLoad`, 40 million wallets, 128 checkpoints of 30,000 payments to replay, `GOMAXPROCS=2`, mean of three starts: 11.3 s
before the change above and 6.7 s after it. The two are not comparable: the machine's load differed, and the ledger's hashing
changed in between. In the first profile a start took 14.4 s of CPU: 5.1 s for the index, 5.0 s in `Prepare`, 2.3 s to decode
batches and 1.3 s for the image. Reading, decoding and execution run as a pipeline, and the index is rebuilt beside the image.

A replay that passes an image checkpoint writes that image. Otherwise a validator that crashes during each image would replay
more every time.

Two runs of real validators at 15,000 payments/s gave no figures: other work saturated the machine and throughput collapsed.
The figures below are at 4,000 payments/s.

## Restart and state sync of real processes

Shared 32-core AMD EPYC virtual machine, 40 million wallets, commit 2704879. The two times until voting predate the providers and quotas of [catch-up.md](catch-up.md).

| 8 honest validator processes, 4,000 payments/s, continental geography, 1,472-byte datagrams, one run | Result |
|---|---|
| Killed validator, 101 checkpoints after its image: from start to voting | 7.2 s, of which 2.0 s replay |
| Validator with an empty disk: from start to voting | 12.3 s, of which 5.9 s download |
| Image | 160 MB, written in 25.6 s |
| p99 of the five 10 s windows that write an image; of the one that serves the sync; median of the others | 351 to 356; 357; 351 ms |
| Resident memory per validator, with shared pages | 2.17 GiB |
| `voltra checkpoint verify`, with the genesis keys cached | 0.8 s |

Command: `voltra-lab bench --validators 8 --wallets 40000000 --rate 4000 --seconds 450 --timeout 5s --restart-count 2 --restart-at 385
--downtime-seconds 3 --dir DIR`, with the data directory of one of the two killed validators deleted during the downtime.
