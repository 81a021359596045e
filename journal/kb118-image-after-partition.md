# KB118: a validator took an image only after a restart

**Found by** a model tester, on real processes.

**Symptom.** After a long partition, a validator replayed every checkpoint, while a restarted one downloaded an image.

**Cause.** The lag was compared with the image interval only at the checkpoint of the start.

**Fix.** It is compared at any time, once the two epochs that were live when the validator fell behind are applied (R16).
A state sync that found no image prevents another only until the validator has caught up.

**Cost.** Such a validator has no receipts for the skipped checkpoints, like a restarted one.

**Tests.** `TestValidatorThatFallsFarBehindWithoutARestartAsksForAnImage` in `internal/replica`.
