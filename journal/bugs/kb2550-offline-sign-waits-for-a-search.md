# KB2550: an offline `Sign` waited for 2 s, and failed with a shorter timeout

**Found** by a model reviewer, on real processes and in both SDKs, after a [fix of KB9](kb9-second-wallet-file.md#what-remains). On a link that dropped all data, `payment sign` of a request with `last_epoch` took 2,024 ms instead of 20 ms, and signed nothing with a timeout of 1 or 2 s.

**Cause.** That fix searched for another device's payment before each such purchase. A wallet that needs no account read counts as online, so it waited for the search, and the call's deadline ended the purchase.

**Fix.** That search is undone, so a used wallet file can again pay a request with another expiry. The reviewer's scripts now signed in 12 to 15 ms, and in 3 ms with TypeScript.

**Tests.** `TestOfflineSignOfARangedRequestWaitsForNoGateway` and `wallet_searches.test.js`. Both fail with the search.
