# KB2024: a repeated key command trusts an old checkpoint

**Found** by a model tester, on real processes. A gateway proved the recovery account in a checkpoint from before a later replacement, and the repeated `account rotate-key` reported the replaced key as the signer.

**Cause.** The check that no later record exists accepted any checkpoint from the epoch of the wallet's own payment on, and that payment can be of any age.

**Fix.** Those accounts count only in a current checkpoint, in both SDKs. Otherwise the call ends with `ErrKeyRecorded`.

**Limit.** A current checkpoint can be 13 s old by the device's clock, so a gateway can still hide a replacement of those seconds.

**Tests.** `TestOldCheckpointReportsNoReplacedKey`, and "KB2024" in `key_records.test.js`.
