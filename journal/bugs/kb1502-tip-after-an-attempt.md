# KB1502: after an attempt, a device pays a request with a tip that another device has paid

**Found** by a model as a tester. Device A's amount was refused, device B paid 3.50, and A then paid 4.00, in both SDKs.

**Cause.** Any record of the request skipped the search for another device's payment. The test of the fix showed the same for a pending record, which `Send`, `Sign`, `Resume` and the next purchase all disclosed again.

**Fix. Invariant: a wallet discloses no chosen amount without a search, whatever its file has tried before.** The search is now a task of the state machine, so both SDKs share the decision.
If it proves another amount, a purchase cancels its pending payment and signs the proven amount, which ends as `duplicate`. A resubmission by `Resume` or in the background searches too, and then cancels.

**Cost.** One round trip for each repeated call or resubmission of such a payment, and up to 2 s without an answer. The search of a new purchase now runs beside its account read, and within its timeout.

**Tests.** `TestEarlierAttemptHidesNoChosenAmountOfAnotherFile`, `wallet.test.js`, and `TestFilesPayOneChosenAmountAfterAnyAttempt`, whose traces the TypeScript wallet replays.
