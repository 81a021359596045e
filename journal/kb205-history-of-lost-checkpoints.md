# KB205: history and votes outlive their lost checkpoints

**Found** by a model tester. `log/` was deleted on all five validators, and the documented vouch resumed from an earlier checkpoint. Healthy validators then served two roots for one checkpoint, and attested a lost payment as final. A later restart could stop the network with `conflicting_checkpoint`.

**Cause.** A start kept the history and the write-ahead records above the recovered checkpoint. They then stood for the new checkpoints and epochs with the same numbers.

**Fix.** A start discards that history, and a stale one also ends its write-ahead log before the first vote beyond the live epochs. **Cost:** a validator that has lost checkpoints no longer gets those votes back after a catch-up, so it is no survivor for them.

**Tests.** `TestNothingOfLostCheckpointsRemains`, with a crash before each write.
