# KB2080: a replayed proof makes a wallet with a slow clock assume a restore

**Partly fixed.** **Found** by a model as a reviewer, on five validator processes. With a clock 58 s slow, one of three gateways claimed a gap and replayed an account proof of that age.
The account's only wallet then asked for a confirmation of each request without `last_epoch`.

**Cause.** The fix of [KB1770](kb1770-wallet-after-a-restore.md) took the first proof that was current by the device's clock for the end of the chain.

**Fix. Invariant: a wallet drops its epochs only after it has asked its gateways for a checkpoint that keeps them, and none has proven one.** One honest gateway refutes the replay. Both SDKs do this, and the reviewer's script passes with the TypeScript one.

**Cost.** Up to 2 s for a proof after a restore from an old backup, or after a gateway has overstated the epoch of an outcome.

**What remains.** No honest gateway answers within that time. The wallet then marks its last payments as lost. It signs no second payment for such a request without the verified refusal of the first, which both tests check.

**A fix that is left.** The file could store the certified time of its newest checkpoint, which the time of a restored chain exceeds and that of a replay does not. That needs a new version of the wallet file, and was not built.
It covers only a file that has verified a recent checkpoint, because the epoch of an outcome has no certified time.

**Tests.** `TestReplayedProofFakesNoRestore`. Expected to fail: `TestReplayedProofOfTheOnlyGatewayFakesNoRestore`.
