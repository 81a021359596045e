# One scheduler for the upload

Code: `internal/egress`. The rules are in [limits.md](../docs/reference/limits.md#upload). Written by a model.

## Problem

Eleven fixed rates limited the answers to peers. Nothing bounded their sum, and none followed the link. The one reaction, a quota for a minute after a third of the statuses were late, came after the queue had formed ([KB23](bugs/kb23-congested-large-network.md)).

## Options

| Option | Verdict |
|---|---|
| Priority queues in the transport | Not built. The queue forms in a router, a hypervisor or a shared tunnel, so the socket never pushes back |
| A configured link rate | Not built. The default would be wrong on exactly the links that matter |
| Steer by the age of statuses | Not built. It shows only the inbound direction, and a validator that fills its own uplink sees nothing |
| **One rate for each class, steered by the round trip of echoes, with a lower delay limit for a lower class** | Chosen. It also orders the classes of different validators in one shared queue |

## Tuning

Simulator, 10 validators, five to a link of 5 MB/s, continental. "Old bundles": a fifth requests the whole log from 80 s on. Each cell is the range of the worst window's p99 over seeds 1 to 8, in seconds. The rows are cumulative.

| Variant | Old bundles, 200 payments/s | The same, 400/s (control 0.5 to 1.3) | A flooding fifth, 100/s |
|---|---|---|---|
| Fixed rates | 2.3 to 4.8 | All over 8 | 0.5 to 1.0 |
| Doubling in 0.2 s, limits of 100 and 200 ms, base rate 32 KiB/s | 0.8 to 2.1 | 1.5 to 3.2 | 0.9 to 1.3 |
| Doubling in 0.4 s, base rate 16 KiB/s | 0.6 to 1.9 | 1.3 to 2.9 | 0.8 to 1.2 |
| A peer's first request waits for the link too (three seeds) | 0.7 to 1.8 | 1.9 to 2.5 | Not run |
| Limits of 50 and 100 ms | 0.7 to 1.2 | 0.6 to 3.2 | 0.6 to 0.8 |
| The fix of [KB520](bugs/kb520-catch-up-on-busy-processors.md) | 0.6 to 1.1 | 0.9 to 2.1 | 0.7 to 1.1 |
| **The median of all providers instead of the last 7, which 4 liars could move (KB570)** | 0.7 to 1.0 | 0.9 to 2.4 | 0.7 to 1.1 |

The first guess took half of the median's window as the delay of the measurement. Rates then reached 8 MB/s on a link of 5 before any fell.

At 400 payments/s, traces show every server at its least rate within 2 s. The first bundle or two of all servers at once form a queue of 200 ms, and it keeps growing for 2 s without them.

## Before and after

All runs are continental. The simulator's rows and the first flood run precede the fix of KB520, and all precede that of KB570. The processes shared one limited loopback with a buffer of 1 s, on a machine with a load of about 100 on 32 cores.

| Run | Figure | Fixed rates | Scheduler |
|---|---|---|---|
| 10 processes, 100/s, `sync-flood`, 60 Mbit/s | Worst window's p99 | 1.9, 2.3, 1.0 s | 0.5, 0.7, 0.7 s |
| The same, `state-sync`, 30 Mbit/s, one run | An image of about 0.3 MB; both erased validators vote after | 0.7 s; 4.9 s | 0.6 s; 8.6 s |
| Simulator, 10 validators, 600/s, two down for 62 s | Convergence | 3.5 to 3.9 s | 3.4 to 3.7 s |
| The same at 200/s on the limited links, down for 50 s | Worst window's p99 | 1.3 to 1.7 s | 0.6 to 0.7 s |
| Simulator, 130 validators on shared machines, 500/s, 30% cut off until 4 s before the end | Convergence; worst window's p99 | 1.1 s; 2.1 to 2.5 s | **3.2 to 4.0 s**; 2.2 to 2.5 s |
| Simulator, `--reduced --faulty mixed`, two seeds | p99 | 3.3, 3.1 s | 3.0, 3.1 s |

## The return after a cut

Validators that return together ask each provider for several bundles at once. At an initial rate of four times the base rate, many of those requests reach the 0.7 s after which a provider drops them.
A start at 16 times was tried (commit 93d2d6c8) and undone, because liars then raised the p99 on nearly full links to 2.07 s. These are the convergence times of 130 simulated validators with 30% cut off, for seeds 1 and 2:

| Initial rate | 30 payments/s, cut off for the last 8 s | 500/s on shared machines, cut off for 4 s until 4 s before the end |
|---|---|---|
| **4 times** | 3.5, 3.9 s | 2.0, 1.6 s |
| 16 times. An idle validator then filled a link of 60 kB/s for 3.8 s | 2.7, 2.3 s | 1.2, 1.0 s |
| 16 times, but the same 64 KiB/s as before in an idle network | 3.1, 3.1 s | 1.2, 1.0 s |

## Limits

- A rate needs over 2 s to grow from its initial value to 12 MiB/s. No large image was timed.
- Five of the eleven rates remain as shared quotas, for requests that no quota of a single peer covers. They were deleted on trial: 400 liars then drew 6.9 MB/s of bundles from one validator instead of under 0.5, and 12.4 MB/s of certificates instead of under 0.005, without end.
  The scheduler protects the votes, and only a quota bounds the cost. Quotas that follow the growth of the log were rejected on paper, because a stalled network needs the backups most.
- An answer leaves whole, so a chunk of half a megabyte still fills a slow link for its transfer time.
- While no class is busy, one probe leaves in 0.8 s, so the reported queue delay lags by about 5 s.
- A buffer of under 50 ms shows a congestion only once half of the echoes are lost.

## Changed tests

| Test | Change |
|---|---|
| `TestServerLimitsEachPeerAndTheTotal` | Replaced by `TestServerDividesItsRateEquallyAmongThePeers`, with the same tolerance, because both of its rates are gone |
| The other tests of the state sync server | They get a scheduler whose rate has grown to its limit |
| The tests of the catch-up server | Their script first runs a minute of checkpoints, from which the initial rates follow |
| `TestRequestsForOldBundlesKeepTheLatencyOnNearlyFullLinks` | It needs seeds 1 to 8 instead of seed 2, and is still expected to fail |
