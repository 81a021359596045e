# KB442: one void is counted twice

**Found** by a model tester, on five validator processes. After two calls of `payment sign` and one `wallet cancel`, the account's next sequence number was 2, and the wallet signed from 3 on. Both later purchases and `wallet resume` ended as unknown.

**Cause.** Both payments have the same void entry, and `recordVoidOutcome` counts it for each. So `SpentCount` is no lower bound, and it never decreases.

**Proposed fix, not built.** Identify a ranged request by its request key if its reference is zero, so that a file has one payment of it.

**Expected to fail:** `TestVoidOfTwoSignaturesOfOneRequestCountsOnce`.
