# KB173: a cosigner completed a quorum of recent images

**Found by** a model reviewer, by reading, and shown on five validator processes. **Fixed,** by undoing a part of the fix of [KB30](kb30-unsigned-claims.md).

**Symptom.** During an upgrade from data directory 1, three validators returned to snapshots of the current checkpoint. They started with an intact, lagging one, while the only holder of 20 final payments was down.

| Binary | Result, in two runs each |
|---|---|
| 4731357, without cosigning | The network waits for the holder, and keeps all 20 |
| c669790 | It resumes. All 20 are lost, and a rival becomes final |
| The fix | As 4731357 |

**Cause.** The cosigner relied on the memory of the other signers. A validator that has just resumed by the stalled path can be a recent image, which has none.

**Fix** (`hasAllLiveVotes`). A validator states its votes to a cosigner only after the normal path, or three checkpoints after the stalled path, and never with lost votes. Cosigning also begins only once quorum - 1 others vote.
A model reviewer showed that a paused validator can lack the votes of its standby ([KB146](kb146-liar-blocks-recovery.md)), so one that was two certificates behind waits too.
If over f standbys finalize a payment and stop before a second certificate, nothing shows that, and a cosigner can still complete the quorum ([KB5](kb05-duplicate-key.md)).

**Cost.** After an upgrade or a restart of all, a quorum that needs an unconfirmed disk waits again, for one more validator or `vouch --disk-is-current`.
No rule avoids both: the four validators have the same disks and messages if the three crashed at the time of their snapshots. With a confirmed disk in the cosigner's place, the loss remains ([KB1](kb01-old-images.md)).

**Tests.** `TestCosignerCompletesNoQuorumOfRecentImages`, `TestCosignerCompletesQuorumRightAfterAPeersRecovery`, `TestValidatorThatCanLackVotesStatesNone` and three mutations of R13.
The other tests of cosigning keep their assertions, with peers that already vote. The two tests that cosigning had changed for the upgrade have their earlier form again.
