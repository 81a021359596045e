# KB1429: the refusal of a busy account's unfunded payment is late

**Found by** a model tester, on real processes without a fault: up to 14 s instead of 5 s.

**Cause.** R14 makes such a void wait for a closing epoch, and then for the checkpoints of the credits that were live at its first entry.

**Open.** No fix has been tried.

**Test.** `TestUnfundedPaymentOfABusyShopIsRefusedInTime`, an expected failure.
