# KB147: a recovery is slow after a long block (fixed)

**Found by** a model tester, on real processes. The only holder of 20 final payments was stale, and was vouched for after 240 s of downtime. The next final payment took 36 to 54 s, where L4 allows 30 s.

**Cause.** The others were a running quorum, and each of their views failed for lack of the holder's approval. So the timeout had grown to 14 s, and the reset of KB31, which needs a missing quorum, did not apply.
The recovery took up to four such views, because only every other one retains locks. The holder's timer had the base timeout and ran ahead, so it showed about ten views and could lead none.

**Fix** (`Coordinator.HandleValidatorReturn`). A validator with lost votes resets a timeout of at least four times the base when any validator starts, or a member of its sample responds again.
Each reset raises that factor by one, so a validator in a restart loop does not stop the growth. No voting rule changes.

| Alternative, not built | Reason |
|---|---|
| No growth while an approval is missing | A slow survivor can need the longer views, and validators with intact disks do not see the approvals |
| A reset at every return | One faulty validator could stop the growth. The 12 views in which approvals protect locks would also be shorter |

**Failed attempt.** At first every validator did so. A model reviewer showed that liars can then reset one validator at a time, and pull the others along by repeating its view.
In its model, a timeout of 6 s held after 29 minutes instead of 43 s with five validators. Validators with lost votes count toward f, so within the fault bound they pull nobody.

**Cost and limits.** A liar can still do that to a quorum that needs such validators, which it can also block ([KB146](kb146-liar-blocks-recovery.md)).
[KB171](kb171-timeout-with-one-vouch.md) covers a block with at most f such validators. A running quorum that waits for reports (R15) keeps its long timeouts. Each view that fails after the return then costs up to 50 s.
After each reset in one epoch, a later return can find a timeout that is 1.5 s longer. Above 128 validators, only the samples that hold a validator notice its return without a restart.

**Tests.** `TestRecoveryTimeDoesNotGrowWithDowntimeOfStaleHolder`, `TestRecoveryTimeDoesNotGrowWithPartitionOfSurvivor` and `TestTimeoutGrowsDespiteRepeatedReturns`.
