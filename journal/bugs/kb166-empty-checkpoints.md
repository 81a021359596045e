# KB166: empty checkpoints keep new batchers from sealing

**Found by** a model tester, in the [fix of KB25](kb25-latency-with-faults.md), before any release. With one lane and no link delay, a pause of the batcher for 1.5 s gave 27 to 39 checkpoints and no final payment in 4.5 s or more.

**Cause.** While the lanes were down, the grace period had no minimum, and a batcher moved to the open epoch only after 150 ms. A checkpoint took less, so no batch ever ended that state.
All earlier runs had continental delays.

**Fix.** A batcher moves as soon as the closing epoch is frozen, and an epoch lives for at least 200 ms. The tester's script then had at most 1.2 s.

**Test.** `TestPauseOfTheOnlyBatcherKeepsTheLatencyWithoutLinkDelays`.
