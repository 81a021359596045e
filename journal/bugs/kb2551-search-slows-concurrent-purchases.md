# KB2551: concurrent purchases with a last epoch timed out

**Found** by a model reviewer, on real processes with 2 cores, after a [fix of KB9](kb9-second-wallet-file.md#what-remains). Of 10,000 concurrent purchases of one Go wallet, 8,902 and 1,387 failed in two runs, and 954 of 2,000 in TypeScript. None failed before that fix.

**Cause.** Each purchase added three queries for another device's payment, without a limit on concurrent searches.

**Fix.** That search is undone, as for [KB2550](kb2550-offline-sign-waits-for-a-search.md). With the reviewer's scripts, the 10,000 purchases now took 5.0 s and the 2,000 took 7.5 s, and none failed.

**Tests.** `TestConcurrentRangedPurchasesMakeNoQuery` and `wallet_searches.test.js` count the queries. Both fail with the search.
