# KB49: the wallet signed spent or reserved coins

**Found** by a model tester. It showed in `Sign` without a connection, in the fillers of `Resume` and `Cancel`, and with a declined payment of a version 1 file.

**Cause.** Only final payments raised the stored count, and a declined payment of version 1 reserved no coin.

**Fix.** The header stores the first unspent coin as of the latest signature, conflict or confirmed account answer. Each confirmed answer replaces it, also with a lower one. The migration derives it from the records. `Resume` and `Cancel` read the account, and drop fillers whose coins are spent. A declined payment becomes pending when its request is repeated.

**Cost.** An answer below the stored count is asked for again after 1 s, because accounts can lag by that.

**Tests.** `TestOfflineSignUsesTheNextCoin`, `TestResumeSignsNoSpentCoin`, `TestResumeLeavesNoFillerOfASpentCoin` (a race of the first fix, which `TestWalletModel` found), `TestSignReservesTheCoinOfAPaymentThatVersion1ListsAsDeclined`.

**Successors.** `TestSignReplacesOnlyAfterItsRefusalAPaymentThatVersion1ListsAsDeclined` replaces `TestSignReservesTheCoinOfAPaymentThatVersion1ListsAsDeclined`. The wallet now cancels the declined payment first.
