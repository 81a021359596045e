# KB125: the kept side of a fork stayed stopped

**Found by** a model tester, on real processes. **Fixed.**

**Symptom.** The operators followed the steps for conflicting checkpoints and kept the shorter history. Its four validators stayed in `conflicting_checkpoint`.

**Cause.** The side that is behind detects a fork and writes `conflict.json`, whichever side is kept. The steps dealt only with the discarded side, and did not mention its archives.

**Fix.** The [procedure](../../docs/reference/recovery.md#conflicting-checkpoints) now has a step for the kept side, and moves the archives away. The program is unchanged: only the operators know which history is kept, and a validator that meets the other one again stops again.

**Test.** `TestKeptHistoryResumesWithoutItsEvidence` (10 validators) follows the steps. `TestValidatorResumesOnceItsConflictFileIsMovedAway` moves the file of a real process.
