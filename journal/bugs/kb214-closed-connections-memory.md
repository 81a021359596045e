# KB214: a closed HTTP/2 connection stayed in memory

**Fixed** for every Go version by [another server](../http2-server.md). The rest of this entry precedes it.

**Found** by a model reviewer, also at 78884e1. One address with 3,000 connects a second and 300 open connections took 1,315 MiB in 30 s, against 155 MiB without open streams.

**Cause.** The server of x/net stops its idle timer, and then closes the open streams, which restarts it. The timer holds the connection for the idle timeout of 2 minutes.
x/net v0.65.0 and Go 1.27.5, the newest releases, both have that code.

**Fix.** The server has no idle timer. `ConnState` sets a read deadline while a connection has no stream, and the filter turns its expiry into a GOAWAY with `NO_ERROR`.
An earlier attempt used a timer of its own, and sent `PROTOCOL_ERROR`.

These are the peak resident MiB of one validator process in that flood, one run each:

| Transport | Connections in 30 s | Before | After |
|---|---|---|---|
| Cleartext | 89,000 | 1,381 | 175 |
| TLS | 72,000 before, 79,000 after | 1,795 | 178 |

On that process, an idle connection got its GOAWAY 2 minutes after its last response, and was closed 1 s later.

**Limit.** The server of Go 1.27 has no filter above TLS, and other error types. A build with it keeps the timer, unless it has the tag `http2legacy`.

**Tests.** `TestConnectionClosedWithAnOpenStreamIsFreed`, `TestIdleConnectionGetsAGracefulGoAway`, `TestIdleDeadlineOutlastsAReadAhead`.

A model reviewer checked the fix on validator processes, and found no fault.

**Successors.** `TestIdleConnectionGetsAGracefulGoAway` replaces `TestIdleDeadlineOutlastsAReadAhead`. The filter before net/http's server is [deleted](../http2-server.md#changed-tests). Its read-ahead had a deadline of its own.
