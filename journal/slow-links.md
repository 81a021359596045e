# A till on a slow link

Code: `client/slow_link.go`, `client/transport.go`, `clients/typescript/src/slow_link.ts`.

## Problem

A model tester put a till behind a link of 64 kbit/s with a round trip of 600 ms. `payment submit` opened 23 connections to three real validators. With the proofs
of 2,000 validators, no sale of the Go SDK had an outcome. Three causes fed each other:

- A lookup for rivals started every 100 ms, and each one dialed its own TLS connection until a handshake had finished.
- Each hedge asked for its own proof of 14 kB, which occupies that link for 1.8 s.
- The timeout of a request ended a proof that was arriving, and the retry asked for another.

The limit is 3.4 s on open connections: 0.6 s for the round trip, 0.1 s for the upload, 0.9 s for finality and 1.8 s for one proof.

## Options

| Option | Verdict |
|---|---|
| Every request first waits for the outcome, and one then fetches the proof | A second round trip gives 4.1 s by calculation. Not built |
| Cancel the other requests once a proof begins | Their bytes are already in the link's queue. Not built |
| Hedges never name attestors | On a fast link, each payment at a faulty gateway would pay a round trip and a [late collection](payment-wait.md#when-to-ask-the-attestors). Not built |
| Judge the link by its slowest response | One faulty gateway could make every link slow. Not built |
| **Hedges only report the outcome, unless the link is known to be fast** | Chosen |

Any response of a gateway within 500 ms shows a fast link for two minutes. Without one, a hedge first posts the payment with no wait. That submits it as early as before, and
measures the round trip long before finality. A throttled link can have a short round trip, so bodies of two gateways that take over 500 ms override that evidence until a large one is fast.
Networks of up to 64 validators have small proofs, and are exempt.

These rules are in the SDKs' requests. The package `failover` is unchanged, so neither its model nor the simulator has them.

## Measurements

The tests `slow_link_test.go` and `slow_link.test.js` run in virtual time. Three mock gateways answer 900 ms after a submission with 61 valid attestations of 2,000 validators, with paths of 3 hashes.
Each further hash would add 0.33 s. The link has a FIFO queue in each direction, 52 header bytes for a segment, and neither loss nor slow start. Go runs real TLS and HTTP/2 over it, with one small certificate.
TypeScript has a mock of `fetch` without handshakes. Notices are on, and sales are 5 s apart. A wait counts from finality.

| 64 kbit/s, 600 ms | Before | After |
|---|---|---|
| Go, first submission, with handshakes | None in 30 s, 8 proofs | 5.15 s, 1 proof |
| Go, three later submissions | None in 30 s; 1,192 dials in all | 3.46 to 3.47 s; 3 dials in all |
| Go, three waits | 2.25 to 4.42 s, 2 to 4 proofs | 2.25 to 2.31 s, 1 proof |
| Go, first submission, first gateway silent | None in 30 s | 7.4 to 7.6 s |
| Go, first wait, first gateway silent | 2.93 s, 2 proofs | **4.43 s**, 1 proof |
| TypeScript, submission | 3.54 s, 3 proofs | 3.54 to 3.56 s, 1 proof |
| TypeScript, two waits | 2.22 and 4.43 s | 2.22 s |
| TypeScript, first submission, first gateway silent | 3.54 s, 2 proofs | **5.78 s**, 1 proof |

The bold cells are the price: on a slow link, the sale that finds a gateway silent waits 1.5 s for its proof, and then a round trip. The next sale is as fast as without the fault.
A gateway that begins its response and then stalls keeps the lease for one more request timeout. At 100 Mbit/s and 60 ms, a first payment beside a silent gateway takes 1,082 ms in Go and 972 ms in TypeScript, before and after.

Each row omits one change from the final Go client:

| Without | First submission | Slowest later one | Slowest wait |
|---|---|---|---|
| Nothing | 5.15 s | 3.47 s | 2.31 s |
| One dial at a time | 5.17 s | 3.47 s | 2.26 s |
| One lookup at a time | 5.20 s, 52 lookups instead of 3 | 3.50 s | 2.31 s |
| One proof at a time | 5.55 s | 10.10 s | 2.30 s |
| The restart of the timeout | 8.27 s | 3.47 s | 4.37 s |

Either of the first two prevents the storm of handshakes. The guess that redundant proofs delay their own sale was mostly wrong for a FIFO queue: the first proof passes whole, and the others delay the next sale.

With five real validators on four cores of a busy machine, no other payments, and three of them behind TLS and a proxy that emulates the link, `payment submit` ran three times in each version, alternately:

| Version | Time | Connections | Bytes up / down |
|---|---|---|---|
| Before | 7.26, 6.99, 7.10 s | 23 | 44 / 25 kB |
| After | 2.83, 2.87, 2.83 s | 3 | 7 / 6 kB |

## Batch certificates missed the target

The mocks above send attestations. Real gateways of a large network now send a batch certificate of 19 kB, unless the client declines it, which it did only after slow bodies of two gateways.
But with one proof at a time, all proofs come from the best gateway, so that never happened. One slow body now suffices. A faulty gateway can thus make a terminal ask for attestations until its next fast proof, which costs the network what every terminal once did.

The Go client ran against three mock gateways with valid proofs of 2,000 validators: 84 votes, 122 signatures and a path of 8 hashes, or the attestations above. Finality took 900 ms.
It used the kernel's TCP, TLS and HTTP/2 in real time, through a TUN device with a FIFO queue of 64 kbit/s and 300 ms in each direction. Each version ran once.

| | Before | After |
|---|---|---|
| First submission, with handshakes | 5.88 s | 5.87 s |
| Five later ones | 4.11 to 4.15 s | 3.49 to 3.58 s |
| Three waits, from finality | 2.87 s | 2.29 to 2.30 s |

The tests in virtual time give the same within 0.15 s. So the limit of 4 s holds while finality takes up to 1.4 s. Compressing the base64 would save another 0.4 s by calculation, and was not built.

## NAT rebinding

After a NAT had lost its mappings, the retry of a timed-out HTTP/1.1 request took an idle connection that was dead too. Its unacknowledged bytes also stopped the keep-alive probes.
A failed HTTP/1.1 request now closes the idle connections of its gateway. Each gateway has its own pool, or a stalling one would cost the others their connections.
A first version did that for HTTP/2 too, and lost a live connection when a report timed out in the queue behind a proof.
With five real validators and dropped packets, `payment wait` reported the payment 8.6 s after the loss before, and 3.5 to 3.6 s after it in three runs now.
`fetch` gives no control of connections, so TypeScript relies on its runtime, which was not measured.

## Captive portals

The `Date` of a portal's page made errors blame the device's clock. A response now counts as a gateway's only if it has a field of the API or the code of an error. Nothing else
feeds the clock or the link's estimate. That detects mistakes, not lies. The tolerance for a clock that is ahead also includes the duration of the request, because a `Date` can wait in the link's queue.

## Changed tests

Four mocks sent bodies that no gateway sends, and got a field of the API: `TestLargeResponsesAreThrottledForEachGateway` (at the same size), the lookups `contested` and `behindGap` of `client.test.js`, and one lookup of `page.test.js`.
Their assertions are unchanged.

## Open

Certificates and receipts are seven times as large as a proof ([KB590](bugs/kb590-certificates-on-a-slow-link.md)).
The retry budget ([KB281](bugs/kb281-blocked-payment-drains-budget.md)) counts requests whatever their size, so this design does not affect it.
