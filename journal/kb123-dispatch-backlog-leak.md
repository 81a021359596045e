# KB123: invalid requests of an idle client stall another

**Found by** a model tester, on validator processes, in the unreleased fix of [KB62](kb62-request-memory.md). Two connections sent 2,032 requests without a path, and stayed idle.
Another client's connection then stalled for 1 s after each invalid URL escape of its own.

**Cause.** A request counted in the dispatch backlog until its handler started, and the server starts none for an invalid request.
So the total stayed over its limit, and the other connection waited for a handler that never came.

**Fix.** A timer clears a connection's backlog within 1 s. A path with an invalid escape is not counted, because ordinary HTTP clients can send one.
That left the stall for `OPTIONS *` during a sustained flood, so the wait now ends at the connection's limit of 64 KiB, not at zero.
The tester's batches take 200 ms instead of 1,200 ms.

**Cost.** One timer per second for each active connection. While a flood keeps the total over its limit, a connection that itself sends about eight requests without a handler in a second can still wait for up to 1 s.

**Tests.** `TestRequestsWithoutAHandlerLeaveTheBacklog`, `TestInvalidURLEscapeDoesNotStallItsConnection`, `TestOneRequestWithoutAHandlerDoesNotProlongTheWait`.
