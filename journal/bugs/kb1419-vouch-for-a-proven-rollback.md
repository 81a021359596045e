# A proven rollback is vouched as current

**Found by** a model, as a tester. A validator returned to an earlier directory, the stale test proved its lost votes, and `vouch --disk-is-current` accepted it.

**Cause.** Only the checks of a start wrote the mark `incomplete`. A vouch before that start was worse: the validator then ignored every proof.

**Fix.** `SetStale` writes the mark before the stale flag, and a vouched validator yields to a proof unless its operator has accepted lost votes.
Neither applies with a fencing register, which verifies the disk itself, and whose standby can have made the proof (KB506).

**Tests.** `TestProvenRollbackIsNeverVouchedAsCurrent` and `TestVouchForACurrentDiskYieldsToAProofOfARollback`. `TestLockAndVouchOnRealDisk` had vouched for such a directory as current, and now accepts lost votes.
