# KB89: the diagnosis named the wrong side

**Found by** a model tester, on real processes.

**Symptom.** A validator on a frozen file system reported `network (stalled)`. `node status --config` exited 0 for a dead validator whose port another one held.

**Cause.** Only a completed fsync was measured. The command did not check who had answered.

**Fix.** A write or fsync of the data directory that is 3 s old gives `slow_disk`, ahead of the diagnoses that follow from it.
The command compares the answer's network with the genesis, and its index with the key. A user who cannot read the key gets only the first check.

**Cost.** A mutex around each write.

**Tests.** `TestHungWriteIsAFaultOfTheValidator` in `internal/node`; `TestNodeStatusRejectsTheAnswerOfAnotherValidator` in `cmd/voltra`.
