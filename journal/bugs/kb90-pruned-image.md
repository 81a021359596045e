# State sync waits 20 s for a pruned image

**Found by** a model, in the first run of the scenario `archive` with its [restored cap of 1 MiB](kb90-loosened-tests.md).

**Symptom.** A returning archive took 25 s to vote instead of 5 s. The other archive was down, and the logs kept only seconds, so both archives lost 11 or 12 checkpoints for good.
No validator could then report 5,661 final payments, which failed `durability` and `archive`. The snapshots and balances were right.

**Cause.** Every peer answered that it lacked the image that it had just offered: a small cap prunes an image as soon as the next one is certified. Only `stallTimeout` ended such an attempt.

**Fix.** The attempt ends after 0.5 s if every peer that offered the image lacks it, and so do more peers than can be faulty. A holder that falls silent still costs the 20 s. The fix has no other cost.

**Test.** `TestImageThatIsPrunedAfterItsOfferIsReplacedAtOnce` took 20.2 s of virtual time without the fix.
