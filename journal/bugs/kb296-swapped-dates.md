# KB296: swapped adjacent dates passed as a period

**Found by** a model tester, by reading, and shown in a test. **Fixed.**

**Cause.** A date in `--to` ends at the next midnight, which equals a `--from` of the next day. That counted as an empty period.

**Fix.** It is refused like any other period that starts after its end.

**Test.** `TestSwappedAdjacentDatesAreRefused`.
