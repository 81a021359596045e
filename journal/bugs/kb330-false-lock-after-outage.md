# KB330: a false lock charges an expired payment after an outage

**Found** by a model, while closing the same fault for votes ([clocks.md](../clocks.md)). **Open**, except after a plain restart with an honest leader.

**Cause.** The batches of the first two epochs after an outage, or three if the first was reported before it, have the checkpoint times from before the outage. A faulty batcher can pack a payment there that has expired since.
It gets no honest vote, but a provisional entry needs none (R15). It becomes one in three ways:

| Who lists it | Needs |
|---|---|
| A faulty leader | Nothing else |
| An honest leader that retains expired locks: after its vouch, its veto or two failed views | One false lock, which can be the batcher's |
| An honest leader with a bare quorum of reports | So many false locks that the entry is not excludable |

The payer has signed that payment, no validator has refused it, and a final cancellation still prevents it.

| Option | Why not |
|---|---|
| No prepare vote for a provisional entry that has expired | Absent validators can have decided it in time. Then no proposal may exclude it, and the checkpoint waits for their return |
| The same, only if the proposal's own reports can exclude it | A faulty leader chooses a bare quorum with the liars' locks. It would end the second row, but one reported lock is also all that shows a survivor's final payment after an undetected rollback of over a fifth, and most such recoveries outlast an expiry. A lost final payment is worse than a late one |

**Partial fix.** At first every restart of all validators was in the second row, so one faulty batcher sufficed. The [review](../review-vetoes-clocks-restore.md) noted that an excludable entry was never decided within the fault bound.
A leader now omits such an entry if it has expired, and voters check nothing new. It costs one more candidate. The price is beyond the bound: after undetected rollbacks of over a fifth,
an expired final payment is lost if neither the leader nor every quorum includes a survivor. The survivor then stops with the evidence.

**Tests.** `TestFalseLockChargesNoExpiredPaymentAfterAnOutage` now tries every liar but the leader, and passes. `TestFaultyLeaderChargesNoExpiredPaymentAfterAnOutage` is expected to fail, for the first row. The other rows follow from the rules and have no test.
