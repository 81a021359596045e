# KB1837: the first purchase has no outcome after over 1,024 lost spends

**Found** by a model as a tester. After a restore had lost 1,500 payments, the next one with `last_epoch` ended with an unknown outcome.

**Cause.** It reads no account, so its `min_sequence` was the old count, and the wallet filled no gap of over 1,024 coins.

**Fix.** A gap that a certified account shows as lost spends is filled whatever its width, with up to 1,024 fillers at a time.

**Cost.** One payment of 0.01 to the account itself for each lost spend.

**Limit.** If the fillers take longer than the call's timeout, its outcome is unknown. The next purchase does not wait for that payment.

**Tests.** `TestRangedPaymentIsFinalAfterManyLostSpends` (in the traces).
