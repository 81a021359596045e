# KB1411: a restore from an archive that was behind a change never ended

**Found** by a model tester on real processes, also by a random kill at a boundary. All validators stayed `catching_up`, and no vouch helped.

**Cause.** An archive stored each change as soon as its validator knew it, and a start imported all of them. Every validator then waited for a boundary that nobody had. As observers, they also did not serve the checkpoints before it.

**Fix.** An archive supplies only the changes whose boundary it holds, and deletes the later ones when it opens, because the restored network can certify others with those numbers. That also covers the archives of earlier releases.
A key that only the archive's changes name takes its peer ID from them without importing them. [Observers serve](kb1403-single-validator-rotation.md) their checkpoints. The archive also stores the changes before it continues from an image.

**Cost.** The lost checkpoints include the change, so terminals that have followed it need a new network state unless the same one was already scheduled.
A data directory keeps such a change, as evidence of later checkpoints, until its operator deletes the file.

**Failed attempt.** A start with `vouch --accept-lost-votes` dropped the changes beyond its ledger, and fetched none until its recovery ended. The five vouched validators of six then proposed checkpoints again, but formed none in 30 s.
The survivor still had the certificate of the boundary, so it approved no other checkpoint before that (R16). It cannot drop that on its own, because the validators of a later configuration can hold the chain, and no approval asks those.
So every operator still deletes the file, as in [KB211](kb211-certificate-without-bundle.md). The change was discarded.

**Tests.** `TestArchiveSuppliesOnlyTheChangesWhoseBoundaryItHolds`, `TestObserverServesTheCheckpointsBeforeAnUnreachableBoundary`. `TestVouchResumesANetworkThatKnowsALostChange` is expected to fail.
