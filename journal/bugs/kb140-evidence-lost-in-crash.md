# KB140: a crash hid a reversed payment

**Found by** a model reviewer, by reading. It needs more than a fifth of the validators to lie or lose votes. **Fixed.**

**Symptom.** In a deterministic test, a payment of the open epoch became final while the validator stored a checkpoint that applies its rival.
After a crash before `conflict.json`, the validator ran on with that checkpoint and no evidence. The window is one job, so this was not shown on real processes.

**Cause.** R16 compared the checkpoint with the final payments before the job that stores it, and again after it. A restart repeats the first comparison, but not the second.

**Fix.** From the first comparison on, the tracker finalizes no rival of a payment that the checkpoint applies. So every conflict is found before the checkpoint is stored, and the second comparison is gone.
Moving that comparison between the execution and the write was not built: the rounds also go on during the write.

**Cost.** One hash lookup for each payment that becomes final during the job, as in the second comparison.

**Test.** `TestCrashAfterStoringCheckpointHidesNoReversal` (5 and 10 validators), and a mutation of R16.
