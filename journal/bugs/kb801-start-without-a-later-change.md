# KB801: a validator starts among the leaked keys of an earlier configuration

**Partly fixed. Found** by a model reviewer; the [review](../review-configurations.md#findings) has the case.

**Cause.** A validator asked `transport.join_urls` only while it heard too few peers. Leaked keys of its old configuration count as peers, so it voted with them and never asked.

**Fix. Invariant: a validator runs no session before it has asked all of its join URLs for later changes.** One that has a later change signs nothing of the earlier configuration. The changes are verified, so the URLs need no trust.

**Cost.** A start takes up to 2 s longer if a join URL does not answer.

**Second fix.** A URL that had not answered within those 2 s was never asked again. It now is, at intervals of up to 30 s, until it answers. A validator on the other history then stops with the evidence, unless that history has the same changes.

**What remains.** A validator without a join URL that answers within those 2 s has the inputs of a network that never changed. Let the leaked keys send what their validators would have sent without the change, and let the messages of all later members be delayed. The honest members then have the disks and messages of a quorum that restarts while the others are down, which must resume.
That holds for a stopped, an erased and a restored disk, and for any longer timeout. Waiting for a join URL without one would let that one host halt the network.

**Tests.** `TestStartLearnsALaterChangeFromAnyJoinURL` and `TestJoinURLThatFailsAtTheStartIsAskedAgain` cover the requests, and `TestValidatorWithAChangeSignsNoEarlierCheckpoint` and `TestForkedValidatorStopsAnsweringWhenItGetsTheChange` their effect; no test runs both in one process. `TestLeakedKeysBelowAQuorumCannotForkAStoppedValidator` has no join URL, and is expected to fail.
