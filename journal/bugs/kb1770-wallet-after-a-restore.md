# KB1770: a wallet cannot pay after the network has lost its last payment

**Found** by a model as a tester. After a restore from an archive, every later payment of such a wallet file waited for a coin that the ledger had as unspent.

**Cause.** The wallet's lower bound of the sequence number never fell.

**Fix. Invariant: a certified account whose checkpoint follows every verified outcome replaces the lower bound, also if it is lower.** The wallet asks for one if two gateways report a lower sequence number, or if a gateway claims a gap that the file does not show.
It then fills the gap below any pending payment ([KB1837](kb1837-many-lost-spends.md)), and treats the remaining coins as skipped ([KB1833](kb1833-another-file-after-a-restore.md)). A bound that is too low causes only a conflict.

**Failed attempt.** Asking only when the submission had ended came too late, because the command's timeout had passed.

**Cost.** One account proof when gateways lag behind the file.

**An older backup.** The wallet waited until the chain had passed the last epoch that the file knew. A current checkpoint now limits those epochs to 32 after it. If the file has verified a checkpoint beyond that, it recovers at once.

**A running program.** Its client never asked for a checkpoint before one that it had verified. In both SDKs, it now accepts a recent one with a lower number and a later time. The time floor would not do, because it lags after a restore.
A gateway that lags costs one more account proof. Tests: `TestRunningClientReadsAnAccountAfterARestore` and `restore.test.js`.

**Limit.** A file without such a checkpoint waits for those 32 epochs, about a minute. A gateway can overstate the epoch of an outcome, so a shorter wait would let it lower the bound of a healthy file.
[KB2022](kb2022-repeat-after-a-restore.md) covers the records of the lost payments.

**Tests.** `TestFirstPurchaseAfterARestoreOfTheNetworkIsFinal`, and `TestWalletPaysAfterTheNetworkHasLostItsSpends` and `TestWalletPaysWithin32EpochsAfterARestoreFromAnOldBackup`, whose traces the TypeScript wallet replays. `TestWalletPaysAfterARestoreFromAnOldBackup` is expected to fail.
