# KB123: invalid requests of an idle client stall another

**Found by** a model tester, on validator processes, in the unreleased fix of [KB62](kb62-request-memory.md). Two connections sent 2,032 requests without a path, and stayed idle.
Another client's connection then stalled for 1 s after each invalid URL escape of its own.

**Cause.** A request counted in the dispatch backlog until its handler started, and the server starts none for an invalid request.
So the total stayed over its limit, and the other connection waited for a handler that never came.

**Fix.** The filter does not count a malformed request, and passes the server one that it is certain to reset, so no request escapes the count. `OPTIONS *` now reaches the handler.
The tester's batches take under 310 ms instead of 1,200 ms.

**The first version** exempted only invalid escapes, and cleared the backlog with a timer. A connection with about eight other malformed requests a second still stalled.
The timer stays for streams after a `GOAWAY` or beyond the announced limit.

**Cost.** The filter repeats the server's checks of the pseudo-headers. A seeded test compares the two.

**Tests.** `TestMalformedRequestsDoNotStallTheirConnection`, `TestMalformedRequestsAreThoseThatTheServerResets`, `TestRequestsWithoutAHandlerLeaveTheBacklog`.

**Successors.** `TestMalformedRequestsAreThoseThatNetHTTPResets` and `TestInvalidHeadersLeaveNoOpenRequest` replace `TestMalformedRequestsAreThoseThatTheServerResets` and `TestRequestsWithoutAHandlerLeaveTheBacklog`. The filter before net/http's server is [deleted](../http2-server.md#changed-tests).
