# KB155: headers through a trusted proxy had no memory limit

**Found by** a model, in a review, and reproduced in tests with the real HTTP server.

**Cause.** The connections of a trusted proxy were exempt from the limits on incomplete headers and on decoded requests without a handler.
The first closes connections, and with the second one client's malformed requests would have delayed the others.

**Fix.** Proxies have their own 64 MiB for incomplete headers, in which each connection counts as a client. So only the connection that holds the most is closed, and no direct client can cause that.
The second limit applies to them since [KB123](kb123-dispatch-backlog-leak.md).

**Cost.** A proxy loses a connection if about 40 of them at once are in the middle of 64 KiB of HTTP/1.1 headers, or 250 over HTTP/2.

**Tests.** `TestIncompleteHeadersOfATrustedProxyHaveBoundedMemory`, `TestConnectionIsNotDecodedFarAheadOfItsHandlers`.

**Successors.** `TestOneClientHoldsBoundedMemory` and `TestBurstBeyondTheMemoryForRequestsClosesAConnectionThatIsNotRead` replace `TestConnectionIsNotDecodedFarAheadOfItsHandlers`. The filter before net/http's server is [deleted](../http2-server.md#changed-tests).
