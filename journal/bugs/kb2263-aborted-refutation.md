# KB2263: an aborted refutation counted as a restore

**Found** by a model as a reviewer of the fix for [KB2080](kb2080-replay-fakes-a-restore.md), and shown in tests.

**Cause.** The TypeScript wallet took a replayed proof for current if it was closed while it asked for a later checkpoint. In both SDKs, that question also shared the timeout of the proof, so a gateway that delayed its replay left the others almost no time.

**Fix.** The refutation has 2 s of its own, and a wallet that closes during it assumes no restore.

**Cost.** An account proof after a restore takes up to 2 s longer than its timeout.

**Tests.** `wallet_searches.test.js` and `TestLateReplayLeavesTheRefutationItsTime`.
