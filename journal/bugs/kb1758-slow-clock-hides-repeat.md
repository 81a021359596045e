# KB1758: a gateway whose clock is behind hides a repeat

**Found by** a model tester, on real processes. A validator restarted with a clock 6 minutes slow, and reported an earlier payment as new to a wait and to TypeScript.

**Cause.** The age of a stored payment was the machine's clock less the time of its header, and so 0.

**Fix.** The age is at least the certified time up to the latest checkpoint, plus the monotonic time since that was applied. For a payment of that checkpoint, only the latter counts, so a fast clock marks no new one.

**Test.** `TestAgeOfAnAppliedPaymentNeedsNoRightClock`.
