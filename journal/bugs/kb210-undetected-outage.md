# KB210: the view timeout grew in an outage that the statuses did not show

**Found by** a model tester, on ten validator processes. **Partly fixed.**

**Symptom.** One validator received nothing, and three were down for 5 minutes. After one of those returned, the honest bare quorum formed no checkpoint for 78 s.

**Cause.** The reset of [KB31](kb31-view-timeout.md) follows a time without a quorum of statuses. The validator that was cut off still sent its own.

**Fix.** Up to 128 validators, one whose statuses say that it hears too few others counts as absent. The members of a connected honest quorum never say so, so liars gain no reset.

**Failed attempt.** A reset at any return, after eight views without a quorum certificate, was built. It lets liars reset the honest validators of a slow network one at a time, as in [KB147](kb147-timeout-of-blocked-checkpoint.md), and failed `TestTimeoutGrowsDespiteRepeatedReturns`.

**Second fix.** A liar that sends statuses and no votes looks like a slow validator, for which the timeout must grow. So the timeout stays, but a view ends at once
if its leader has been silent for that whole timeout ([failure detector](../failure-detector.md)).

**Still open,** above about 250 validators, by calculation. Too few then have the leader in their sample for the others to follow their view. Each absent leader costs up to 50 s there.
At any size, so does a view that the liar leads.

**Tests.** `TestViewTimeoutIsResetAfterOutageWithOneWayCut` and `TestViewTimeoutIsResetAfterOutageWithLiar`.
