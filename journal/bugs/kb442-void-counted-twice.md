# KB442: one void is counted twice

**Found** by a model tester, on five validator processes. After two calls of `payment sign` and one `wallet cancel`, the account's next sequence number was 2, and the wallet signed from 3 on. Both later purchases and `wallet resume` ended as unknown.

**Cause.** Both payments have the same void entry, and `recordVoidOutcome` counts it for each. So `SpentCount` is no lower bound, and it never decreases.

**Fixed.** The lower bound counts each spend once. A ranged request without a reference has a key, so it is signed once, and payments that share a void entry count it when the last one is resolved. See [the options](../wallet-state-machine.md#findings-of-the-independent-check).

**Tests:** `TestVoidOfTwoSignaturesOfOneRequestCountsOnce`.
