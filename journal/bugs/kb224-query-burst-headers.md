# KB224: a burst of queries got 429 on few cores

**Found by** a model, as a flaky test of [KB124](kb124-query-burst.md). `TestQueryBurstWithinTheRateShareIsAnswered` failed in 5 of 102 runs on busy cores with `GOMAXPROCS=2`, and in 106 of 165 with 1.

**Cause.** A query counted as unwritten only once it wrote its body. Over 1,500 handlers waited for the server to write their headers, while the filter passed further requests, until the client's query memory was full.

**Fix.** That wait counts too. The test then passed 261 of 261 runs. No real process was measured.

**Failed attempt.** Pausing the filter for decoded queries whose handlers have not started left 4 failures in 118 runs.

**Test.** `TestQueryIsUnwrittenWhileItsHeaderWaits`.

## Other flaky tests

With four copies of the tests of `cmd/voltra` on two cores, gateways answered 429 and 503 as documented, and two parallel subtests paid from one wallet. Each now has its own.
The tests first repeated such answers for 90 s. A model reviewer showed that an outage of 20 s then passed four of them, so the limit is 10 s, except with short epochs.
With that limit, 15 of 15 runs passed. While fsyncs took 0.4 to 0.7 s, the tests with short epochs missed their 90 s in 8 of 8 earlier runs.

**Successors.** `TestQueryBurstWithinTheRateShareIsAnswered` replaces `TestQueryIsUnwrittenWhileItsHeaderWaits`. The filter before net/http's server is [deleted](../http2-server.md#changed-tests).
