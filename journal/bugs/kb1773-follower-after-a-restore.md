# KB1773: a follower omits payments after a restore

**Found by** a model tester, on real processes. The network restored from a backup while a follower ran. It omitted a payment of the new chain in a checkpoint number that the lost one had used.

**Cause.** Each new stream resumed by the checkpoint number alone.

**Fix.** In both SDKs, each opening snapshot must have the root of the previous closing one. Otherwise the follower ends with `ErrHistoryReplaced` or `HistoryReplacedError`. Both roots are certified, so no gateway can cause that alone.

**Open (KB1790).** A restarted follower gets only a number, which both chains have, so its caller must compare the roots. TypeScript now returns them too. `TestRestartedFollowerReportsAReplacedHistory` is the expected failure.

**Test.** `TestFollowerReportsAReplacedHistory`, and `history.test.js`.
