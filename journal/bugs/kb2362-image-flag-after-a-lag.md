# KB2362: a lag let a faulty leader charge an expired payment

**Found by** a model that reviewed the [rule without a register](kb330-false-lock-after-outage.md#the-rule-without-a-register), with 5 replicas in virtual time. One honest validator lagged by 3 checkpoints, all paused for an hour, and a faulty leader made an expired payment final. No honest validator had restarted. **Fixed.**

**Cause.** A report stated that it can be that of an image whenever its validator lacked all its live votes. That state also follows a lag of two certificates, as in any partition, because a standby can have voted meanwhile. One such report and f liars pass the count of R15.

**Fix** (`recovery/restart.go`). Only the stalled path and lost votes set the flag. Cosigning and boundaries still consider the lag.

**Cost.** If over f keys have voted in standbys or in clones of a memory snapshot, the lag of their first processes no longer protects a survivor's expired payment. That is beyond the fault bound ([KB5](kb05-duplicate-key.md)), and was already so for a lag of one certificate.

**Remaining.** A validator also takes the stalled path without a restart of its process: after a state sync, and as a new or lagging member at a boundary. The row of KB330 names those cases.

**Tests.** `TestFaultyLeaderChargesNoExpiredPaymentAfterALagAndAPause`, `TestStalledPathNeedsThreeCheckpointsForAllLiveVotes`, and three mutations.
