# KB284: a lookup waits for a silent gateway and reports an old answer

**Found** by a model tester. With one gateway paused, a lookup that started just before finality lasted its whole timeout, and reported the outcome as unknown. **Open.**

**Cause.** Go's `LookUp` asks each gateway once, and waits for all unless one proves an outcome.

**No fix was attempted.** The silent gateway can be the only archive, so an earlier end could miss an outcome. The result is never wrong, and a second lookup asks again.

**Test.** `TestLookupBesideASilentGatewayFindsALaterOutcome` is expected to fail.
