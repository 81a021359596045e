# KB801: a validator starts among the leaked keys of an earlier configuration

**Partly fixed. Found** by a model reviewer; the [review](../review-configurations.md#findings) has the case.

**Cause.** A validator asked `transport.join_urls` only while it heard too few peers. Leaked keys of its old configuration count as peers, so it voted with them and never asked.

**Fix. Invariant: a validator runs no session before it has asked all of its join URLs for later changes.** One that has a later change signs nothing of the earlier configuration. The changes are verified, so the URLs need no trust.

**Cost.** A start takes up to 2 s longer if a join URL does not answer.

**What remains.** A validator without a join URL that answers within those 2 s has the inputs of a network that never changed. Waiting longer would halt a network whose validators all restart.

**Tests.** `TestStartLearnsALaterChangeFromAnyJoinURL` covers the requests, and `TestValidatorWithAChangeSignsNoEarlierCheckpoint` their effect; no test runs both in one process. `TestLeakedKeysBelowAQuorumCannotForkAStoppedValidator` has no join URL, and is expected to fail.
