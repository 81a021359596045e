# KB143: a vouched batcher forked its own lane

**Found by** a model reviewer, by reading, and shown by a deterministic test. **Fixed.**

**Symptom.** An honest validator was banned as a batcher for good.

**Cause.** A start seals no batch in the two epochs that are live on its disk. A directory that was vouched for before its catch-up has earlier ones, so its validator sealed again at a height that its lost disk had used.
The documented order of the steps avoids this.

**Fix.** With the mark of [KB141](kb141-vouching-for-too-many.md), every downloaded checkpoint moves the first own epoch beyond the live ones, until the validator sees a checkpoint form.
An undetected image can still fork its lane; it counts as faulty.

**Cost.** Its lane stays empty for two epochs, as after any start.

**Test.** `TestVouchedBatcherDoesNotForkItsLane`. Without the fix it fails with 10 validators, and passes with 5.
