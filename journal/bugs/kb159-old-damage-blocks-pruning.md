# KB159: old damage kept a lowered disk cap from freeing space

**Found by** a model, in a review, and reproduced in a test: a start on a full copy-on-write disk failed despite a lowered cap.

**Cause.** A start omitted its early pruning after any damage, so that no evidence is removed before the stale mark is durable.
Since [KB108](kb108-damaged-sector.md), harmless damage stays in its segment, so every later start omitted it.

**Fix.** Only damage after the restored image defers the pruning. Earlier damage never marks a disk stale. It is still not repaired, and ends with its segment.

**Cost.** None.

**Test.** `TestLoweredCapIsAppliedDespiteOldDamageToTheLog` in `internal/storage`.
