# KB284: a lookup waited for a silent gateway and reported an old answer

**Found** by a model tester. With one gateway paused, a lookup that started just before finality lasted its whole timeout, and reported the outcome as unknown.

**Cause.** Go's `LookUp` asked each gateway once, and waited for all unless one proved an outcome.

**Fix.** While the lookup waits for another gateway, it asks those that had no outcome again each second.

**Rejected.** The silent gateway can be the only archive, so an earlier end could miss an outcome.

**Test.** `TestLookupBesideASilentGatewayFindsALaterOutcome`.
