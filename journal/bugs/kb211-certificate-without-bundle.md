# KB211: a recovery waits for a checkpoint that no disk has

**Found by** a model tester, on five and six validator processes. **Open,** with a procedure.

**Symptom.** A quorum of disks was lost while the survivors knew a certificate whose checkpoint they had not downloaded. After the documented vouch, all stayed `catching_up`, also after a rolling restart.

**Cause.** A validator applies the highest certificate before it votes (R13), and passes that certificate to every validator that starts.

**No automatic fix is safe.** The running validators have the same disks and messages if one signer is only offline, or runs on an empty directory while its disk or a backup survives. So the approval of every validator does not show that the checkpoint is lost. To resume they must certify another checkpoint of that number, which forks the chain and reverses that signer's final payments.
Unlike in other recoveries, they have proof that such a checkpoint exists. So the network waits, and the diagnosis now points to [a procedure](../../docs/operations.md#stale-disks) with which the operators accept the loss.

A simultaneous restart with the earlier vouches was tried, and is not enough. A survivor has reserved epochs above the lost certificate, which the others do not ack until they reach them. So a whole quorum needs the vouch.

**Failed attempt.** A validator dropped a certificate after 20 s in which it got no checkpoint, if all others answered with its own checkpoint. In virtual time, five validators then resumed 20.3 s after the documented vouch.
But they did so too while one signer's disk survived beside its empty directory, and replaced the certified checkpoints of that disk. The present rule resumes with all of them when it returns. The change was discarded.

**Tests.** `TestRecoveryKeepsTheCertifiedCheckpointsOfADiskThatReturnsLate` fails with that attempt. `TestVouchDuringStopOfAllDiscardsCertificateWithoutBundle`. `TestRecoveryResumesAfterLossOfAllBundleHolders` is expected to fail.
