# KB330: a false lock charges an expired payment after an outage

**Found** by a model, while closing the same fault for votes ([clocks.md](../clocks.md)). **Open.**

**Cause.** The batches of the first two epochs after an outage, or three if the first was reported before it, have the checkpoint times from before the outage. A faulty batcher can pack a payment there that has expired since.
It gets no honest vote, but a provisional entry needs none (R15). It becomes one in three ways:

| Who lists it | Needs |
|---|---|
| A faulty leader | Nothing else |
| An honest leader that retains locks: after a restart of all validators, its vouch, its veto or two failed views | One false lock, which can be the batcher's |
| An honest leader with a bare quorum of reports | So many false locks that the entry is not excludable |

The payer has signed that payment, no validator has refused it, and a final cancellation still prevents it.

| Option | Why not |
|---|---|
| No prepare vote for a provisional entry that has expired | Absent validators can have decided it in time. Then no proposal may exclude it, and the checkpoint waits for their return |
| The same, only if the proposal's own reports can exclude it | A faulty leader chooses a bare quorum with the liars' locks. It would end the second row, but one reported lock is also all that shows a survivor's final payment after an undetected rollback of over a fifth, and most such recoveries outlast an expiry. A lost final payment is worse than a late one |

**A partial fix, reverted.** A [review](../review-vetoes-clocks-restore.md) noted that an excludable entry was never decided within the fault bound. So in commit a91e65f, a leader omitted such an entry after a plain restart if it had expired.
The [next review](../review-fencing-and-proofs.md) showed the price (KB502): after undetected rollbacks of a quorum, a running survivor lost a final payment that 583932b kept. A survivor's report equals a liar's, so no rule has both results.
That review advised keeping the change. It was reverted, because an entry that can have been decided must never be excluded, and because a faulty leader could charge the expired payment anyway, so users had gained no guarantee.

**Tests.** `TestFaultyLeaderChargesNoExpiredPaymentAfterAnOutage` and `TestFalseLockChargesNoExpiredPaymentAfterAnOutage` are expected to fail, for the first two rows. The third follows from the rules and has no test.
`TestRunningSurvivorKeepsAnExpiredFinalPaymentAfterRollbacks` fails with a91e65f.
