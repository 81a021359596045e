# KB1833: after a restore of the network, a file misses another file's payments

**Found** by a model as a tester. A restore lost 3 spends of one file. Another file paid a list of 2 rows, and the first one paid it again without a question.

**Cause.** The file lowered its sequence number, and counted all coins below it as its own. Its fillers also let a payment from before the restore pass those coins.

**Fix.** A file that has lost spends explains no coin, so any spent coin counts as skipped. If there is one, it cancels each pending exact payment with a reference, and signs no filler while it still submits that payment.
Repeating the request then needs a confirmation.

**Cost.** For 31 days, such a file needs a confirmation for each request with a reference and no `last_epoch`, even if it is the account's only one. The call that detects the restore ends with an unknown outcome if it submits such a payment.

**The model's invariants.** The first fix switched off two for every run with a restore: that the only file assumes no second one, and that it needs no confirmation. They now hold unless the file has lowered its bound to a number above 0.
The two about the lower bound hold too: it falls once, to the number of a certified account, and is a lower bound from then on.

**As many coins as were lost.** The account then shows no difference, but the ledger refuses the file's newest payment. Each account read now [asks for that](kb2022-repeat-after-a-restore.md#a-coin-that-another-file-has-spent-since). Test: `TestRequestOfAFileThatHasRespentAllLostCoinsNeedsAConfirmation`.

## What remains

| Case | Why |
|---|---|
| Other files spend exactly as many coins as were lost, and no gateway proves the refusal of the newest payment that the file has in memory with a reference | The account shows no difference, and no header shows a restore. That includes a newest payment that has no reference, or is ranged and not yet refused. A stored snapshot root covers only a part of it, as below. Without an archive it needs an accumulator in the header, which was not built |
| Only an archive proves that refusal, and it is stopped, or over 1.5 s slower than the other gateways | A purchase must succeed beside a faulty gateway. It [waits for that time](kb2380-silent-gateway-delays-a-purchase.md): `TestPurchaseWaitsForTheRefusalFromASlowArchive` |
| A gateway or a shop still holds the pending payment | The fix above leaves this case: once the gap is filled, the payment and its void are rivals, and either can win. Any later purchases fill that gap too. No wallet can prevent it: a signed payment is valid until its expiry, and only one of its coin can exclude it |

**Attempt, not kept.** A prototype in Go stored the newest certified root after each `Send`, and compared it with a gateway's header of that number at each account read. With mock gateways, a restore lost one payment, and another file spent its coin:

| Lost payment | Paid twice today | With the root |
|---|---|---|
| Any, without an archive | 6 of 6 | 6 of 6 |
| Exact with a reference, with an archive | 0 of 2 | 0 of 2 |
| Ranged or without a reference, with an archive, right after the backup | 2 of 2 | 2 of 2, because the root precedes the payment |
| The same, a minute after the backup | 2 of 2 | 0 of 2 |

So it closes the last row, for a header and a certificate with each purchase, which failed the test of [KB240](kb240-archive-delays-purchases.md) and `TestConcurrentPurchasesAfterAnAbandonedSaleShareTheirProof`.
It kept the root in memory. A complete version needs a new field in the storage of both SDKs, one shared query for concurrent purchases, and a root for the payments from `Sign`. That is left to try.

**Tests.** `TestFileAsksAfterARestoreHasLostItsSpends` and `TestPendingPaymentIsNotPaidAgainAfterARestore` (in the traces). `TestFileAsksAfterAnotherHasRespentAllItsLostCoins` and `TestHeldPaymentIsNotPaidAgainAfterARestore` are expected to fail.
