# KB224: a burst of queries got 429 on few cores

**Found by** a model, as a flaky test of [KB124](kb124-query-burst.md). `TestQueryBurstWithinTheRateShareIsAnswered` failed in 5 of 102 runs on busy cores with `GOMAXPROCS=2`, and in 106 of 165 with 1.

**Cause.** A query counted as unwritten only once it wrote its body. Over 1,500 handlers waited for the server to write their headers, while the filter passed further requests, until the client's query memory was full.

**Fix.** That wait counts too. The test then passed 261 of 261 runs. No real process was measured.

**Failed attempt.** Pausing the filter for decoded queries whose handlers have not started left 4 failures in 118 runs.

**Test.** `TestQueryIsUnwrittenWhileItsHeaderWaits`.
