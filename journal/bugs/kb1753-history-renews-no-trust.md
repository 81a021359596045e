# KB1753: reading only history loses the trust after 400 days

**Found by** a model tester, on real processes. A client that only listed payments got `ErrTrustExpired` a minute after it had verified a current checkpoint.

**Cause.** Only reads of accounts and checkpoints renewed the trust periods.

**Fix.** Lists, followers, exports and fetched receipts renew them too. An export stores the network state, and a running command stores it hourly.

**Test.** `TestHistoryRenewsTheTrustPeriods`, and `devnet/history.test.js`.
