# KB64: one payer caused a false overload

**Found by** a model tester, on validator processes.

**Symptom.** A payer made 200 payments, posted 12 far ahead, and went on at 8 a second. All gateways of the idle network answered 429 to poorer payers.

**Cause.** The 12 were admitted in the payer's window with a real priority, and became blocked only if its chain stopped. They counted as overdue, which lowered the admission limit below their own count.
A long series of one payer, which drains in sequence, had the same effect.

**Fix** (`gateway/retry.go`). While the lanes have room, a payment is overdue only if it can apply, counted from when it could. A payment that has left its payer's window behind a gap becomes blocked, so it does not outrank others while the lanes are full either.

**Cost.** With room in the lanes, one payer's backlog no longer lowers the limit. Its 16,384 sequence numbers bound it.

**Test.** `TestPaymentsFarAheadOfAGrowingChainAreNoQueueDelay`.
