# KB1508: `final_at` is the cutoff of the next checkpoint

**Found by** a model tester, on real processes, in 3 of 3 lookups.

**Cause.** The response took the header's own time. By R11, a checkpoint's cutoff is the time of its predecessor.

**Fix.** It takes that time. `age_ms` is at least 1 beside it, because Go compares `final_at` with the device's clock if there is no age.

**Test.** `TestDuplicateNamesTheFirstPaymentAndItsTime`, whose header now has two different times.
