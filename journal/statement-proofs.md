# Proving past balances for statements

## Problem

A statement needs an account's balance in two arbitrary past snapshots, each with a Merkle proof. The validator holds
only the current tree, and images exist for every 128th checkpoint for a few minutes.

## Options

Sizes are calculated for 40 million wallets and 30,000 payments a checkpoint. Only the chosen option was built.

| Option | Written per checkpoint | Proof | Verdict |
|---|---|---|---|
| Version every changed page and tree node | Up to 60,000 pages of 256 bytes, and more than that again in inner pages: over 30 MB, ten times the payments | A few reads | Over 1 TB a day |
| Keep every image and replay to the checkpoint | 1.3 MB on average, plus the bundles | Restore and replay: about 10 s and 700 MB | A query could stall the machine |
| Prove only at image checkpoints | 1.3 MB | One chunk | A period could not end at midnight |
| **Version accounts per chunk, and recompute the chunk's subtree** | One row per changed chunk (about 0.3 MB in all), a 20 KB manifest, and a full copy of each chunk every 1,024 checkpoints | Read at most 1,024 rows, hash 2 MiB | Chosen |

The manifest holds the hashes of the 611 chunks, so one chunk's accounts are all that a proof lacks. Proofs are rare (two a
statement) and checkpoints are constant, so the work belongs on the read side.

The same rows are an image of any archived snapshot. The archive therefore restarts from its own database, and verifies it
against the root on the way. Restarting from the validator's images would have failed whenever the archive lagged behind
the older one.

## Feeding it

The archive executes the bundles again on a state of its own. Taking the replica's transitions would save about 700 MB and
the execution, but the event loop would have to encode manifests and wait for, or buffer for, a slow database, and a crash
between the two stores would need a replay anyway. Reading the durable log has neither problem.

A validator that is far behind normally takes an image, which would leave a gap. In archive mode it tries the peers' logs first.

Payment rows are stored under both accounts, with the other account as an index and without the ID or the signature. A page
is then one scan with no join, and the ID is recomputed.

## Measured

`BenchmarkPeakLoad` in `internal/archive`, 40 million wallets, 150 checkpoints, `GOMAXPROCS=2`, one run on a machine whose
32 cores had a load average over 40: 21.4 µs of CPU and 95 bytes of tables a payment, 6.1 ms a proof (149 deltas), 0.9 ms a page
of 1,000, and 5.5 s to restore the state. The database was 0.5 GB, so deeper compactions are not in these figures.

## Limit

At first, rows were bound only by the two balances, the sequence numbers and their IDs, to save a payment tree and a certificate check
per checkpoint. That let an archive [invent and hide rows](bugs/kb8-false-rows.md).
