# KB102: a rate limit made `Sign` act as offline

**Found** by a model tester. An abandoned sale stayed chargeable after a 429 for the account query.

**Cause.** The wallet took every failed query for no connection.

**Fix.** Any answer of a validator counts as a connection, and so does any 429. The first fix missed a proxy's 502 before the 429s, and a proxy's own 429, which has no code.

**Cost.** Behind a rate limit, `Sign` waits up to 4 s for the cancellation, and signs nothing without its outcome.

**Tests.** `TestSignCancelsAnAbandonedSaleWhileAccountQueriesAreRejected`, `TestErrorOfOneProxyDoesNotMakeSignOffline`, `TestRateLimitOfProxiesDoesNotMakeSignOffline`.
