# KB1757: a clock that is 20 s off disables the check of `last_epoch`

**Found** by a model as a tester. `payment sign` accepted a last epoch 300 ahead, and the shop charged the abandoned payment after the next purchase.

**Cause.** `Sign` failed only on a proof within 13 s of the device's clock.

**Fix.** That of [KB10](kb10-abandoned-sale.md#a-distant-last-epoch-with-a-connection): once a gateway reports the account, `Sign` needs evidence for the last epoch, whatever the clock shows.

**Test.** `TestDistantSaleWithOutdatedProofsIsNotCharged`.
