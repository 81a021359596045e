# KB2143: a raised epoch keeps honest gateways from refuting a replay

**Found** by a model as a reviewer of the fix for [KB2080](kb2080-replay-fakes-a-restore.md), on real processes. The device's clock was 65 s slow. One of three gateways raised the epoch of an outcome by 1,000, and later replayed an account proof.
The wallet marked four final payments as lost, and asked for confirmations. Nothing was paid twice.

**Cause.** To refute the replay, the wallet asked for a checkpoint near the raised epoch, which no honest gateway had.

**Fix. Invariant: the refuting checkpoint is at most 32 after the doubted one, whatever epoch a gateway has claimed.** A wallet drops a proven checkpoint only if it is further ahead than that, so an honest gateway has it.
An answer that is current too, and still below the expected checkpoint, is doubted in turn. Both SDKs do this.

**Test.** `TestReplayedProofAfterARaisedEpochFakesNoRestore`. The TypeScript SDK was checked only with the reviewer's script.
