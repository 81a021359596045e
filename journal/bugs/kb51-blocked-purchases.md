# KB51: finished or expired payments blocked the next one

**Found** by a model tester. `KeepSigned` declined `Send` after the shop had submitted, `wallet cancel` exited before its filler was sent, and slow gateways broke a series.

**Cause.** Kept payments caused no account query, nothing waited for fillers, and a series was inferred from time.

**Fix.** `Send` reads the account when a payment is kept. `Resume` and `Cancel` wait for fillers, each purchase resumes idle ones, and a filler expires with the payments that it serves. A series [needs `KeepSigned`](kb10-abandoned-sale.md). Queries for the outcome of a spent coin are limited to 256 per purchase, and go on after its wait of 1 s; before, two timeouts left a final payment pending.

**Cost.** One account query for each `Send` while a payment is kept, and the time of the fillers in `Resume` and `Cancel`.

**Tests.** `TestKeepSignedAllowsSendAfterTheShopHasSubmitted`, `TestCancelSpendsTheCoinOfAnExpiredPaymentBeforeItReturns`, `TestGapIsFilledAfterALongOutage`, `TestOutcomesOfASubmittedSeriesAreLearnedFromSlowGateways`.
