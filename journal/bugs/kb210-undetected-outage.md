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

**Fourth fix** (`replica/returns.go`, `Coordinator.HandleReturnNotice`). A faulty leader answers the echo, and its view took the whole timeout of up to 50 s. An outage ends with the return of an honest validator, so that one now tells all others.
A notice, or a member's first status after 10 s, shortens a timeout of 20 s or more to 10 s. Unlike in the failed attempt, the limit belongs to the returning validator and doubles with each use.
So a liar cannot use up the limit of an honest validator, shortens each other validator's timeout at most twice in an epoch, and never below 10 s. A leader that is absent then costs the 1.3 s of its probe.

| Return after 30 minutes, five replicas, a faulty leader | Before | After |
|---|---|---|
| A restart | 46 s | 11 to 13 s |
| The end of a partition, or of a cut toward the validator | Not measured | 11 to 13 s |
| The end of a cut from the validator | 46 s | Under 30 s |

It ran in virtual time only, and not above 128 validators.

**Cost.** One message kind. In a network whose views need over 10 s, liars can delay the growth with up to 2nf feigned returns. Such a network already took over two minutes for each checkpoint.

**Still open.** Each faulty leader costs 10 to 20 s, so several in a row exceed 30 s. A validator's second return shortens only a timeout of 40 s. One whose own messages were lost has had contact throughout, and above 128 validators only the samples that hold it notice its return.
A lower limit, or more uses, would give the liars the attack of KB147: a liar looks like a slow validator, and can feign a return. Votes to all validators, from which anyone forms the lock, would end a faulty leader's view without that. They were not built.
`TestFaultyLeaderDelaysNoCheckpointBy30SecondsAfterASecondReturn` is expected to fail.

**Tests.** `TestLongViewEndsEarlyOnlyIfItsLeaderSendsNoEcho`, `TestViewTimeoutIsResetAfterOutageWithOneWayCut`, `TestViewTimeoutIsResetAfterOutageWithLiar`,
`TestFaultyLeaderDelaysNoCheckpointBy30SecondsAfterAnUndetectedOutage`, `TestValidatorAnnouncesEachReturnOnceInALateView` and `TestRepeatedReturnNoticesDoNotStopTheGrowth`.
