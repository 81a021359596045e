# KB101: a damaged or replaced wallet file paid twice

**Found** by a model tester. A request was paid again after damage to the last synced record, after the open file was replaced or its lock deleted, and with an older file beside a newer index.

**Cause.** Any invalid tail counted as a torn write. Nothing compared the open file with its path, and the index was only checked for being too old.

**Fix.** The header counts the synced records, the file itself is locked, each fsync checks that the path still names it, and the index names its log. [KB42](kb42-wallet-files.md) has the cost and the limits.

**Tests.** `internal/walletlog/damage_test.go`.
