# KB330: a false lock charges an expired payment after an outage

**Found** by a model, while closing the same fault for votes ([clocks.md](../clocks.md)). **Open.**

**Cause.** The batches of the first two epochs after an outage, or three if the first was reported before it, have the checkpoint times from before the outage. A faulty batcher can pack a payment there that has expired since.
It gets no honest vote, but a provisional entry needs none (R15). It becomes one in three ways:

| Who lists it | Needs |
|---|---|
| A faulty leader | Nothing else |
| An honest leader that retains locks, as after a restart of all validators | One false lock, which can be the batcher's |
| An honest leader with a bare quorum of reports | So many false locks that the entry is not excludable |

The payer has signed that payment, no validator has refused it, and a final cancellation still prevents it.

| Option | Why not |
|---|---|
| No prepare vote for a provisional entry that has expired | Absent validators can have decided it in time. Then no proposal may exclude it, and the checkpoint waits for their return |
| The same, only if the proposal's own reports can exclude it | A faulty leader chooses a bare quorum with the liars' locks. It would end the second row, but one reported lock is also all that shows a survivor's final payment after an undetected rollback of over a fifth, and most such recoveries outlast an expiry. A lost final payment is worse than a late one |

**Test.** `TestFalseLockChargesNoExpiredPaymentAfterAnOutage` is expected to fail, for the second row. The other rows follow from the rules and have no test.
