# Cost of the HTTP API

**Problem.** One gateway must take 4,000 submissions a second, and a flood of queries must not slow payments.

All figures are from a devnet of 5 real validators on loopback, without faults, with 100,000 wallets and 1,472-byte
datagrams. One open-loop client sent every payment to one gateway over one HTTP/2 connection, without attestors, for 5 s.
The 32-core machine had a load average of 40 to 160, which inflates CPU times severalfold.

## Submissions

The table gives the gateway's CPU time beyond that of another validator, per payment, at 4,000 payments/s.

| Variant | 3 alternating runs | p50 |
|---|---|---|
| Each handler verifies its signature | 272, 258, 258 us | 249 to 275 ms |
| Handlers verify in groups, at most one group per 4 ms | 224, 253, 246 us | 256 to 263 ms |

The guess was that the signature is most of the cost. It is not: groups gain 2% to 18% with the portable verifier,
close to the noise, and their p99 was worse in all three pairs (347, 318, 657 ms against 319, 288, 377 ms; the load
average tripled meanwhile). Groups stay because they confine a flood of invalid signatures to one thread, and because
the AVX-512 verifier needs groups to gain anything. That verifier was not in use here; repeat the comparison with it.

Profile of the gateway with groups: HTTP/2 framing and response writing 29%, the submitted signatures 11%, huma 8%,
the rest of the handler 6%, and the event loop 7%. HTTP/1.1 cost 205 us in one run.

6% of that profile was net/http's write scheduler, which scans all open streams of a connection for each frame; about
1,000 were open. x/net/http2 has a scheduler without the scan, but it is deprecated and unsupported from Go 1.27. A lower
stream limit would cap clients that keep one connection. Neither was adopted.

### A server of our own

In a later profile, 5 validators at 5,000/s with attestors spent 45% of their CPU in the HTTP/2 server of net/http and its handlers. A request
crosses four goroutines by channels, its response takes several frames that are each scheduled and often each written, and every waiting
submission keeps a stack for the collector to scan.

| Option | Verdict |
|---|---|
| Keep net/http; bypass huma and buffer the socket | By the profile at most a third of that cost. Not built |
| A library for HTTP/1.1 only | Terminals use HTTP/2, and a gateway would need a connection per payment in flight. Not tried |
| Connection logic of our own on the framer and HPACK codec of x/net | Built in 3b2721d and cd55d34, then removed: 26% of the validator's CPU ([cpu.md](cpu.md#each-change-by-itself)) |

The price is about 950 lines that face the public. They stay small because every request body is at most 4 KiB and is read whole. The tests cover
flow control, floods of resets and pings, a client that does not read, each timeout, and 207,000 fuzzed inputs. Go, curl and Node.js were tried as clients; a
conformance suite such as h2spec was not run. HTTP/1.1 still goes through net/http, and every request but a plain submission through huma.

We removed it again. It was a second implementation of a public protocol and a second path for submissions, neither maintained by anyone else. The gain is large only
where one validator serves thousands of requests a second. Among 2,000 validators each serves about 10, and 20 validators missed the CPU target with it too
(0.69 core at 15,000 payments/s with liars, on separate machines, against 0.82 without it). The removal has a real cost at the top: with it, 20 validators finalized every one
of 60,000 payments/s for 20 s, at a p99 of 2.5 to 2.9 s and 1.59 cores, and without it they collapse at 50,000/s. Those were single runs on different machines.

Two defects came up. The lab handed rivals to a liar in HTTP/2 bodies of up to 1 MiB, and now uses HTTP/1.1. And curl 7.88 discards a 413 that arrives during its upload,
which the slower server had hidden; a larger window alone did not help, so an oversized body is now read up to 1 MiB before the answer.

### Within net/http

4 validators at 3,200 payments/s without faults, continental geography, all versions at once on 7 shared cores, five times. Each validator served about 930 submissions a second.

| Version | Cores per validator | Gain per submission, median |
|---|---|---|
| Before | 0.256, 0.291, 0.198, 0.250, 0.244 | |
| A plain handler, `ReadTimeout` instead of a deadline per request, and buffered reads | 0.224, 0.265, 0.179, 0.222, 0.217 | 29 us |
| Also: a goroutine that yields once and then writes all waiting frames (kept) | 0.216, 0.255, 0.172, 0.198, 0.203 | 11 us |
| Instead: a timer of 1 ms before that write | 0.214, 0.257 | The same, with a delay |

The p99 did not change. huma's own work was small; its call stack was the cost, because each handler's stack was copied to a larger one. `encoding/json` did the same to
rejections (12% of an overloaded validator), so problems are now encoded once and the response by hand. That was not measured by itself.
The submission's OpenAPI operation is built from the lookup's, and the document is unchanged. The load came over one or two connections, so clients with a connection each gain less from the last step.

