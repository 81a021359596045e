# KB116: an old balance cancelled a funded payment

**Found** by a model tester. Concurrent calls of `Sign`, 2 s after a top-up, cancelled a payment of their own series in 8 of 780 wallets.

**Cause.** The wallet cancelled the part of a series that its last known balance did not cover.

**Fix.** The wallet keeps no balance, and only `KeepSigned` states a series ([KB10](kb10-abandoned-sale.md)).

**Cost.** With `KeepSigned`, an unfunded payment of a series stays until its shop has it refused, or it expires.

**Tests.** `TestReportedBalanceSelectsNoCancellation`, which fails at 78884e1.
