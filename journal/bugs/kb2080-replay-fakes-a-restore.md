# KB2080: a replayed proof makes a wallet with a slow clock assume a restore

**Partly fixed.** **Found** by a model as a reviewer, on five validator processes. With a clock 58 s slow, one of three gateways claimed a gap and replayed an account proof of that age.
The account's only wallet then asked for a confirmation of each request without `last_epoch`.

**Cause.** The fix of [KB1770](kb1770-wallet-after-a-restore.md) took the first proof that was current by the device's clock for the end of the chain.

**Fix. Invariant: a wallet drops its epochs only after it has asked its gateways for a checkpoint that keeps them, and none has proven one.** One honest gateway refutes the replay. Both SDKs do this, and the reviewer's script passes with the TypeScript one.

**Cost.** Up to 2 s for a proof after a restore from an old backup, or after a gateway has overstated the epoch of an outcome.

**Second fix. Invariant: a checkpoint below a verified one shows a restore only if its time is later.** The wallet file stores the latest certified time, which a replay does not exceed. So this needs no honest gateway.
The model's restored chain had gone back in time with its epochs, and now continues it.

**What remains.** The file has verified no checkpoint after the replayed ones, and no honest gateway answers within 2 s. The wallet then marks its last payments as lost. It signs no second payment for such a request without the verified refusal of the first.
The epoch of an outcome has no certified time, and the device's clock is the wrong one. So a restored network gives this file the same answers, and the wallet must recover from that ([KB1770](kb1770-wallet-after-a-restore.md)).
A proof after each purchase would close that, but a command would then wait about 6 s for each checkpoint, and could still end before it.

**Tests.** `TestReplayedProofFakesNoRestore` and `TestReplayedProofOfTheOnlyGatewayFakesNoRestore`. Expected to fail: `TestReplayAfterTheLastVerifiedCheckpointFakesNoRestore`.
