# KB121: one address takes gigabytes with held requests and connections

**Found by** a model tester. From one address, 5,000 idle HTTP/2 connections took 752 MiB after one request each with repeated headers, and 33,900 held requests took 951 MiB.

**Cause.** Only counts bounded them, and one address had half of each: 35,000 requests and 16,384 connections. A held submission has 17 KB of heap and stack, a wait for a sale 26 KB, and an HTTP/2 connection
about 50 KB. A connection also keeps buffers of its largest frames, which x/net never frees: 160 KB after a field of 60 KB, and a whole response if the client allows frames of that size.

**Fix** (`api/client_memory.go`).

- The connections and open requests of one client share `max_client_memory_mib`. The default of 280 holds the 16,384 submissions of one connection.
  Connections, payments and queries each keep a sixteenth of it, so none shuts out the others.
- The estimate of a connection rises with its largest frame or request line. Without room it displaces an idle connection of its client. An earlier attempt closed the new one, which was [KB122](kb122-large-header-connections.md).
- A request displaces idle connections too. A model tester found that the first version answered 429 to 411 of 1,100 waits beside 2,200 connections with TLS.
- The filter ends each header frame after a whole field, near 2 KiB, and responses have frames of 4 KiB. Only 128 connections at a time buffer output.
- The collector's extra headroom shrinks by that memory. Without this, the last two rows had 619 and 774 MiB.

| Peak of the validator, one run each on 2 cores | Before, MiB | After, MiB |
|---|---|---|
| 33,900 held requests | 951 | 405 |
| Idle connections | 777 with 9,000 | 329 with 16,000 |
| 75,000 held submissions in 25 s | | 483 |
| The same, with 6,000 connections that send a field of 60 KB, and 75,000 unread responses | 2,076 | 638 |

**Rejected.** Holding a request without its goroutine needs [a server of our own](../api-cost.md#a-server-of-our-own), and does nothing for connections.

**Cost.** One address gets about 16,800 held submissions instead of 25,000, or 10,000 connections over HTTP/1.1, 3,500 over HTTP/2 and 2,200 with TLS instead of 16,384.
A request that crosses the closing of its idle connection fails and must be repeated, which hit one of those 1,100.
The memory of many addresses together is [KB185](kb185-memory-of-many-clients.md).

**Tests.** `internal/api/client_memory_test.go`, `TestIdleConnectionRetainsLittleOfALargeResponse`, `TestMemoryOfClientsGetsNoExtraGCHeadroom`.
`TestOneClientHoldsBoundedMemory` measures a client's total, with and without TLS. It replaces two expected failures, which measured one request and one connection.
