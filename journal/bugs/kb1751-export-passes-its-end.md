# KB1751: a statement has payments after its end

**Found by** a model tester, on real processes. An export that started just before its `--to` listed checkpoints after it, which the adjacent statement had too.

**Cause.** An open period ended at the latest checkpoint whenever the time floor was before the end, whatever the time of that checkpoint.

**Fix.** A period never has a checkpoint at or after its end. The floor only decides whether it is open.

**Test.** `TestOpenPeriodHasNoCheckpointAfterItsEnd`.
