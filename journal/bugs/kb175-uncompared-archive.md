# KB175: an archive trusted a history that it had not compared

**Found by** a model that read the fix of [KB126](kb126-archive-of-another-history.md); another reproduced it on five validator processes.
After a fork, a validator synced to an image beyond the end of its old archive, whose disk was full. It answered `final` for a reversed payment, and gave a verified statement of it.

**Cause.** If the validator lacked the header at the end of a range, the archive counted that range as confirmed and left the comparison to the filling of the gap. A full disk pauses that, and a newer gap delays it.
One number stood for all ranges, although no root links them.

**Fix** (`archive/other_history.go`). Each range is confirmed by itself. Without the header, the archive first requests the next checkpoint from its peers and compares the roots, also on a full disk.
The same run now ends in `archive_failed`, and the control without a fork still answers `final`.

**Limit.** If over a fifth of the validators reply and none has that checkpoint, the range is served, and the search is repeated. A header has only the previous root, so nothing can link the two sides of such a gap,
and withholding the range would cost every archive its history after one long outage. Statements are served until a comparison fails, as before.

**Cost.** After each start, lookups before a gap find no record until that search ends. By calculation, that is up to 4 minutes for a permanent gap among 2,000 validators, if each group of 16 has a silent one.

**Test.** `TestHistoryBeforeTheValidatorsHeadersIsComparedWithPeers`.
