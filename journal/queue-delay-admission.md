# Admission by queue delay

Code: `internal/admission`, `gateway/controller.go`, `httplimit/saturation.go`, `failover/polls.go`. The rules are in [limits.md](../docs/reference/limits.md#admission).
This entry replaces the controllers of [admission.md](admission.md). Written by a model.

## Problem

With checkouts, five validators on one core completed up to 980 a second in a ramp, and none from twice that rate on. A stall of 0.3 s cost 4 to 10 s, and limited links collapsed ([KB24](bugs/kb24-collapse-under-overload.md)).
The causes were:

- A connection's throttle passed 15% more than was admitted, and counted the declines of blocked payments. By reading, over 13% of those drive it to 1/128 on idle cores.
- Tills' waits had no admission. A declined payment cost nine held requests, and an admitted one three.
- The HTTP/2 filter stopped once its share of the client's window was used up, and the handler then rejected nothing either. The lab's client renewed that window after 512 MiB.
- Gateways behind a free link saw no congestion, and kept the other link full. All gateways repeated their forwards while the first ones were still queued.

## Design

| Removed | Replaced by |
|---|---|
| Thresholds for ticks, jobs, the run queue and two shares of late statuses; two pause detectors | One delay with one target. A median of ticks ignores a pause |
| The throttle's share of each connection | A window of open submissions, which only a decline at the limit closes |
| `Retry-After: 4`, and status 503 for 3 s after an outage | `Retry-After-Ms` from 100 on. The standard header has whole seconds |

Round pacing, the gateways' retry budget and the SDKs' overload meter remain. They pace statuses and retries, and admit nothing.

Validators state their delays in statuses and not in batch headers. Eight batchers are too few for a robust quantile: four or more are faulty in 5.6% of the terms.
The weights of the waits are tuned, not derived.

## Processors

Single runs of 5 processes on one shared core, continental, 1,472-byte datagrams, 500,000 wallets, a timeout of 8 s, and a surge of 20 s. The machine was noisy. Rows are cumulative.

| Version | Offered/s | Goodput by 10 s |
|---|---|---|
| Plain submissions, whose ramp ends near 2,100/s. An integral controller, with a target of 33 ms for a thread | 7,500 | 1,210; 592. The limit fell to 16 at each spike |
| 67 ms; a slow base, divided by the excess | 7,000 | 1,433; 1,865 |
| A reader with a backlog yields its thread; blocked payments close no window; ranged payments | 7,000 | 2,329; 3,267 |
| Checkouts, whose ramp ends near 900/s. Waits for unpaid sales get 429 | 3,000 | 641; 139 |
| They do for the whole overload, and tills pace status 503 too | 3,000 | 397; 418 |
| A rejecting reader yields too, and a till obeys `Retry-After` across its waits | 2,100 | 829; 1,085 |

Before the last row, 7,500 checkouts/s against a capacity of about 1,300 on quiet cores completed almost none. A rejection costs about 10 us, half of it in HPACK, and a failed checkout caused ten.

## Links

Simulator, 10 validators, five to a link of 3.3 MB/s. The figure is the worst 10 s of the ramp test in each of eight seeds, and 2,400 passes.

| Version | Final payments |
|---|---|
| Each gateway uses its own link's delay, and adds it to the timeout of a missing entry | 153 to 3,493 |
| Not kept: a terminal doubles its hedge delay after two lost hedges | 106 to 3,581 |
| Not kept, singly: a budget of 8; no retries on full links; a median of 3 ticks; the cube of the excess; three times the delay in the timeout | The worst seed had at most 323 |
| Validators also state their link's delay | 2,346 to 3,472 |
| **The delay also postpones the retry of an undecided entry** | 2,639 to 3,513 |

**Wrong guess: that the terminals' retries kept the links full.** They were 1,300 requests/s of a possible 4,400. The shards of the other gateways' payments did.

A weight of 6 for links reacted sooner, but a reduced simulation at the peak load has a link delay of 50 to 80 ms, and then began to limit. With 30 payments/s and links that the statuses alone congest, declines
only lost payments, so the network's delay counts from 100 entries/s.

## Results

Real processes at 90a4f631 on 32 quiet AMD EPYC cores with AVX2, 5 validators, no faults, continental, 1,472-byte datagrams. Each row is one run unless it says otherwise, up to four shared the machine,
and none alternated with the old version. `bench` had `--timeout 8s`.

| Run | Result |
|---|---|
| `sustained-processors` | Passes: 7,008 to 7,228 final/s with a capacity of 6,966 |
| `spam-processors` | Passes: a worst p99 of 1.17 s |
| `saturation-5`; `saturation-10` | p99 of status 429: 0.98 s; **1.50 s, which fails (KB670)**. Earlier versions had 0.3 to 0.5 s |
| SIGSTOP of the generator for 0.3 s, at 15,000/s; at 3,000 checkouts/s; 500,000 wallets | The worst second's p99 rises from 0.31 s to 0.79 s; to 0.68 s |
| `--wallets 2000000 --rate 45000`, three runs | No collapse, but **8 to 13% have no outcome**, with a p50 of 1.0 to 1.3 s and 2.2 requests per payment |
| 4,200 checkouts/s for 60 s on 2 cores, whose ramp passes a p99 of 2 s near 1,400/s; 500,000 wallets | **Goodput by 10 s of 995, 1,379, 540, 973, 1,408 and 1,771.** The p99 is under 2 s from 4 s after the end. The generator's lag had a p99 of 1.7 s |
| 2,400 checkouts/s for 60 s on one loopback of 40 Mbit/s with a buffer of 1 s, whose ramp ends near 750/s; 100,000 wallets | **203, and then at most 1.** No recovery within 12 s |

The causes of the misses are inferred, not traced:

- KB670: the first burst may wait for 400 ms instead of 100, and a rejecting reader yields its thread.
- At 45,000/s, the lab never repeats a payment that has timed out, so it blocks its payer's later ones.
- On the limited link, tills' waits are not shed, and a checkout made 8.3 requests. Those alone can fill it. A till would have to learn of full links and poll.

`simulate --reduced --checkout --warm-up 3s --seconds 7 --timeout 8s --convergence-timeout 3s --seed 2` shows no loss. Both runs with liars failed that short convergence check.

| Fault | p99 and payments without an outcome, before | After |
|---|---|---|
| 30% cut off for 4 s, with a link weight of 6 and no stated link delay | 6.95 s; 385 | 6.63 s; 199 |
| `mixed`; other changes lie between the two commits too | 3.70 s; 1 | 3.33 s; 0 |

A stall of fsync and a few slow hosts were not tested.

## The least limit of a large network

In a congested run of 2,000 processes, 1,525 gateways declined payments for their processors, and yet over 5,000 payments/s got an entry. The least limit for that cause was 16 at any size.
With 2.8 s to an entry, that admits 9,000 payments/s at 1,600 gateways. This cause is inferred, because the records hold no limits. The least limit is now that of the sample, 400 / n from 2 to 16.

These are single runs of `simulate --reduced --checkout --faulty mixed --double-spend-percent 1 --seed 2 --warm-up 4s --seconds 4 --timeout 5s --convergence-timeout 3s`. All four failed that short convergence check. None collapsed, so the effect on a collapse is not measured.

| Flag | Least limit | p50 / p99, ms | Without an outcome | Declined requests | Peak of pending entries |
|---|---|---|---|---|---|
| | 16 | 1,346 / 2,296 | 0 | 167 | 18,749 |
| | 2 | 1,339 / 2,254 | 1 | 1,000 | 18,752 |
| `--slowdown 2.2` | 16 | 2,493 / 4,609 | 116 | 28,873 | 38,827 |
| `--slowdown 2.2` | 2 | 2,300 / 4,468 | 157 | 35,886 | 28,379 |

## Changed tests

| Test | Change |
|---|---|
| The tests of the throttle, the backlog detector and both pause detectors | Replaced by tests of the window, the scheduling meter and the median |
| The controller's model tests | Moved to `admission`, with the same limits |
| Three tests of the start of shedding in the lanes | They allow four rounds instead of one, which replaces the pause detector |
| `sustained-processors` | 90% instead of 80% |
| `sustained-lanes` | Also 90% of the genesis caps. Its ramp measures about 1,715/s, which includes the lanes' burst allowance, so that bound stays 80% |
