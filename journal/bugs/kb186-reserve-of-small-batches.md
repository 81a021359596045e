# KB186: an admitted payment of a small balance misses the reserve of small batches

**Found by** a model tester. With `max_batch_payments` of 8, such payments took up to 11.5 s in a surge of richer payers.

**Cause.** Batches of under 16 payments had their [reserve](kb26-late-refusals-and-small-balances.md) only in some of every 16 calls, whether or not it had been used. In the other calls the full queue dropped the payment, and its gateway repeated it after 800 ms.

**Fix** (`gateway/small_balances.go`). A batcher saves the unused reserve, up to one payment, and keeps the oldest occasional payments in a sixteenth of its queue. The queue can be that much longer.

Five validator processes, whose lanes 50 rich payers kept full, and 30 small payers; one run each:

| Slowest small payment | Before | After |
|---|---|---|
| Alone | 0.78 s | 0.20 s |
| While 100 other small accounts pay each second, which is four times the reserve | 12.3 s | 9.7 s |

The second row is the open part of KB26. The 11.5 s were not reproduced without those accounts.

**Test.** `TestSmallBatchesPackSmallBalancesFromAFullQueue`.
