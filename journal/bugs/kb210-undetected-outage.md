# KB210: the view timeout grew in an outage that the statuses did not show

**Found by** a model tester, on ten validator processes. **Partly fixed.**

**Symptom.** One validator received nothing, and three were down for 5 minutes. After one of those returned, the honest bare quorum formed no checkpoint for 78 s.

**Cause.** The reset of [KB31](kb31-view-timeout.md) follows a time without a quorum of statuses. The validator that was cut off still sent its own.

**Fix.** Up to 128 validators, one whose statuses say that it hears too few others counts as absent. The members of a connected honest quorum never say so, so liars gain no reset.

**Failed attempt.** A reset at any return, after eight views without a quorum certificate, was built. It lets liars reset the honest validators of a slow network one at a time, as in [KB147](kb147-timeout-of-blocked-checkpoint.md), and failed `TestTimeoutGrowsDespiteRepeatedReturns`.

**Second fix.** A liar that sends statuses and no votes looks like a slow validator, for which the timeout must grow. So the timeout stays, but a view ends at once
if its leader has been silent for that whole timeout ([failure detector](../failure-detector.md)).

**Third fix.** Above about 250 validators, too few have the leader in their sample for that. So in a view of at least 10 s, each validator asks the leader for an echo, and ends the view after an eighth of its timeout without one.
A running leader gets one request from each validator. This ran with five replicas in virtual time, and not at that size.

**Still open.** A faulty leader answers the echo, and its view takes the whole timeout of up to 50 s. It looks like an honest leader in a slow network, and liars can feign a return, which is why the attempt above failed.
After an outage of 30 minutes among five replicas, the checkpoint came 46 s after the return. `TestFaultyLeaderDelaysNoCheckpointBy30SecondsAfterAnUndetectedOutage` is expected to fail.
That is one failed attempt, and no proof. Nothing was tried for the 10 s of each absent leader, or for a validator that receives nothing in a network above 128.

**Tests.** `TestLongViewEndsEarlyOnlyIfItsLeaderSendsNoEcho`, `TestViewTimeoutIsResetAfterOutageWithOneWayCut` and `TestViewTimeoutIsResetAfterOutageWithLiar`.
