# KB13: a lying gateway shows a false balance

**Found** by a model that listed the documented limits as bugs.

**Cause.** Live balances have no proof. Also, the first answer waited only 300 ms for others, and the median went by the sequence number, which a liar can choose.

**Fix.** Partial. The Go client waits up to half of its timeout for two equal answers or three in all, and takes each median separately. One liar then cannot move the result outside the honest answers.

**Open.** With fewer than two honest answers, the liar decides. That needs proven balances.

**Cost.** A query with one live and one silent gateway takes half of its timeout.

**Tests.** `TestFastestGatewayCannotChooseTheBalance`. Expected to fail: `TestOnlyReachableGatewayCannotChooseTheBalance`.

The TypeScript `getAccount` had both mistakes, and has the same fix. Two cases of "getAccount tolerates a faulty gateway" cover them.
