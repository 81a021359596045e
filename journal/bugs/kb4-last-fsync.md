# KB4: damage to the last fsync passed for a torn tail

**Found by** a model's reasoning, and listed as a limit. A model tester then reversed a payment with it on six validator processes.

**Symptom.** Two validators lost power just after sending a lock, each with one flipped bit in that record. Neither became stale, and both forgot the lock.

**Cause.** The header's synced end was written after the fsync, and became durable only with the next one.

**Fix.** `segment.File.Sync` syncs the header too, before anything that depends on the frames leaves. That covers the checkpoint log as well.

| Rejected | Why |
|---|---|
| The new end in the same fsync | A power loss during it would look like damage, and could mark many disks stale at once |
| Correcting a bit with the checksum | It does not cover a lost sector |

**Cost.** Two fdatasyncs for each sync. The median of `BenchmarkSync/reused_slots` went from 0.22 to 0.23 ms to 0.35 to 0.43 ms (three runs each, ext4 on a shared virtual machine).
The runs of 2,000 validators were not repeated. Each of their rounds waits for one more fsync, which took 1.8 ms in [an earlier measurement](../process-delay.md).

**Test.** `TestDamageToTheLastSyncIsDetectedAfterAPowerLoss`.
