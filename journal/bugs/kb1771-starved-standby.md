# KB1771: a distant standby never fenced the first process

**Found** by a model tester on real processes, with a round trip of 60 ms to etcd and 200 payments/s. About 895 writes failed in 60 s. The standby ignored SIGTERM, and fenced the healthy process once the load had ended.

**Cause.** The takeover is a compare-and-swap of the whole value, which the owner replaced more often than once a round trip. The loop had no limit.

**Fix.** A failed takeover raises the key's revision and keeps its value. The owner also compares that revision, and then delays one write for two request timeouts. The chain of values, and so R19, is unchanged.
After 16 failed writes the start reports the cause and begins again, so it can stop.

**Rejected.** A second key for the request would need wider permissions in etcd. An unconditional write of a marker would lose the registered stamp in a crash.

**Cost.** A takeover that is begun and abandoned pauses the owner's votes for 0.8 s. An owner of an earlier release does not yield.

**Test.** `TestEtcdOwnerYieldsToADistantStandby`.
