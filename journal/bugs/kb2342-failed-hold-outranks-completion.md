# KB2342: a failed capture of a hold outranked its completion

**Found by** a model tester, by reading, and reproduced by tests of both SDKs. `--open-holds` had tried to capture a hold of 8.00, which was refused or lost. The next run had the completion of 2.75, and charged 8.00 or reported 8.00 as unfunded.

**Cause.** Any record of the journal fixed the amount of its voucher.

**Fix.** The record of a hold does so only once it is final. A pending one is still resumed first, because it can have applied, and is then reported with its own amount.

**Tests.** `TestCompletionReplacesARefusedCaptureOfItsHold`, `TestCompletionReplacesAPendingCaptureOfItsHoldUnlessThatHasApplied` and KB2342 in `depot_holds.test.js`.
One case of `testdata/depot_vectors.json` expected the bug for a pending hold. It now has a final one, and three further cases have a pending or a refused one.
