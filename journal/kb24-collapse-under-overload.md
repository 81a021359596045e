# KB24: goodput collapses under overload, and backlogs drain slowly

**Found by** models, in [runs of 10 minutes](admission.md#results), in [repeated scenarios and on 160 validators](fault-testing.md#the-check-of-wire-version-5), and in the ramp of 2,000 validators. **Still open.**

## Limited links

`TestOverloadOfLimitedLinksKeepsTheGoodput` in the simulator is expected to fail. It has 10 validators, five to a link of 3.3 MB/s, and lanes for 400 payments/s. The links carry 300 with a p99 of 0.52 s.
These are the final payments per second from 5 to 15 s, in single runs with seed 1:

| Variant | 400/s offered | 1,200/s offered |
|---|---|---|
| Unchanged | **75** | **0** |
| Attempt: links still count as full after the entry rate has collapsed | 78 | 0 |
| Attempt: a terminal without a budget backs off to 8 s instead of 1 s | 345 | 1 |
| Terminals never send a second request | 356 | 236 |
| The bytes of terminals' requests, and of replies apart from attestations, cost the link nothing | 365 | 448 |

**Cause.** Admission works, as the last row shows. But a request has used the link before a gateway can decline it, and each slow or declined payment is repeated for its whole timeout.
So a small excess multiplies until it displaces the statuses and batches.

**Why the backoff was not kept.** It helps only near the capacity, binds only the SDK, and would add up to 8 s to the end of every outage. A full fix needs separate or prioritized links for terminals and peers, which a validator cannot arrange by itself.

## Saturated processors

In three scenarios that ended an outage on busy cores, payers that pay once drained first. The 16 frequent payers finalized less than their arrivals of 60 a second for 6 s or longer, and then up to 1,000 a second.
In a run with few declines their backlog drained within 5 s.

The likely cause is the order of a chain: a gateway declines the head as readily as a later payment, because it cannot see the payments that wait behind it at other gateways, and each gap then costs a retry of up to 4 s.
No fix was built, and this part has no deterministic test, because the simulator has no cost for processors.

[KB90](kb90-loosened-tests.md#runs) has every run of real processes.
