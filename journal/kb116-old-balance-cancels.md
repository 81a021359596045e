# KB116: an old balance cancelled a funded payment

**Found** by a model tester. Concurrent calls of `Sign`, 2 s after a top-up, cancelled a payment of their own series in 8 of 780 wallets.

**Cause.** The wallet cancelled the part of a series that its last known balance did not cover.

**Fix.** The wallet keeps no balance, and only `KeepSigned` states a series ([KB10](kb10-abandoned-sale.md)).

**Tests.** It has none of its own, because the inferred series no longer exists. `client/wallet_intent_test.go` covers both remaining rules.
