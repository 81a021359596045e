# KB2380: a silent gateway added 1.5 s to a purchase

**Found** by a model tester, on real processes, after the fix of [KB2022](kb2022-repeat-after-a-restore.md). Beside one silent gateway of three, a purchase whose previous payment was forgotten took 1.56 s instead of under 0.1 s.

**Cause.** The account read waited for the outcome of that payment, which the silent gateway could have proven as an archive.

**Fix.** After two claims of a forgotten outcome, the read waits for twice the time that they took, and at least the hedge delay of 300 ms. The question continues in the background, and a repeat still waits for its end. Both SDKs do this. The tester's purchase now took 377 ms.

**Cost.** A purchase no longer waits for an archive that is slower than that. It can then pay twice as in [KB1833](kb1833-another-file-after-a-restore.md#what-remains), and a wallet that closes before the archive answers does not notice the restore (KB2022).

**Tests.** `TestSilentGatewayDelaysNoPurchaseAfterAForgottenPayment`, `TestRepeatWaitsForTheRefusalFromASlowArchive`, `TestPurchaseOnASlowLinkWaitsForTheRefusalFromAnArchive` and `wallet_searches.test.js`.
