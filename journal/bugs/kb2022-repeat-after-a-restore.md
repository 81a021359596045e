# KB2022: a repeated request or list reports a payment that a restore has lost

**Found** by a model as a tester. After a restore, `payment send --csv` printed "3 paid earlier", and a request "final (repeat)". The payees had received nothing.

**Cause.** The wallet answered from its verified record. It lowered its sequence number after a restore ([KB1770](kb1770-wallet-after-a-restore.md)), but kept the records of the lost coins.

**Fix. Invariant: a record is final only while no certified account contradicts it.** The proof that lowers the sequence number also marks the records of the lost coins, including those of the index.
A ranged payment does not show its coin, so it is marked if it is as recent as a lost one or as the file's last outcome. A repeat or a refund first reads the account, and asks for that proof if the read is lower than the file.

A marked payment is pending again when its request is repeated. The wallet submits the same signature, or cancels it if another file can have paid the request ([KB1833](kb1833-another-file-after-a-restore.md)), and signs another only after the verified refusal.
So no gateway can cause a second payment. While a current account lacks the payment and its checkpoint precedes the file's outcomes, the outcome is unknown.

**Cost.** A repeat reads the account, at most once in 8 s for each open wallet. Without a connection, it waits up to 2 s and then answers from the record.
A ranged payment that has survived in the epoch of a lost one must be verified again, which can need an archive.

## A coin that another file has spent since

**Invariant: a record is final only while no gateway proves its refusal.** Each account read also asks for the outcome of the newest paid record, which a restore loses first. Its verified refusal marks it as lost, and counts as a sign of another file.
A file with such a sign asks for the outcome of each request that it repeats. Both SDKs do this.
**Cost:** one more request beside each account read, and one for each repeat of such a file. Beside a silent gateway, a [purchase](kb2380-silent-gateway-delays-a-purchase.md) or a repeat can take 1.5 s longer.
Tests: `TestRepeatReportsNoPaymentWhoseCoinAnotherFileHasRespent`, `TestRefutedSaleIsPaidOnce` (in the traces) and `wallet_searches.test.js`.

## What remains

| Case | Why |
|---|---|
| Another file has spent the lost coin, and no gateway proves the refusal: the validators have forgotten it, or the payment is ranged and still payable. Or the newest record has left the memory for the index, or follows an unnoticed restore | The account shows no difference, and a payment that has survived beyond the retention gets the same answers. Marking the records before the first provably lost one would make surviving rows unknown wherever no archive is listed |
| No gateway answers, or those that answer claim the old account | A repeat without a connection must still succeed |

A [stored snapshot root](kb1833-another-file-after-a-restore.md#what-remains) was tried for the first row. It shows some more restores if an archive is listed, but not which records they have lost.

**Tests.** `TestRepeatPaysOnceWhatARestoreHasLost` (in the traces), `TestRepeatedRequestIsPaidOnlyIfTheRestoredLedgerHasIt` and `TestReplayedAccountCausesNoSecondPayment`. `TestRecordIsLostAfterAnotherFileHasRespentItsCoin` is expected to fail.
