# KB1960: the unfunded payments of a busy payer delay its valid ones

**Found by** a model tester, on five validator processes with 70 ms on each link. One payer made 150 payments a second, and ten unfunded ones. Up to 11% of the valid ones took over 2 s.

**Cause.** A void with a witness gets votes only in the open epoch. One that was on its way while the validators applied a checkpoint got too few, and held its payer's coin until its own checkpoint.

**Fix.** From wire version 10 on, batchers prefer a [margin](kb1429-unfunded-payment-of-a-busy-shop.md), and that also gets votes in the closing epoch. Those voters count the credits of the checkpoint that they have just applied, so all still start from one snapshot.
Before, 188 of 4,496 payments took over 2 s. In two runs afterwards none did, and the slowest took 0.8 s. A void without a margin, as in KB1429's row, can still do this.

**Cost.** A validator keeps the payments of the applied checkpoint for one more epoch.

**Test.** `TestVoidWithAMarginCountsTheAppliedCreditsInTheClosingEpoch`.
