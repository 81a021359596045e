# Filling an archive's gaps, and who may read it

## Problem

An archive's validator was down for 50 s under load. Two of four peers had pruned their logs, so it installed an image, and the archive
started a new range: 13,857 of 34,870 payments were missing although the other two peers held them, and the diagnosis was healthy.
An export with an open end stopped at the gap and printed "Verified". Anyone could list any account, three anonymous connections took
both permits for balance proofs, and a start on a full archive disk hung in Pebble, which repeats a failed flush for ever.

## Who fetches

| Option | Result |
|---|---|
| The replica asks more peers before it takes an image | Not built. It delays voting for the archive's sake, and cannot fill a gap later |
| The archive fetches over HTTP | Not built. The genesis has no API addresses, so it needs configuration |
| The archive fetches over the transport, on the fair budget of state sync | Chosen. It reaches every validator, and voting never waits |

The head continues from an image at once, so that nothing more is lost, and a second state fills the gap from its start.
Every archive now starts with snapshot 0, which makes a late start an ordinary gap.

## What an archive sends

Storing bundles would have kept one code path, but adds at least the 64-byte signature of each payment, and released archives do not have them.
Receipts need each checkpoint's applied payments in order anyway. By R10 those alone reproduce the snapshot, so an archive sends them with the
header and two certificates. The receiver checks the payments root before it executes, and the snapshot root after.

Cost of that table and of the index by ID, in `BenchmarkPeakLoad` with 40 million wallets on 2 cores of a busy machine. Each is a single run, and the earlier figures are from another day:

| | Before | After |
|---|---|---|
| Disk per payment | 95 bytes | 133 bytes |
| CPU per payment | 21 µs | 21 µs |

## Old refusals

A refused payment is in no checkpoint, so its proof is the receipt of what spent its coin. The response omits the payer and the sequence number of that rival.
The client must add its own to compute the ID, so it cannot forget to compare the coin. It only has to check that the rival is not the payment itself.

| Finding the spender of a coin | Verdict |
|---|---|
| A table by coin | One read, but a new stored format and another row for every payment. Not built |
| Scan or bisect the payer's rows | They include its credits, so one request could read millions. Not built |
| **Bisect the payer's sequence number in the snapshots, then read one checkpoint's rows** | Chosen. About 25 chunk reads for two years of checkpoints, in the queue of the balance proofs |

The TypeScript SDK had no fallback to a receipt at all, so it could not verify an old final payment either.

## A full disk

Continuing after a failed write means abandoning an open Pebble database whose goroutines hold its locks. So the archive instead stops
before the disk is full, and opens read-only if it is full at the start. Any disk error that still occurs ends the process with its cause.

## Authorization

A signature with an expiry needs no state and no extra round trip. It does not name the archive: an archive that could replay it elsewhere
has that history already. Proofs now queue in order of arrival, with four entries for each account, in place of an immediate 429.

## A wrong guess

The scenario `archive` first capped every data directory at 1 MiB. The archive's promises held, but `progress` failed for 14 rivals that
arrived 6 to 8 s after their coin was spent: the cap left about two checkpoints of history, so every validator answered `pending`, as it does beyond
the retention. 2 MiB passed with little margin. 3 MiB keeps about 30 s of history, and still prunes the bundles and the run's first payments.
