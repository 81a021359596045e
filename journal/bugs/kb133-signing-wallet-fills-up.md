# KB133: a wallet that only signs filled up

**Found** by a model tester. With `KeepSigned`, an open wallet returned `ErrWalletFull` after 16,384 sales that were all final.

**Cause.** It had nothing to cancel, so it never read its account again.

**Fix.** It reads the account whenever the number of its unspent coins with a payment is a multiple of 256.

**Cost.** Every 256th `Sign` waits for an account query.

**Tests.** `TestWalletThatOnlySignsLearnsOfSubmittedPayments`.
