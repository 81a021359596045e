# KB2105: the correction of slow clocks revives expired vouchers

**Found** by a model reviewer of [KB1614](kb1614-outage-across-deadline.md), in a unit test.

**Cause.** If most clocks were behind for one checkpoint, the next step was an outage that started at the false time. For up to 48 hours, vouchers that had long expired could be captured, and releases waited.

**Fix.** An outage starts no earlier than the time floor, which never decreases.

**Cost.** While wrong clocks have left the floor ahead of the time (KB34), an outage starts no grace.

**Tests.** `TestCorrectedClocksReviveNoExpiredVoucher` and `TestGraceStartsAtTheTimeFloorAfterSlowClocks`.
