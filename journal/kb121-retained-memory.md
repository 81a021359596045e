# KB121: idle connections and held requests take hundreds of MiB

**Found by** a model tester. From one address, 5,000 idle HTTP/2 connections took 752 MiB after one request each with repeated headers, and 33,900 held requests took 951 MiB.

## Header buffers: fixed for repeated fields

**Cause.** The filter cut the expanded headers into frames of 16 KiB, in the middle of a field. Both framers then kept 16 KiB, and the server's HPACK decoder a larger buffer.

**Fix.** The filter ends each frame after a whole field, near 2 KiB.
The 5,000 connections now peak at 485 MiB, and 9,000 at 777 MiB. Those had exhausted 1 GiB.

**Open.** After one field of 60 KB, an idle connection keeps about 160 KB more, in buffers of x/net that cannot be freed from outside.
Counting them against the memory for headers caused [KB122](kb122-large-header-connections.md), and was undone.

**Tests.** `TestIdleConnectionRetainsLittleOfRepeatedHeaders`. `TestIdleConnectionRetainsLittleOfALargeField` is expected to fail.

## Held requests and plain connections: open

Each has goroutine stacks and the buffers of net/http, and only the configured counts bound them. One address may hold 35,000 requests and 16,384 connections by default.
A memory limit on them would be a lower count than the documented one. Keeping both needs a server that holds a request without a goroutine, which was not attempted.

**Test.** `TestHeldRequestsOfOneClientFitInto512MiB` is expected to fail.
