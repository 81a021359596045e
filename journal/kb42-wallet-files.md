# KB42, KB101, KB114: links and damage made a wallet pay twice

**Found** by a model tester. A request was paid again through a symbolic link; after damage to the index or to the last synced record; after the open file was replaced or its lock deleted; with an older file beside a newer index; and after a failed fsync on XFS.

**Cause.** The lock and the index went by the typed path. bbolt has no page checksums, so a damaged key was absent. Any invalid tail counted as a torn write. A second fsync does not write the pages that a failed one has left clean.

**Fix.** Version 3 of the [format](../docs/formats/payment.md#wallet-file). The path is resolved, the file itself is locked, hard links are rejected, and each fsync checks that the path still names the file. The header counts the synced records, and unsynced ones are written again at the next open. Index entries form a checksummed linked list, and the index names the log from which it was updated.

**Rejected.** A scan of the index at each open grows with the wallet. Checking only the neighbors of a missing key misses a damaged element count. The first version of the list accepted a link that ended at the missing key itself, which the test of every sector found.

**Cost.** 765 bytes of index per sale at 204,800 sales (one run of `BenchmarkRewrite`; about 600 before), one header write per fsync, and one fsync at `Close`. A backup by hard links blocks the wallet. A consistent older copy of both files is not detected ([KB9](kb9-second-wallet-file.md)), nor is damage to the last record that coincides with a power loss before the header is durable.

**Tests.** `internal/walletlog/damage_test.go`, `TestWalletOpensVersion2`, `TestDamagedIndexOfVersion2IsNotMigrated`.

**Independent test.** A model tester zeroed the newest meta page of a migrated index. bbolt fell back to an empty transaction with the right generation, and requests were paid twice. The migration now sets the generation last (`TestMigratedIndexDoesNotFallBackToAPartialCopy`).
