# A copy ignores the proof of its rollback

**Found by** a model, as the tester of [KB1419](kb1419-vouch-for-a-proven-rollback.md). Four of five validators returned to backups from an earlier clean stop, and caught up from the survivor, whose checkpoints had their later signatures. `vouch --disk-is-current` accepted them, and with the survivor then offline, 20 of 20 payments were lost.

**Cause.** A validator that was stale already looked for no proof, and every copy is stale from its first start on.

**Fix.** It looks for one until its mark clears, and stores it before the checkpoint that holds it.

**Tests.** `TestStaleCopyStoresAProofOfItsRollbackBeforeItCatchesUp` and `TestCopyIsNotVouchedAsCurrentAfterAProofOfItsRollback`.
