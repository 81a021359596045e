# KB1773: a follower omits payments after a restore

**Found by** a model tester, on real processes. The network restored from a backup while a follower ran. It omitted a payment of the new chain in a checkpoint number that the lost one had used.

**Cause.** Each new stream resumed by the checkpoint number alone.

**Fix.** In both SDKs, each opening snapshot must have the root of the previous closing one. Otherwise the follower ends with `ErrHistoryReplaced` or `HistoryReplacedError`. Both roots are certified, so no gateway can cause that alone.

A restarted follower is [KB1790](kb1790-restarted-follower.md).

**Test.** `TestFollowerReportsAReplacedHistory`, and `history.test.js`.
