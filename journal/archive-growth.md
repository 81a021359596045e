# An archive for a year of payments

## Problem

In a soak of 19 minutes at 15,000 payments/s with 40 million wallets, the archive took 0.9 core and wrote 18 times what it kept: five of a payment's six rows had keys in random order,
and Pebble's leveled compaction rewrote them, and the bundles and account rows beside them. A statement rebuilt the whole tree of each checkpoint with a row: 148 s for 847,374 rows, and 23 s for 1,214.
Receipts shared one cached tree, and timed out.

## Options

Only the chosen ones were built. The figures in these two tables are calculations unless they say otherwise.

| Storage | Verdict |
|---|---|
| Tune Pebble | A leveled tree writes random keys about ten times in each level |
| Pebble with value separation | The index has no values. One blob file for each flush is 870,000 files a year |
| One immutable index for each time range | Written once, but a lookup by ID reads every range. Filters of 10 bits a payment would take 590 GB |
| **An append-only log, and sorted runs merged 16 at a time** | Chosen. The log is written once, and an index entry once in each level |

Pebble keeps the small rows and the atomic commit. It has no tiered compaction, and its table index has at most two levels, too few for a run of terabytes, so a run is a B-tree of our own.
The index is derived from the log. It therefore needs no manifest, a damaged run is rebuilt, and a discarded checkpoint needs no deletion, because each search compares the payment.
Bundles are larger than all that is kept and live for 128 checkpoints, so they are files that are written once.

| Proofs | Bytes a payment | Payments hashed for a row |
|---|---|---|
| No stored node | 0 | 30,000 |
| The nodes above 16 payments | 2 | 16 |
| **The nodes above 4 and above 64** | 8.5 | 4 |
| The whole tree | 64 | 0 |

A row with its path is about 1.4 KB of JSON, and base64 after the encryption. The binary page has about 330 bytes, because a path omits what it shares with the previous one.
The client restores each whole path, so the verification is unchanged. The JSON route stays.

## Measured

The [benchmarks](../docs/reference/benchmarks.md#archive) have the full size. The old code ran only at a small one: `BenchmarkArchive` with 1 million wallets and 20 checkpoints, `GOMAXPROCS=2`, three alternating runs on a busy machine.

| | Old | New | Cause |
|---|---|---|---|
| Cores at 15,000 payments/s | 0.27 to 0.30 | 0.05 to 0.06 | Log and index |
| Bytes written a payment | 960 to 990 | 133 | Log, index and replay files |
| Statement of 40,733 rows | 4.0 to 4.9 s | 0.44 to 0.84 s | Stored nodes, binary pages, prefetch of the next page |
| Statement of 54 rows | 0.67 to 1.14 s | 0.03 to 0.04 s | Stored nodes |
| 500 receipts | Failed three times | 0.20 to 0.39 s | Stored nodes, cache of lookups |

Two changes were timed by themselves at the full size, though not alternately: the client's took the large statement from 10.7 to 8.3 s, and the cache of lookups took the receipts from 1.5 to 0.3 s (medians).

## A year: 470 billion payments, 15.8 million checkpoints

This is a calculation; the longest run had 17 million payments.

| Quantity | Value |
|---|---|
| Index levels | A first run has 420,000 payments, so there are 1.1 million of them, and log16 gives 6 levels |
| Writes | Of about 100 kept bytes a payment, about 35 are index. The measured 1.9 has two levels; four more add 140 bytes, which gives 3.3. The settled set of ranged payments adds to that, and was not measured |
| Files | 47 TB, in 1,800 segments and at most 90 runs; at most 130 replay files; Pebble's tables for 0.6 to 2 TB, by the size of the certificates |
| Memory | Constant beside the accounts: 34 MB of pending entries, a root page for each run, 4 MB for each merge, and Pebble's 128 MB |
| Lookup by ID or reference | 45 runs on average, with 1 to 4 page reads each, and then 2 reads of the log |
| Lookup by coin | 24 steps of bisection with up to 1,024 small reads each, then the account's rows of one checkpoint |
| Statement page | Only the runs that overlap the period; one directory for each checkpoint, and at most one block for each row |
| Start | One read for each run, one stat for each segment, and at most 15 checkpoints to index again. The check of the spans is still linear, at one small row for each checkpoint: a few seconds |
| Largest merge | 16 TB, once, and 1 TB every three weeks. A merge waits for that much free space, and starts again after a restart. Searches then read more runs |

The account rows of a chunk are now spread over the log. With a cold page cache, a start makes about 300,000 small reads, which needs an SSD; that was not measured.

## Failures and wrong guesses

- A file for each extra chunk of a snapshot meant hundreds of fsyncs. The test that fails every third write went from seconds to 104 s. One file holds them now, and small values stay in their rows.
- Removing replay files right after the commit broke the promise that an archive opens after the loss of its write-ahead log. The deletion of their rows is now flushed first.
- A run could hold an entry twice, after a discarded checkpoint. A search then returned too few values, which would have ended a page early. The model test found it.
- The first full run missed the target on two cores, with 10.6, 10.7 and 15.5 s for 859,675 rows. A profile of the client gave 35% to Merkle paths and 10% to formatting one time again and again. It now hashes shared nodes once.
- 500 receipts took 1.4 to 1.6 s, because the API looks each one up four times. A cache of 2,048 results serves the last three.
