# KB24: goodput collapses under overload, and backlogs drain slowly

**Found by** models, in [runs of 10 minutes](../admission.md#results), in [repeated scenarios and on 160 validators](../fault-testing.md#the-check-of-wire-version-5), and in the ramp of 2,000 validators. **Partly fixed.**
The sections below precede [admission by queue delay](../queue-delay-admission.md), which fixed both tests of limited links, and says what remains.

## Limited links

`TestOverloadOfLimitedLinksKeepsTheGoodput` in the simulator has 10 validators, five to a link of 3.3 MB/s, and lanes for 400 payments/s. The links carry 300 with a p99 of 0.52 s.
These are the final payments per second from 5 to 15 s, in single runs with seed 1, before the fix:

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

**Fix, in both SDKs.** Once three gateways have answered 429, a terminal repeats payments only as fast as it gets others verified (`failover/overload.go`).
These are the final payments per second in the test's first 10 s, at 900/s offered, with up to four seeds:

| Variant | Final/s |
|---|---|
| Before | 35 |
| Retries wait while declines outnumber successes | 44: all waiting retries leave at once |
| A retry counts as a decline until it succeeds | About 115, and 290 afterwards. The 100 new terminals first send 3,000 extra requests |
| That, and one or more of: `Retry-After` overrides the budget; no hedges after 429s; a faster fall of the admission limit | 70 to 133; not kept |
| That, and only a new terminal's first payments go to three gateways | 49 to 100; not kept |
| That, and a first budget of 8 requests instead of 32 | 264 to 305; undone, because it caused [KB167](kb167-retry-pacing.md) |

With the final rules the goodput returns after 8 to 11 s: the mean of the next 20 s is about 260 to 330/s in four seeds, one of them with a further drop of 4 s (`TestGoodputReturnsDuringAnOverloadOfLimitedLinks`).

**Cost.** After 10 s in which every answer was 429, a terminal's backlog of 500 payers takes about 1.5 s, against 1.3 s for one payer, whose retries never wait. An outage with 503 or no answer holds no retry.

**Still open.** Terminals with a full budget spend it on hedges before the first 429 arrives, which stops most payments for 5 to 10 s: `TestOverloadOfLimitedLinksKeepsTheGoodput` and `TestRampBeyondLimitedLinksKeepsTheGoodputInEveryWindow`.
A permanent budget of 8 with declines of all hedges in full lanes shortened that to 3 s, but that budget delayed one more payment at a silent gateway. A terminal with one payment at a time is not paced at all.

## Saturated processors

In three scenarios that ended an outage on busy cores, payers that pay once drained first. The 16 frequent payers finalized less than their arrivals of 60 a second for 6 s or longer, and then up to 1,000 a second.
In a run with few declines their backlog drained within 5 s.

The likely cause is the order of a chain: a gateway declines the head as readily as a later payment, because it cannot see the payments that wait behind it at other gateways, and each gap then costs a retry of up to 4 s.

**Fix.** Each blocked payment of a gateway admits one earlier payment of its payer beyond the limit (`TestEachBlockedPaymentAdmitsOnePredecessorInAnOverload`), so a payer can at most double its share.
In one pair of `sustained-lanes` for 3 minutes, the recorder got 84,302 declines instead of 100,033, and the p99 of the 10 s after the load was 4.8 s instead of 5.8 s. The recorder itself repeats a payment about every 4 s.

At f809167, one run of `sustained-processors --spam-time 10m` passed on 30 idle cores: its worst window had 7,703 payments/s, 95% of a capacity of 8,131.
On a busy host, windows fell to 69% at 4731357 and to 78% in a later experiment. No run has separated the fixes from the host's load.

[KB90](kb90-loosened-tests.md#runs) has every run of real processes.

## A window at the terminals

**Still open.** A gateway cannot decline a request without receiving it, so a model tried a bound at the terminals. Once two gateways were silent or had answered 429, a new payment waited while the terminal had more open requests than verified payments in the last second.
These are single runs of the simulator, with the goodput of seconds 10 to 20. It lacks the HTTP server's rejection of unread requests, so real processors do better.

| Limit and load | Goodput near the capacity | At three times that | With the window |
|---|---|---|---|
| Shared links, checkouts | 250/s | 0 | 1 |
| Processors, checkouts | 929/s | 396 | 405 |
| Processors, plain submissions | About 1,200/s | 194 | 220 |

It was not kept. It also failed four tests of `failover`, among them the tail latency with a faulty fifth. Each terminal of those runs has only 8 to 36 payments a second, and the window did not cover the waits of tills.

A second attempt held the admission limit in an overload while it was over twice its use. `sustained-processors` then had 95, 90 and 84% of a capacity of 7,298/s, against 84, 91 and 91% of 10,098/s without it, in one run each on a busy machine. Both failed.

## A token bucket at the terminals

**Not kept.** In the simulator, the first requests alone of 3,450 submissions/s take 0.96 of the one core, so only terminals that send less can help there.
A model built a throttle that covers first requests and outlasts the last 429 by 10 s. Each verified payment earns a request, a small rate adds more, and new payments go first. These are the goodputs of seconds 10 to 20, with seed 1.

| Variant | Processors, checkouts (810 pass) | Processors, plain (1,035 pass) | Shared links (198 pass) |
|---|---|---|---|
| None | 383 | 97 | 0 |
| From two rejecting gateways; 0.5 further requests a second | **1,035** | 487 | 44 |
| That, with 1.5 a second | Not run | **1,219** | 52 |
| From three gateways; 1.2 a second, 1.1 for a payment, and an end after 32 successes in a row | **1,059** | 535 | Not run |

The last variant, the only one that can follow a busy client, failed five tests of `failover`. Three lying gateways raised the latency of 16 payments to 5.3 s, and a backlog took 4.9 s instead of under 2 s.
The result for plain submissions depends on the fixed rate times the number of terminals, which no terminal knows. A terminal with one payment at a time gains nothing, and the throttle did not cover the waits of tills.

**Expected failures.** `TestOverloadOfCheckoutsKeepsTheGoodputOnSharedLinks`, `TestOverloadOfCheckoutsKeepsTheGoodputOfTheProcessors`, `TestOverloadOfSubmissionsKeepsTheGoodputOfTheProcessors`.
