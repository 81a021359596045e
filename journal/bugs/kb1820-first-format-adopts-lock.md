# KB1820: a reserve file of format 1 adopted another file's lock

**Found** by a model tester, on five validator processes, after the fix of [KB1600](kb1600-number-signed-twice.md). The file was a backup from before the upgrade, or that of an `open` that had ended before its lock. Two files signed number 0: the operator got 3.00 of 5.00, and the honest rider was denied.

**Cause.** Format 1 records no lock before its outcome. So that a lost answer would not cost a term, the first `open` after the conversion took the ledger's deadline for its own.

**Fix.** The exception is deleted in both SDKs. The invariant of KB1600 holds for every file: it signs only under a deadline that it has recorded. A proof shows a deadline and a count of payments, which are the same for a lost answer and for an extension by a later copy.

**Cost.** A file whose last `open` with the earlier release has locked the reserve without learning it signs nothing from its next `open` until that deadline. The money stays the rider's. Repeating that `open` before the upgrade avoids it.

**Tests:** `TestReserveFileOfTheFirstFormatAdoptsNoLaterLock` and `reserve_faults.test.js`. The tests that a file of format 1 continues had required the adoption, and now use the ledger's deadline.
