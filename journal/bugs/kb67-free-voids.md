# KB67: free voids delayed the cancellations of others

**Found by** a model tester, on validator processes.

**Symptom.** 280 accounts of 0.01 posted 16 voids each behind a gap, and other cancellations took up to 20 s. 7,500 voids that had just expired, from a key without an account, got a funded payer's cancellation a 429.

**Cause.** A gateway forwarded a void behind a gap four times a second, and a batcher with a full queue dropped the newest void. An expired void skipped every limit.

**Fix.** A void behind a gap is forwarded once for each length of the gap, or along with a void that can close it. A batcher's queue has headroom between ticks, part of it only for voids that can apply,
and each tick drops those behind a gap and then the lowest priorities. An expired void needs room like any other, unless its outcome is known, and none of a key without an account is forwarded.

**Cost.** A full queue is sorted once a tick, and can hold 4,096 voids between ticks.

**Tests.** `TestVoidBehindAGapIsForwardedOnceForEachGapLength`, `TestFullVoidQueueKeepsTheVoidsThatCanApply`, `TestExpiredVoidsTakeOnlyTheCapacityOfTheirPriority`.
