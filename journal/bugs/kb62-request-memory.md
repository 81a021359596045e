# KB62: 1.2 MB of HTTP/2 requests take 2.7 GB

**Found by** a model tester. Two connections with a stream window of 0 each sent 16,000 requests for `/livez`, whose headers named one HPACK entry of 4,000 bytes 15 times.

**Cause.** Only the stream limit of a connection and the write timeout bounded the handlers that wait to write, and paths outside `/v1` had no quota.
The frame filter gave each request its own copy of the headers. It was not the cause, and stays: the window alone took 564 MiB.

**Fix.** Every request reserves an estimate of its memory from a limit with [equal shares](kb69-shares.md). The handler flushes its response, because the server's own
flush comes after the handler, where no limit sees it. A request that holds a waiting slot gives its base amount back meanwhile. Other cases of the same kind:

- A rejection with a body waits for the window too, so it has none while other bodies wait. Unwritten rejections have a limit of their own, which closes the connection.
- The server answers excessive and connection-specific headers without the handler. The filter now turns them into requests that the handler rejects.
- A connection kept a buffer for frames of up to 1 MiB, now 16 KiB. Incomplete headers reserve memory, and a connection whose socket takes no output is not read.

**The first version failed** once many connections sent at once: 250 took 2.1 GiB, because they decoded requests faster than the handlers started and reserved memory.
A connection now waits for its handlers. 2,000 connections then still exhausted 3,000 MiB. So a large header block now reserves the filter's buffers too, and a closed connection's buffered input is dropped.

**Result.** The tester's case with 20 connections and `RLIMIT_DATA` of 512 MiB had 209 MiB with the first version. The final one, without pauses, with 2,000 addresses that each send 2,000 requests,
peaks at 387 MiB with the large headers and at 824 MiB without them, of which 304 MB are live heap. So the memory is bounded, but many addresses can bring it over 512 MiB.

**Cost.** An HTTP/2 response has one more, empty frame, and that of a query has no `Content-Length`. The SDKs take a 429 without a body for a failed gateway.
[KB121](kb121-retained-memory.md) covers connections and waiting slots.

**Tests.** `TestOpenRequestsOfEveryRouteHaveBoundedMemory`, `TestStalledResponsesOfManyClientsLeaveMemoryForAnother`, `TestIncompleteHeadersHaveBoundedMemory`, `TestConnectionIsNotDecodedFarAheadOfItsHandlers`.

**Successors.** `TestOneClientHoldsBoundedMemory` and `TestBurstBeyondTheMemoryForRequestsClosesAConnectionThatIsNotRead` replace `TestConnectionIsNotDecodedFarAheadOfItsHandlers`. The filter before net/http's server is [deleted](../http2-server.md#changed-tests).
