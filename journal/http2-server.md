# An HTTP/2 server in place of the filter

Code: `internal/httplimit/h2server`. Written by a model.

## Problem

A submission cost its gateway about 170 us, and a rejection 10 us in the filter or 70 us behind it. A checkout makes about eight requests, so that cost set both the capacity and the behavior beyond it.

An [earlier server of our own](api-cost.md#a-server-of-our-own) was removed in favor of the library. The library then needed a [filter](overload.md#7-rejections-before-the-http2-server) in front of it,
which decoded every header block, encoded it again, withheld a share of the flow control window and read ahead. Five further limits worked around its write scheduler and its dispatch.
Together those were as much protocol code as a server, and depended on a deprecated API that Go 1.27 ignores.

## Options

| Option | Verdict |
|---|---|
| Let the filter also serve submissions | Not built. It leaves the waits and queries slow, and two servers would share one connection's windows, idle timer and GOAWAY |
| Submissions as callbacks, without a goroutine | Not built again. It is a second path through the limits and the routes |
| Let the SDK merge single submissions | Not built. A terminal has one payment at a time |
| **A server on x/net's `Framer` and HPACK, for ordinary `http.Handler`s** | Chosen. HTTP/1.1 stays with net/http |

## Design

- The reader answers an excess request from its header block. That now works with any window size, and with TLS in any Go version.
- A handler encodes its frames under the connection's mutex, into chunks of 16 KiB. One goroutine writes them while there are any.
- A body of up to 16 KiB that waits only for the connection is copied, and its handler ends. That replaces the read-ahead for a burst of queries.
- The reader pauses while 16 handlers have not started, or while the output has no room. That replaces the limits on dispatched requests, on queued responses and on the memory of rejections.

## Results

At 20,000 payments/s a validator of five used 1.32 to 1.45 cores before, and 0.97 to 1.13 with this server and the smaller savings that followed it: three alternating runs of d20519fb and 3b1057df, as in the
[benchmarks](../docs/reference/benchmarks.md#submissions). Each gateway has 4,000 submissions/s there, so that is 65 to 94 us less for each, or about half of the 170 us. Those savings were not measured singly:
account lookups outside the event loop, a prefetch in the gateway's tick, and a smaller stack frame.

**The event loop now sets the highest rate.** It takes 11 to 16 us for each payment of the network, which bounds five validators near 60,000 to 65,000/s, also with batches. Its profile is flat:
attestations 24%, the gateway's tick 22%, admission 19%, packing 12%, decided payments 11%.

**A wrong figure.** The first run on a new virtual machine left 34% without an outcome at 45,000/s with the old server. On a machine that had first written to its memory, none of three runs left any.

h2spec passes 133 of 145 cases, against 137 with the filter and the library.

## Changed tests

| Test | Change |
|---|---|
| The filter's tests | Ported. Invalid frames and malformed requests must have the same result as in net/http's server. New: random windows, shutdown, the stream limit and a fuzz target |
| The tests of the dispatch backlog, the write permits, the queued responses and the coalesced writes | Removed with that code |
| The unread output of many connections | It now runs whole connections, and measures their memory |
| A burst that the client does not read | It required the connection to close within 3 s, which freed the waiting rejections. None waits now, so it requires that, and the close after the write timeout of 10 s |
| Requests with invalid headers | They were bounded like others. Now none may stay open |
