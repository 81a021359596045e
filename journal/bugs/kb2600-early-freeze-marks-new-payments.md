# KB2600: after an early freeze, a distant gateway marks new payments as repeats

**Open,** as a trigger of [KB1506](kb1506-missing-repeat.md). **Found by** a model tester, on five validator processes without a fault. One had links of 350 ms, the others of 20 ms, and the lanes were idle.
58 of 2,912 new payments got the mark of an unverified repeat, against 0 of 1,035 with busy lanes and 0 of 419 with links of 250 ms. The build before the fix of [KB2532](kb2532-early-freeze-omits-repeat.md) had 58 of 1,928.

**Cause.** The gateway's payment is overdue, so it takes the lanes for stopped and freezes the closing epoch. That epoch's later batches never join its chains, so it lacks batches that the others have locked, and dates its own batches early.

**Left to try.** No fix was built. The batches that it has verified after the freeze need not count as missing.

**Test.** `TestNewPaymentAfterAnEarlyFreezeIsNotDatedBeforeItsSubmission` is expected to fail. It passes without the batch after the freeze.
