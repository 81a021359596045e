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
From 60,000/s, declines left gaps, and each later request waited for its whole `wait_ms` before its own declined payments were retried. The hosts were then only 30 to 37% busy. [Its entry](bugs/kb940-shared-payers-in-an-overload.md) has the tests.

A response that no longer waited for payments behind a gap once a line had status 429 was first dropped: at 60,000/s, 18% still had no outcome. That rate was beyond the capacity, so it hid the effect.

## After a short overload

A temporary patch made all gateways reject a share of the payments for 0.7 s. The command is `bench --validators 5 --wallets 200000 --rate 15000 --batch 64 --timeout 8s --warm-up 2s --seconds 8`, on 32 AMD EPYC cores with AVX2.

There are two causes. The client learns of a rejected line only with the whole response, which waits for payments whose predecessors another request has lost in the same way.
And the failover policy takes a response with one rejected line for a failed payment, and its late arrival for a full link, so it holds back the retries.

Five networks ran at once, which saturated the machine. The cells have the p99 of two runs, in seconds:

| Variant | 20% rejected | 90% rejected |
|---|---|---|
| Before | 8.0, 2.3 | 8.0, 7.4 |
| The response ends the waits behind a gap once a line has failed | 4.9, 2.4 | 7.8, 8.0 |
| That, and a response with half of its payments verified starts a new attempt for the others | 6.1, 2.1 | 6.4, 8.0 |
| **That, with any payment verified** | 3.4, 1.3 | 3.0, 4.9 |
| Single submissions | 0.6, 0.8 | 2.2, 2.7 |

A faulty gateway could verify one payment at a time and keep its rank. So only its first such response in a group counts as a success, and only with a `Retry-After` of up to 500 ms. Three alternating runs of that version, two networks at once, p99 in ms:

| | 20% rejected | 90% rejected |
|---|---|---|
| Before | 909, 895, 899 | 3,217, 3,246, 2,951 |
| After | 1,067, 1,039, 1,045 | 1,169, 1,264, 1,224 |

The mild overload takes 150 ms longer, probably because the retry now waits for `Retry-After` instead of using the budget. A lasting overload still blocks the calls: at 70,000/s the median call took its whole 8 s.

## The TypeScript SDK

`submitBatch` of 3,000 payments took 7.7, 7.8 and 5.4 s against a devnet on a busy machine, and 8.3 to 9.5 s of processor time. Each payment has about 30 nodes of Merkle paths, and WebCrypto hashes each on its thread pool.

| Option | Verdict |
|---|---|
| Remember the inner nodes | Not built. It helps only batches |
| `node:crypto` | Browsers lack it |
| **SHA-256 in JavaScript for messages up to 1 KiB** | Chosen: 2.1, 1.8 and 1.7 s in alternating runs, and 2.5 to 2.9 s of processor time. The SDK has no dependencies, so it has its own 40 lines |

The cache of verified signatures now covers batch certificates too. That was not measured.
