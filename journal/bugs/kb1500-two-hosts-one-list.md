# KB1500: two hosts that start one list together pay rows twice

**Found** by a model as a tester. Two hosts with one key started `payment send --csv` in the same second, and up to 30 of 90 rows were paid twice, in 33 of 60 trials.

**Cause.** An exact payment has no nonce, so both files signed an identical first payment. Each counted its spend as its own and opened the pipeline. They then gave the rows different coins, and each file won some.

**Fix. Invariant: the pipeline opens only after the verified spend of a payment that no other file can sign.** That payment is a fence: 0.01 to the account itself, with a random reference.
Of two fences for one coin, one is refused, and its file finds the coin as skipped. A wallet signs the fence after its first payment has an outcome, so the file that loses that coin does not disturb the other one.
Fewer than three waiting calls go one at a time, which is as fast and needs no fence.

| Rejected without being built | Reason |
|---|---|
| A random expiry of the first payment | A minute has 6 bits, and a request can fix the expiry |
| Ranged payments for rows | The ledger settles them once only if both hosts choose the same expiry and last epoch |
| A fence beside the first payment | It saves a round trip, but each file can win one of the two coins, and then neither pays the list |

**Cost.** A burst of four or more exact payments with references takes one further round trip and one further sequence number, and statements show the fence. An account with a balance of 0 cannot pay a fence, so its calls go one at a time.
`TestWalletSendsConcurrentlyAndCompactsItsFile` now expects that sequence number.

**Limit.** A confirmed purchase, or a copy of a file whose pipeline is open, can take a coin in the middle of that pipeline. The payments that are in flight behind it still apply.

**Tests.** `TestListOfTwoFilesThatStartTogetherIsPaidOnce`, and `TestFilesThatStartTogetherPayEachRequestOnce`, whose traces the TypeScript wallet replays. The tester's script shows no second payment in 20 trials.
