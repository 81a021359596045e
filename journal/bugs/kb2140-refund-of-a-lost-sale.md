# KB2140: a repeated refund pays back a sale that a restore has lost

**Found** by a model as a reviewer of the fix for [KB2022](kb2022-repeat-after-a-restore.md), which caused it. A restore lost a sale of 100.00 and its refund. The shop repeated `payment refund`, and paid 100.00 that it had never received.

**Cause.** A lost refund was reserved and sent again. Its sale had been verified only on the lost chain.

**Fix. Invariant: a lost refund is sent again only after a gateway has proven its sale since.** The caller's receipt does not count, because one of the lost chain still verifies.
Otherwise the wallet sends nothing, and the amount stays reserved. The outcome is unknown, and no decline: whoever holds the lost payment can submit it until it expires. Only the Go SDK has a wallet with refunds.

**Cost.** A lost refund of a sale that the validators have forgotten needs an archive among the gateways.

**Test.** `TestLostRefundIsPaidAgainOnlyIfTheRestoredLedgerHasItsSale`.
