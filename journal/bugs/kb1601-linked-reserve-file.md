# KB1601: a symbolic link split a reserve file

**Found** by two model testers, on real processes. One `reserve sign` through a link replaced the link with a copy, so the next voucher repeated its number. A linked deny list was replaced too.

**Cause.** The file was locked and renamed under its unresolved path. The wallet file had had the same mistake, and its fix was private to it.

**Invariant: all names of a file lead to one lock and one content.** Package `statefile` now serves the wallet file, the reserve file, the logs, the journal, the deny list and the network state. A file that is replaced as a whole must have no second hard link. The deny list is read again under its lock, so it keeps what was added during a capture.

**Tests:** `TestLinkToAReserveFileContinuesItsNumbers`, `TestDenyListGrowsThroughALink`, `TestUpdatesThroughAllNamesReachOneFile`, `TestLogHasOneWriterUnderAllNames`.
