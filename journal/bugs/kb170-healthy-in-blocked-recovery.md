# KB170: `healthy` in a blocked recovery

**Found by** a model tester, on five validator processes. **Fixed.**

**Symptom.** 8 s after their vouch, four validators reported `healthy`, while an approval was missing and no payment could become final. That breaks the promise `recovery`.

**Cause.** The diagnosis took a responsive quorum for working rounds, but a validator with lost votes omits its claims. It read the reason of a block only after 20 s without a checkpoint, counted from the start.

**Fix** (`diagnoseCheckpoint`). A validator with lost votes is at best `joining`. Any validator that knows a reason reports `checkpoint_blocked` after 5 s and two failed views.
In the same run, all four then reported that at 8 s.

**Cost and limit.** `voltra node status` fails for three checkpoints after `vouch --accept-lost-votes`. An intact validator needs those 5 s to notice the block.

**Test.** `TestValidatorIsNotHealthyInBlockedRecovery`.
