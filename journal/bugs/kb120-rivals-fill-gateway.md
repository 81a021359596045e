# KB120: accounts of 0.01 fill a gateway

**Found by** a model tester, on validator processes. Each account paid once, which opens a window of one sequence number, and posted 40 rivals behind a gap.
400 accounts took every payer's room for blocked payments. With voids, 2,000 made an idle gateway answer 429 to every payment.

**Cause.** Any number of rivals in the window were admitted as not blocked, and since [KB66](kb66-later-payment-decline.md) they needed no funds. They became blocked later, beyond the room of every priority,
and by a void without any limit. The limit on pending payments ignored the priority.

**Fix** (`gateway/eviction.go`). The first item stops the tester's case. The others also cover a long series of payments that is then cancelled.

- A rival in the window is blocked from the start, and so needs room. It is also marked `contested`.
- The blocked payments of lower priorities take no more of a payer's room than their own room holds.
- Beyond 32,768 blocked payments, also by voids, the gateway evicts one of the lowest priority.
- At 65,536 pending payments, a new one evicts one of a lower priority that is blocked or has no entry.

**Cost.** An evicted payment gets a late 429. A payment keeps the priority that its payer had when it became blocked. A reservation has 8 more bytes.

**Tests.** `internal/gateway/eviction_test.go`. `TestFullGatewayReportsAnOverload` expected a 429 for a payer of the highest priority, and now uses a poor one.
