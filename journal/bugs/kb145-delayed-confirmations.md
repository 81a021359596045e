# KB145: delayed messages keep an old `latest` valid

**Found by** a model, while it fixed [KB7](kb7-sampled-reads.md). Only the test shows it, on 5 and 10 replicas in one process.

**Symptom.** A validator whose inbound delay grew steadily served a checkpoint more than two behind one that the others had 5 s earlier.

**Cause.** A confirmation is dated by its arrival. Only account reads dated a status by its sender's clock.

**Fix.** `latest` needs a proof that is dated from before its request left: covered statuses, an own certified report, or a read poll. It now passes through the event loop, and shares the limit on waiting account reads.

**Test.** `TestDelayedStatusesDoNotMakeACheckpointCurrent`.
