# KB124: a burst of queries within the rate share gets 429

**Found by** a model tester, on validator processes. One address sent 4,500 account queries at once over HTTP/2, and about a third got 429 from an idle validator.
It was a regression of the fix of [KB62](kb62-request-memory.md).

**Cause.** A client's share of the query memory holds about 2,000 unwritten responses. With the default window of 64 KiB they wait for a `WINDOW_UPDATE`,
which follows all requests that the client has already written. For the same reason, the server cannot pause its reading.

**Fix.**

- With over 512 unwritten responses to queries, the filter keeps further frames undecoded, and passes only the connection's `WINDOW_UPDATE` frames (`h2filter/read_ahead.go`).
  A queued request then takes its bytes on the wire instead of 26 KB. The first version exempted trusted proxies, through which a model tester still got 429.
- A query keeps its waiting slot until its response is written. Waits that ended together had filled the query memory.
- The event loop's queue of account queries had 1,024 places for 8,192 admitted ones. After the first two changes, it still rejected up to 2% of 20 bursts.

**Failed attempt.** With 192 MiB for queries, 20 addresses with unread responses took the validator to 726 MiB.

**Cost.** A client that leaves 512 responses unread delays its own later frames by 1 s.

**Tests.** `internal/api/query_burst_test.go`, with bursts of 2,000, 4,500 and 5,000. Only the tester's case covers the event loop's queue.
