# Hundreds of millions of created accounts

## Problem

Every full-size figure had all accounts in the genesis, but real accounts are created by payments. A soak of 583932b with 40 million created accounts showed:

- Each image had 1.4 GB, because it repeated every key. At 50 Mbit/s and a cap of 3 GiB, peers pruned it before its download ended, and the next download began at zero.
- A restart took 19 s, of which 12.4 s opened the directory.
- All validators doubled their key table in the same checkpoint, for 2 s at 50 million keys.
- 200 million accounts took 12.2 GiB of private memory, and two images exceeded the default disk cap.

## Where the keys are

A complete chunk of 32,768 created keys never changes, and every later manifest has its hash. The rejected options were compared by argument only.

| Option | Verdict |
|---|---|
| A store of all chunks by hash | Needs reference counts and compaction. At peak load every chunk of accounts changes between two images, so only keys would be shared |
| Append keys to a file in each checkpoint | A further fsync on the path of a checkpoint, and a further tail to recover. The log already has those keys |
| A mapped cache beside complete images | Saves memory, but no disk and no download |
| **Complete chunks in one file, written with the images** | Chosen. The manifest verifies it, so it needs no header, checksum or recovery step. An earlier image is one that needs nothing from it, so nothing has to be converted |

The first version had one key file. That was a mistake (KB741): both images depended on it, so in a network of one a flipped bit made the start discard them and their log.
The invariant is that one damaged file loses no confirmed data, and that a start removes no intact image that it could not reach.

| Option | Verdict |
|---|---|
| Parity chunks in a second file | An eighth more disk, but it does not survive the loss of the key file as a whole |
| Data and parity striped over several files | Survives that, but the last stripe is rewritten in place, which needs its own crash protocol |
| Move the unusable files aside, and sync from peers | Needs no operator, but the start has by then marked the disk stale and discarded history, so moving them back restores less |
| **A mirror, and a refused start if both copies of a chunk are lost** | Chosen. 32 more bytes of disk an account, as two complete images had, and none of memory or download |

An image used to be rewritten every 4 minutes, which removed latent damage. The key files are not, so each image writer verifies a 64th of both.

The state reads those chunks through a mapping of the file. Its pages can be evicted and read again, so a verification at the start is not enough: a damaged key would make an account look absent.
Each cache line of two keys therefore has a 4-byte checksum in private memory, and a mismatch stops the process.

| Private bytes for each created account, by calculation | Before | After |
|---|---|---|
| Balance, sequence and their tree | 18.3 | 18.3 |
| Key | 32 | 2 |
| Key tree. Only complete subtrees of 64 keys or more are stored, which also removed its undo log | 4.6 | 0.6 |
| Index | 10.7 to 21.3 | 11.2 |

## Growth in bounded steps

A second table that is filled gradually would hold 5 GB at its peak for 200 million keys, so it was not built. Equal shards would all grow within a few checkpoints, because hashes are uniform.
The index has 4,096 shards whose sizes are offset from each other, so the same number of slots moves in every checkpoint.
`BenchmarkGrowth` creates 30,000 accounts in each checkpoint, up to 60 million. In one run the median was 39 ms in the first tenth and 46 ms in the last, and the longest took 69 ms.

A bucket of settled requests has at most 34 million records, so there the second table is affordable: each of its last eighth of records copies eight others. A test counts the copies; the time was not measured.

## State sync

Keys come first, because they are 88% of the bytes and outlive every image. The client then asks for offers again, so the accounts are those of the newest image.
With 40 million accounts at 50 Mbit/s, the keys took 296 s, the accounts 44 s, the start 4 s and the log 41 s. The download ran at 4.2 MB/s, which is what the live datagrams leave; 6.25 MB/s would need peers that send no batches to a validator that syncs.

Wrong guess: that servers which silently stop at their quota of 16 MiB need a refusal message at 2,000 validators. `BenchmarkSyncUnderQuotas` has 2,000 servers in one process and 40 million created accounts.
It took 330 s, the restore included, where the link alone needs 317 s, with 1.007 copies of each chunk. Other transfers fill the link during a timeout.

## Restart

One directory of a real validator: 40 million created accounts, and 125 checkpoints of 15,000 ranged payments/s to replay. Four threads, with the key file in the page cache, on a machine with a load average of 30 to 140.
Each row is three runs that alternated with the row before.

| Change | Before, s | After, s |
|---|---|---|
| Take the accounts root of each checkpoint from the history and hash all accounts once; decode batches in parallel; index restored keys shard by shard | 10.3, 9.6, 12.0 | 5.7, 6.6, 6.1 |
| Run the three independent parts of `Prepare` concurrently | 6.9, 6.3, 6.3 | 6.1, 5.6, 4.9 |
| Final code, against the first column of the first row | 10.2, 10.4, 10.5 | 5.5, 5.5, 5.3 |

The first three changes were not timed separately. In profiles, the serial part of the index fell from 2.7 to 0.7 s, and the one pass over the accounts takes 0.5 core-seconds.

The second row was wrong: the parts are not independent. An account can pay in the checkpoint that creates it, so settling needs the appended keys. No ledger test covered that case, and one does now. Only the payments root runs concurrently.

The work is 13.5 core-seconds, so four threads need 3.4 s. The rest is the serial execution, most of it cache misses.

On quiet AMD EPYC cores, 133 checkpoints of ranged payments open in 4.3, 4.9 and 4.6 s with eight threads, and in 4.9, 4.9 and 4.7 s with four. The code had no further change for that, so the miss above was the busy machine.

## Under load

[The soaks](soak.md) have their own entry. Before them, runs of five validators on 14 to 18 shared cores had these results:

| Accounts | 40 million in the genesis | 40 million, 39 created | 200 million, 199 created |
|---|---|---|---|
| Length and faults | 40 s | 130 s, one kill | 90 s |
| p99; that of the worst window | 321 ms; 340 ms | 415 ms; 4,350 ms | 1,705 ms; 4,294 ms |

On 32 quiet cores, three validators with 200 million accounts have a p99 of 171 to 174 ms in each of six windows. The disk did not hold five with both key files.

## Open

- A restart has little margin below its target of 5 s, and can replay up to 15 more checkpoints just before an image is complete. With 200 million accounts it takes 8 s. A start with a cold page cache was not measured.
- With both key files, 40 million created accounts take 2.3 GiB before any image. A state sync under a cap of 3 GiB was not repeated with them.
- `min_first_deposit` is not a price (KB740). Its default is now 1.00, but a new account can pass its whole deposit on, so the value only sets the capital for a given rate of creation. A bound needs a fee or a balance that cannot be spent.
- The manifest of an image is built in its checkpoint, and has 32 bytes for each chunk: 0.3 MB at 200 million accounts.
- Peers keep at most four images. If others request the newer ones, the accounts must arrive within three intervals, which at 200 million needs slightly more than the log's rate.
- The second state of an archive keeps the keys that it has created in private memory.
