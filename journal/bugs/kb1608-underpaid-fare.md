# KB1608: a lost fare was reported as captured earlier, for another amount

**Found** by a model tester, on five validator processes. A voucher of a fare of 5.00 was first captured for an exit of 0.10, and the fare was then `captured_earlier` with 0.10.

**Cause.** Only completions were compared with the fare that the journal had captured.

**Invariant: each fare is paid by its voucher's capture, or is listed.** One function decides that for all types. A fare above the amount that another journal has captured is listed too.

The depots of the scenario `retail` capture amounts that differ by 0.01, so its check now accepts that loss, and requires the lower capture for it.

**Test:** `TestSingleFareIsListedAfterTheCaptureOfACheaperExit`, and `depot_vectors.json`.
