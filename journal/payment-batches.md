# Many payments in one request

Code: `internal/api/submit_batch.go`, `client/batch.go` and `submitBatch` of the TypeScript SDK. Written by a model.

## Problem

A depot uploaded its fares with one request each. A shuffled upload of 2,000 fares of one payer took 11.7 s and left 173 unknown, because the open requests all waited behind a gap.

## Options

| Option | Verdict |
|---|---|
| A JSON array | Not built. The server would need a second decoder, and a shell could not append a payment |
| **JSON Lines, with the decoder and the stages of a single submission** | Chosen. The signatures of a request are verified together, and its payments are queued by sequence number |
| The SDK's transport merges concurrent `Submit` calls | Not built. Each payment would keep its goroutine, its timers and its hedges |
| **One failover attempt for a group of payments** | Chosen. A payment that needs a void or a receipt leaves the group, so that logic exists once |
| The route searches the history for a forgotten payment | Not built. That can take a second for each line, so the SDK submits such a payment alone |

A group has 64 payments, or 16 above 64 validators, so that their longest proofs fit the SDK's limit for a response.

## Results

On a local devnet of a busy machine, `voltra payment submit-batch` took 0.375 to 0.389 s for those 2,000 fares in three runs, and 2.7 s for 20,000. None was unknown.

The [benchmarks](../docs/reference/benchmarks.md#submissions) have the cost and the rates.

**A request is as slow as its slowest payment (KB940).** In `bench --batch 64`, a fifth of the payments come from frequent payers, so almost every request depends on one at another gateway.
From 60,000/s, declines leave gaps, and each later request waits for its whole `wait_ms` before its own declined payments are retried. The hosts are then only 30 to 37% busy.

**Not kept:** a response that no longer waits for payments behind a gap once a line has status 429. At 60,000/s, 18% still had no outcome, and the median call took its whole 8 s.

## The TypeScript SDK

`submitBatch` of 3,000 payments took 7.7, 7.8 and 5.4 s against a devnet on a busy machine, and 8.3 to 9.5 s of processor time. Each payment has about 30 nodes of Merkle paths, and WebCrypto hashes each on its thread pool.

| Option | Verdict |
|---|---|
| Remember the inner nodes | Not built. It helps only batches |
| `node:crypto` | Browsers lack it |
| **SHA-256 in JavaScript for messages up to 1 KiB** | Chosen: 2.1, 1.8 and 1.7 s in alternating runs, and 2.5 to 2.9 s of processor time. The SDK has no dependencies, so it has its own 40 lines |

The cache of verified signatures now covers batch certificates too. That was not measured.
