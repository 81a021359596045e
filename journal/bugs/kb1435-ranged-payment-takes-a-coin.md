# A ranged payment takes the coin of another device's exact one

**Open. Found by** a model in an audit, and shown by another with two devices.

**Cause.** An interim step seals a ranged payment on its arrival, at the next coin. An exact payment of that coin from the same round is then its rival.

**Left to try.** No fix was built. Holding a ranged payment until the next tick restores the earlier window. It cannot help an exact payment that arrives later.

**Test.** `TestExactPaymentKeepsItsCoinAgainstARangedOneOfTheSameRound` is expected to fail. It has the order of arrival that `TestRangedPaymentLeavesAnExactOneItsCoin` no longer checks.