About 110 us remain, three quarters of it in net/http: its goroutines and channels, HPACK, and the scan of open streams.

### Review

948 requests went to validators before and after these changes: 79 cases from curl, Node.js and Go, over HTTP/1.1 and HTTP/2, with and without TLS. Statuses, headers and bodies were equal, except:

- An invalid `wait_ms` has another `detail`, and an invalid body is now reported before it.
- A parameter without `=`, or with `;` in its value, is ignored. It was a 400.

A body of 900 kB with `Connection: close` can end in a reset instead of the 413: 5 of 40 times before, and 11 after.

The coalesced writes ran under their callers' deadlines, which belong to writes that have already returned. `crypto/tls` sets one to the present when it closes, so OpenSSL saw an unexpected
end instead of `close_notify`, and a slow reader lost its connection although it made progress. The writing goroutine now sets its own deadline.

## Query flood

Lookups and statuses never reach the event loop, account queries are limited to 64 per iteration, and rate limits
apply before parsing. At 500 payments/s, 64 connections sent status, account and payment queries in a closed loop:

| Queries per second | p50, 3 alternating runs | p99 |
|---|---|---|
| none | 235, 235, 235 ms | 262, 262, 261 ms |
| 6,200 served and 13,000 to 20,000 answered with 429 | 243, 246, 247 ms | 293, 292, 287 ms |

No payment failed. The flood costs about 10 ms at the median and 30 ms at p99. The payments and the flood came from one
process, so part of that may be the client's. Go has no goroutine priorities, so a larger flood competes with the event
loop for threads; a public validator needs a proxy or firewall against that.

### Pacing rejections

Repeated with the flood in a process of its own, status, account and payment queries changed the latency by at most 2 ms
in three runs, so most of the 10 and 30 ms above was probably the client's. Another guess was also wrong: that account queries,
which wait for the log, add fsyncs. The count stayed at 18 per second. What a flood does cost is CPU, which a validator
with one or two cores lacks, and two parts of that had no bound: a 429 costs most of what an answer does, and `/metrics` had no limit.

Now `/metrics` has a rate limit, and beyond 500 rejections per second a 429 for a query is held for 100 ms. 500 payments/s
for 4 s, 64 closed-loop connections, three alternating runs, load average 63 to 143:

| Flood | Version | Served and rejected per second | Gateway's cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| None | before | | 0.29, 0.27, 0.28 | 234, 233, 234 | 260, 258, 260 |
| None | after | | 0.27, 0.30, 0.26 | 233, 233, 233 | 259, 259, 259 |
| Status, account, payment | before | 6,100 and 14,500 to 16,800 | 1.10, 1.29, 1.15 | 234, 234, 235 | 260, 260, 262 |
| Status, account, payment | after | 6,000 and 700 | 0.68, 0.78, 0.74 | 234, 234, 234 | 260, 259, 260 |
| `/metrics` | before | 8,600 to 10,800 responses | 2.46, 2.80, 2.71 | 241, 239, 239 | 275, 277, 272 |
| `/metrics` | after | 120 and 880 | 0.47, 0.51, 0.56 | 234, 234, 699 | 260, 260, 924 |

In the last run the load average jumped to 143 and the gateway completed 12 fsyncs a second instead of 18, so it probably
measured the machine. The served queries still cost about 0.4 core; lower `queries_per_second` where that is too much.

Not built: pausing the connection after a quick 429, because behind a proxy the next request on it can be a payment, and queueing
the excess instead of rejecting it, because the client then never learns that it is over the limit.

## Reading a busy connection every 5 ms

HTTP was 24% of one of 40 validators at 15,000 payments/s. Requests that are handled together share system calls and caches, so a connection with 32 waiting submissions is read at most every 5 ms.
A terminal with one payment in flight is not affected. `voltra-lab bench --validators 20 --wallets 1000000 --rate 15000 --seconds 10 --warm-up 4s`, alternately on 14 shared cores:

| Commit | Cores per validator | p99, ms |
|---|---|---|
| 583f341, before the [shedding changes](overload.md#6-where-a-rejection-waits) | 0.377, 0.388, 0.383 | 374, 371, 379 |
| 89fdb06, with the interval | 0.336, 0.371, 0.373 | 369, 381, 381 |
| 878bf98, which also times each response's headers | 0.403 (fell behind on a saturated machine), 0.343, 0.341 | 5,279, 389, 387 |

The write scheduler and the other shedding changes before it had shown no gain: 0.368, 0.366 and 0.372 against 0.376, 0.376 and 0.360. The scheduler is kept for the rejections of a connection with thousands of open streams.
On a quiet machine without AVX-512, all changes since ff79f8b together did not lower the CPU ([cpu.md](cpu.md#fourth-pass)).
