# KB118: a validator took an image only after a restart

**Found by** a model tester, on real processes. **Open.**

**Symptom.** After a long partition, a validator replayed every checkpoint, while a restarted one downloaded an image.

**Cause.** The lag was compared with the image interval only at the checkpoint of the start.

**A fix that was undone.** It compared the lag at any time. A model's review found two worse bugs on real processes. A state sync ends the replica, so the validator needed a new stale test,
and four intact validators of six never resumed ([KB16](kb16-intact-disks-wait.md)). It also knew no payment of the skipped checkpoints.
Keeping the pass across a state sync would solve the first. No threshold solves the second, because every image skips payments.

So a validator that was not restarted replays the log for as long as its peers hold it. That is slower, and loses nothing.

**Tests.** `TestValidatorThatWasCutOffForLongCompletesABareQuorum`. `TestValidatorThatFallsFarBehindWithoutARestartAsksForAnImage` is expected to fail.
