# KB1825: a repeated `rotate-key` reported success for a key that was replaced since

**Found** by a model tester, on five validator processes. A rotation applied but exited with 4, another wallet file rotated the key again, and the repeat of the first command exited with 0.

**Cause.** The fix of [KB1531](kb1531-key-commands-fail-after-effect.md) took a pending payment of the record for evidence that it is the latest record.

**Invariant: a resumed call succeeds only if the account that can replace the record has made no payment since.** For a signer, the receipt's sequence number and a proof of the recovery account show that. For a recovery account, it must never have paid. Otherwise the result is `ErrKeyRecorded`. Both SDKs do this. [KB1872](kb1872-rotation-after-a-handover.md) extends it to earlier payments.

**Cost.** A resumed call also fails with "already recorded" after an unrelated payment of that account, although its key is in effect.

**Tests:** `TestRepeatedReplacementFailsAfterALaterOne`, `TestRepeatedRecoveryRecordSucceedsOnlyWithoutAPossibleSuccessor` and `key_records.test.js`.
