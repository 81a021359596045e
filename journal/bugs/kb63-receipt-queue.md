# KB63: receipt queries queue without bound

**Found by** two model testers. One client within its query rate asked for receipts of four checkpoints in turn, and disconnected.
The validator took up to 1.9 GB, served no receipt until the queue had drained, and needed up to 69 s to stop.

**Cause.** Each request rebuilt a tree under one mutex. Nothing limited or cancelled the wait for it, and each waiter kept the store open.

**Fix.** Receipts wait in a round-robin queue in the API, before any lock of the store. A wait ends with its client or after 5 s.
An archive's pages had no queue, and its balance proofs one by account, which cost a client nothing. Both have such a queue too.
Any 429 now changes a healthy diagnosis to `request_limit` for 5 s.

**Result.** After 100 s of those queries, instead of 10 s, the validator had 199 MiB and stopped in 50 ms. An archive had at most 358 MiB at 15,000 queries a second, instead of 1,500.

**Cost.** One client's receipts, pages and proofs each use one core at most. Any client can cause the diagnosis `request_limit` by exceeding its own share.

**Test.** `TestReceiptFloodIsBoundedAndEndsWithItsClient`.
