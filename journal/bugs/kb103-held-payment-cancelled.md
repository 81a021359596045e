# KB103: the wallet cancelled a payment that a shop held

**Found** by a model tester. A series was cancelled after a disk stall, with a clock that was ahead, or by concurrent calls without a connection.

**Cause.** The wallet inferred a series from the time between calls, judged expiry by the device's clock, and told only the first caller of a failed query.

**Fix.** Only `KeepSigned` states a series ([KB10](kb10-abandoned-sale.md)). A kept payment has expired only if a gateway's clock agrees, and all callers share the query's result.

**Cost.** A series needs `KeepSigned`. A gateway whose clock is ahead can still agree with the device.

**Tests.** `TestKeepSignedCancelsNothingByADeviceClockThatIsAhead`, `TestConcurrentOfflineSignsCancelNothing`.
