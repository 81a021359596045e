# KB2380: a silent gateway adds 1.5 s to a purchase (open)

**Found** by a model tester, on real processes, after the fix of [KB2022](kb2022-repeat-after-a-restore.md). Beside one silent gateway of three, a purchase whose previous payment was forgotten took 1.56 s instead of under 0.1 s.

**Cause.** The account read waited for the outcome of that payment, which the silent gateway could have proven as an archive.

**Undone fix.** After two claims of a forgotten outcome, the read waited for twice the time that they took, and at least 300 ms. The question continued in the background, and a repeat waited for its end. The tester's purchase took 377 ms.
But beside an archive with answers of 1 s, a purchase then paid a request twice, as in [KB1833](kb1833-another-file-after-a-restore.md), and a wallet that closed before the answer did not notice the restore (KB2022).
A silent gateway and a slow archive give the same answers until then, so both SDKs wait for 1.5 s again.

**Tests.** `TestSilentGatewayDelaysNoPurchaseAfterAForgottenPayment` and the test of this bug in `wallet_searches.test.js` are expected to fail. `TestPurchaseWaitsForTheRefusalFromASlowArchive`, `TestRepeatWaitsForTheRefusalFromASlowArchive`, `TestPurchaseOnASlowLinkWaitsForTheRefusalFromAnArchive` and `wallet_searches.test.js` guard the wait.
