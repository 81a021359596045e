# KB211: a recovery waits for a checkpoint that no disk has

**Found by** a model tester, on five and six validator processes. **Open,** with a procedure.

**Symptom.** A quorum of disks was lost while the survivors knew a certificate whose checkpoint they had not downloaded. After the documented vouch, all stayed `catching_up`, also after a rolling restart.

**Cause.** A validator applies the highest certificate before it votes (R13), and passes that certificate to every validator that starts.

**No automatic fix is safe.** The running validators have the same disks and messages if one signer is only offline, or runs on an empty directory while its disk or a backup survives. So the approval of every validator does not show that the checkpoint is lost. To resume they must certify another checkpoint of that number, which forks the chain and reverses that signer's final payments.
Unlike in other recoveries, they have proof that such a checkpoint exists. So the network waits, and the diagnosis now points to [a procedure](../../docs/operations.md#stale-disks) with which the operators accept the loss.

A simultaneous restart with the earlier vouches was tried, and is not enough. A survivor has reserved epochs above the lost certificate, which the others do not ack until they reach them. So a whole quorum needs the vouch.

**Tests.** `TestVouchDuringStopOfAllDiscardsCertificateWithoutBundle`. `TestRecoveryResumesAfterLossOfAllBundleHolders` is expected to fail.
