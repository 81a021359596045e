# KB1429: the unfunded payment of a busy shop is refused late

**Found by** a model tester, on real processes without a fault. An account had 80 credits and 80 debits a second. **Open.**

**Cause,** by reading. So many live credits rule out a witness. R14 then needs a first entry of the void in a closing epoch, the checkpoints of the credits that were live then, and a second entry: 4 to 6 s at best.
The account's debits in the open epoch also keep the void out of most closing epochs. One run had 10 of 12 refusals over 5 s, and up to 15.7 s.

**Attempt, not kept.** The gateway always sent the void to the sequencer too, which sealed its voids before its first payments of each epoch.
In three runs, 3 to 5 of 12 refusals took over 5 s, up to 10.7 s. But the account's payments then took up to 1.8 s instead of 0.5 s. Meeting 5 s needs a change of R14.

**Expected failure.** `TestUnfundedPaymentOfABusyShopIsRefusedInTime`.
