# KB42: links and damage made a wallet pay twice

**Found** by a model tester. A request was paid again through a symbolic link, and after damage to the index.

**Cause.** The lock and the index went by the typed path. bbolt has no page checksums, so a damaged key was absent.

**Fix.** Version 3 of the [format](../../docs/formats/payment.md#wallet-file). The path is resolved, hard links are rejected, and index entries form a checksummed linked list. That version also fixes [KB101](kb101-damaged-wallet.md) and [KB114](kb114-failed-wallet-fsync.md).

**Rejected.** A scan of the index at each open grows with the wallet. Checking only the neighbors of a missing key misses a damaged element count. The first version of the list accepted a link that ended at the missing key itself, which the test of every sector found.

**Cost.** 765 bytes of index per sale at 204,800 sales (one run of `BenchmarkRewrite`; about 600 before), one header write per fsync, and one fsync at `Close`. A backup by hard links blocks the wallet. A consistent older copy of both files is not detected ([KB9](kb9-second-wallet-file.md)), nor is damage to the last record that coincides with a power loss before the header is durable.

**Tests.** `internal/walletlog/damage_test.go`, `TestWalletOpensVersion2`, `TestDamagedIndexOfVersion2IsNotMigrated`.

**Independent test.** A model tester zeroed the newest meta page of a migrated index. bbolt fell back to an empty transaction with the right generation, and requests were paid twice. The migration now sets the generation last (`TestMigratedIndexDoesNotFallBackToAPartialCopy`).
