# KB124: a burst of queries within the rate share gets 429

**Open. Found by** a model tester, on validator processes. One address sent 4,500 account queries at once over HTTP/2, and about a third got 429 from an idle validator.
Bursts of 2,000 pass, and all passed before the fix of [KB62](kb62-request-memory.md).

**Cause.** A client's share of the query memory holds about 2,000 unwritten responses. With the default window of 64 KiB they wait for a `WINDOW_UPDATE`,
which follows all requests that the client has already written. For the same reason, the server cannot pause its reading instead.

**Failed attempt.** With 192 MiB for queries, all are answered, but 20 addresses with unread responses take the validator to 726 MiB, which brings KB62 back.
The limit stays, because a client can repeat a query. A fix needs a server that holds an unwritten response without its goroutine.

**Test.** `TestQueryBurstWithinTheRateShareIsAnswered` is expected to fail.
