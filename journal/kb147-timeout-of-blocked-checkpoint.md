# KB147: a recovery is slow after a long block (fixed)

**Found by** a model tester, on real processes. The only holder of 20 final payments was stale, and was vouched for after 240 s of downtime. The next final payment took 36 to 54 s, where L4 allows 30 s.

**Cause.** The others were a running quorum, and each of their views failed for lack of the holder's approval. So the timeout had grown to 14 s, and the reset of KB31, which needs a missing quorum, did not apply.
The recovery took up to four such views, because only every other one retains locks. The holder's timer had the base timeout and ran ahead, so it showed about ten views and could lead none.

**Fix** (`Coordinator.HandleValidatorReturn`). A timeout of at least four times the base is reset when any validator starts, or a member of the sample responds again. That also covers a checkpoint that waits for reports (R15).
Each reset raises that factor by one, so faulty validators cannot keep the views too short. No voting rule changes.

| Alternative, not built | Reason |
|---|---|
| No growth while an approval is missing | A slow survivor can need the longer views, and validators with intact disks do not see the approvals |
| A reset at every return | One faulty validator could stop the growth. The 12 views in which approvals protect locks would also be shorter |

**Cost.** A network that needs a long timeout reaches it later while validators keep returning: at worst after 128 views instead of 28 for eight times the base.
After each reset in one epoch, a later return can find a timeout that is 1.5 s longer. Above 128 validators, only the samples that hold a validator notice its return without a restart.

**Tests.** `TestRecoveryTimeDoesNotGrowWithDowntimeOfStaleHolder`, `TestRecoveryTimeDoesNotGrowWithPartitionOfSurvivor` and `TestTimeoutGrowsDespiteRepeatedReturns`.
