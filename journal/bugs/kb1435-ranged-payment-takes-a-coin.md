# A ranged payment takes the coin of another device's exact one

**Open. Found by** a model in an audit, and shown by another with two devices.

**Cause.** An interim step seals a ranged payment on its arrival, at the next coin. An exact payment of that coin from the same round is then its rival.

**Attempt, not kept.** With interim steps, the batcher held each ranged payment for at least one tick. The expected failure passed. On five validator processes, two shops submitted the two payments, 20 times for each delay of the exact one:

| Delay | 0 ms | 50 ms | 150 ms |
|---|---|---|---|
| Refused without the hold, in the first report | 21 of 40 | 20 of 20 | Not run |
| Refused with the hold | 0 | 0 | 20 of 20 |

So a hold only moves the window, which really lasts from the signing of the exact payment to its submission. It also failed `TestRangedPaymentIsAsFastAsAnExactOne`, and a cancellation always overtook its payment.

**What a fix needs.** Validators cannot know of a payment that is not submitted, so the exact one would have to apply at a later coin. But released wallets and shops take a final ranged payment at its coin as its refusal, and would then pay twice.

**Test.** `TestExactPaymentKeepsItsCoinAgainstARangedOneOfTheSameRound` is expected to fail. It has the order of arrival that `TestRangedPaymentLeavesAnExactOneItsCoin` no longer checks.
