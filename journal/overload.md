# Overload

Three failures had one theme: work that does not help grows when the system is slow. All runs are on 7 cores of a shared
32-core machine with a load average of 20 to 70, with the continental geography and 1,472-byte datagrams. Rows are cumulative, and
most cells are one run, so small differences are noise.

## 1. The backlog of a surge drained slowly

**Seen.** `overload-10x` (10 validator processes, 45 payments/s, a surge to 1,800/s from 4 to 19 s) once had a p99 of 2.66 s from
29 s on. The slow payments all belonged to frequent payers. One 429 for an early sequence number costs that payer a backoff of
up to 6 s, and gateways still answered 429 eleven seconds after the surge.

**Causes.** Temporary counters of the forwards, by reason, showed what filled the lanes, which carry about 150 entries/s.

- A payment behind a missing sequence number was submitted again in every epoch, and left out again.
- A new entry inherited the age and confidence of the one that a checkpoint had left out. It looked stalled at once, and went to two
  more lanes: up to 86 forwards/s.
- The queue limit was as tight for the 1.5-fold load after the surge as for the 10-fold load in it.

| Version, 3 or 4 seeds | 429s after the surge | Last second with a 429 | Last second with a frequent payer's payment over 2 s | p99 from 29 s |
|---|---|---|---|---|
| Before | 322 to 726 | 26 to 30 | 25 to 27 | 298 to 901 ms |
| No resubmission behind a gap | 339 to 694 | 23 to 26 | 24 to 27 | 311 to 395 ms |
| Also: three times the limit while no payment has timed out (dropped) | 448 to 795 | 25 to 26 | 25 to 27 | 311 to 335 ms |
| Instead: a timeout per entry, the duplicate budget of part 3, and four times the limit while declines are fewer than entries (kept) | 88 to 175 | 20 to 24 | 23 to 24 | 307 to 355 ms |

The failure itself did not recur in the three runs before the change; the figure to watch is the fourth column, against the limit of 29.
The dropped row guessed that the 429s came from bursts into idle lanes. The lanes were full. One run with the timeout and the budget but
not the longer queue still had 429s at 26 s, so the queue gives most of the gain.
About 500 payments wait when the surge ends, and the lanes have 105 entries/s to spare, so no gateway can finish before 24 s.

## 2. Slow 429s after an outage

**Seen.** After a power loss, recorders on real machines reported a p99 of 4 and 113 s for status 429, and grew to 26 GB.
`voltra-lab promises --scenario kill-all --validators 5 --rate 6000` reproduced it: after 70 s the recorder had 22 GB and used four cores, while each
validator used a fifth of one. We stopped it.

**The recorder.** A request times out after 4 s, so 113 s could not be a validator's. Of 426,000 goroutines, 358,000 waited for a mutex: that of the
terminals' shared context, which each request took twice, and that of the HTTP/2 connection pool. No timeout applies there, and every
waiting payment kept adding requests.

| Recorder at 6,000/s | Peak memory | Result |
|---|---|---|
| Before | over 22 GB | Never finished |
| No shared context, a pool per validator, 8,192 retries in flight | 1.5 GB | Failed: p99 of status 429 3.7 s, and a standing queue of 2 s |
| 2,048 slots, each held for at most 800 ms; with all the validators' changes (kept) | 1.0 GB | Passed; p99 under 420 ms outside the exemptions |

Slots that are held until the answer would fill with the long polls of blocked payers. With 2,048 slots a backlog drains at about 6,500 payments/s:
`pause-all` at 3,750/s needed 10 s for an outage of 17 s, in 1.6 GB. A rate limit was not tried, because it would not slow down with the recorder's CPU.
Slots only delay retries, so they cannot hide a missed latency. They do lessen the storm that the validators see at thousands of payments/s.

**The validator.** A 429 from the gateway waited for the fsync of unrelated records, as every reply does. With four `overload-10x` runs on
the 7 cores, five of eight runs failed with a p99 of 1.0 to 1.7 s for status 429. Rejections now skip the log, and four such runs passed, with
89 to 541 ms in their worst second. The machine's load differed, so that does not separate the disk from the CPU.
The queue to the event loop also rejects at a delay of 500 ms. We did not measure that alone; it bounds the wait behind a stalled loop.
Signature checks and the HTTP/2 stream limit were left alone: the validators were mostly idle in the collapse.

## 3. Retries kept a slow network slow

**Seen.** A collapsed run at 2,000 validators had 4.1 requests per payment. Budgets existed, but none gave negative feedback.

| Mechanism | Defect | Now |
|---|---|---|
| Hedges | Every payment earned 0.5, and the delay stopped at 2 s, so above that half of all payments were hedged, with 160 attestors each | A late payment earns 0.1, and the delay follows up to 3 s |
| Lane retries | A gateway had 4,096 retries and 33 more a second, where one of 2,000 admits 7.5 payments a second | Duplicates have a budget of 16. On-time payments refill it, and a retry that beats its lane is refunded |
| Attestation requests | Repeated 150 ms after the outcome, however slow the attestors were | The 150 ms start when a third has answered; without that, 600 ms |

In the failover model, with the whole network 2 and 3.5 s slower, requests per payment fell from 1.52 and 1.52 to 1.21 and 1.15.
In the simulator, with `--validators 40 --rate 1000 --seconds 25 --fault slow-disk,at=3s,for=12s,amount=150`, per validator:

| Version | Forwards/s | Attestation requests/s | Peak pending entries | p99 |
|---|---|---|---|---|
| Before | 140 | 1,495 | 13,729 | 4.9 s |
| Both budgets | 61 | 1,327 | 3,852 | 3.3 s |
| Also the attestation changes | 59 | 625 | 3,698 | 3.2 s |

The simulator has free processors, so it shows the extra work and not a collapse. No run at 2,000 real validators has tested these changes.

**Cost with faulty validators.** p99 in ms at 40 simulated validators and 300 payments/s, seed 2, with two faulty batchers. Other changes
landed between the two pairs.

| | `censor` | `equivocate` | `mixed` | `silent` |
|---|---|---|---|---|
| Before, and with the budgets | 439, 439 | 382, 381 | 353, 352 | 362, 362 |
| Before, and with the attestation changes | 495, 428 | 388, 385 | 358, 357 | 367, 360 |

With `silent` and 5% loss, the mean p99 of six seeds rose from 428 to 449 ms, probably because a hedge no longer asks more attestors at once.
A new terminal at 50 payments/s whose first four gateways are silent has 66 payments over 1 s, against 50.

**Rejected.** Counting a payment as on time only within one hedge delay raised the model's p99 for a gateway that is 450 ms slower from 914 to 965 ms;
two delays give 880 ms. A longer backoff after a 429 was not built: such a request costs one gateway a signature check and the network nothing, and it would slow
the search for a gateway on the right side of a partition. So a terminal still sends one request a second while it gets 429.

## 4. With 30% cut off

**Wrong guess.** The p99 of 2 to 3.2 s was blamed on terminals that keep trying minority gateways. But it sat at 2.15 and 3.15 s, which are the longest
hedge delay and the longest wait plus one round trip. The majority holds 67 of a terminal's first 96 attestors on average, and 61 are needed. For a few
percent of the terminals the first request could never succeed, so their p95 crept up to its limit and their budget ran out.

A terminal now always names 160, and the gateway asks the last 64 in its first retry. Letting the terminal learn which list it needs was rejected on paper: a forging gateway
could trigger it, and the honest signal takes 3 s. The hedge delay is also limited to twice the median of the last 16 latencies, because the first seconds
of the cut raised it for 128 payments.

Highest p99 of a second, from 5 s after the cut, with `--validators 500 --rate 400 --defer-statuses --fault partition,at=1s,for=13s,targets=30%`:

| Seed | Budgets only | Also the wider request | Also the median limit |
|---|---|---|---|
| 1 | 2.9 s | 3.0 s | 3.0 s |
| 2 | 3.1 s | 1.3 s | not run |
| 3 | not run | 1.3 s | 1.3 s |

The median limit cut the p99 of the fourth second from 5.4 to 2.0 s with seed 1, and from 2.4 to 1.4 s with seed 3. What remains with seed 1 raises the p50 too,
to 2.5 s. That is probably a checkpoint leader on the minority side, which no terminal policy can avoid.

At 2,000 simulated validators, with 50,000 wallets, 500 payments/s, `--datagram-bytes 4400` and the same fault, the p99 of each second from 5 s after the cut is
1.3 to 1.6 s. It was 2.0 to 3.2 s in `results/earlier/simulated-partition.json`, which also predates other changes to the rounds.

## 5. Saturated processors

**Seen.** 20 validators on separate machines left 24% of 50,000 payments/s unanswered, and 94% of 60,000, with 4.2 requests per payment. The lanes had room, so nothing limited
admission. Rounds took 885 ms instead of 150, and every late payment was hedged and repeated.

**The signal.** Five validators pinned to one core, under a rising load, logged their delays. At 90% use the median tick was 1 to 3 ms late and the median voting job took under 2 ms.
Two seconds later they were 168 and 342 ms. The cliff is that steep because terminals hedge at their p95, so a short delay multiplies the requests. The latency of
payments was rejected as a signal on paper: a partition or a slow disk raises it too.

**Results.** Final payments of 119,467, at 6,000/s for 20 s with a timeout of 8 s, two threads per validator, no faults, on a shared machine. Single runs:

| Bottleneck | No limit | Limit falls by e in 1 s and rises in 4 s | 2 s and 3 s (kept) |
|---|---|---|---|
| 4 validators whose event loops spin for 250 us per payment, so under 4,000/s | 8,813 | 47,158 | 57,107 |
| 12 validators on 2 cores | 128 | 53,827 | 52,685 |

Requests per payment fell from 5.3 and 4.0 to 2.1 and 2.4. In the first row, admitted payments took 242 ms from entry to outcome, against 1,744. These runs had a lowest
limit of 250 and 83 a second. With the present 150 and a load that falls from 7,000 to 100/s in 30 s, the first network's p50 was under 600 ms from 2,600/s down, and without a limit from 1,000/s down.

**What failed.** The limit alone finalized nothing at about three times the capacity. A rejection costs about 50 us in net/http, each rejected payment came back every second, and
the goroutines that read requests filled the run queues: one event loop had no tick for 16 s. Three changes followed, which were not measured apart. The 429 is encoded once.
It carries `Retry-After: 4`, which an SDK without budget now applies to all gateways. And HTTP/2 input pauses while a tick is overdue.

**What remains.** Rejections still take processor time from payments. Five validators on one core, which can finalize about 3,300/s, finalized 1,600/s of 4,500. In one ramp to twice that capacity,
they finalized fewer payments with the limit than a network without it on the next core (18,178 against 27,278), and both collapsed. So the limit helps where the event loop is the bottleneck or the network has more than a few validators.
A payer whose rejected payment times out also blocks its later ones, which the limit admits in vain.

The lowest limit was first 1,000/s divided by the validator count. A gateway among 2,000 on a slow host would then reject its 10 payments a second and gain nothing.

**No false limit was found.** `voltra_api_submission_limit` stayed 0, and no submission got a 429, with 8 to 10 processes on 8 cores at 4,000 to 6,000 payments/s and a silent, mixed or flooding fifth,
restarts, or a partition. The same held on a devnet that was idle, and at 1,500/s after one or all validators were paused for 1 s.

**The `overload` promise is missed on saturated processors.** No scenario of `voltra-lab promises` saturates them, so an independent check added one to a scratch build:
300 payments/s with the product's caps, the validators pinned with `taskset`, and a 15 s surge whose payments are sent once. Real processes, single runs:

| Validators and surge | Code | p99 of a 429 | Worst p99 from 10 s after the surge | Resident | p99 of the recorder's lag |
|---|---|---|---|---|---|
| 10 on 2 cores, 10,000/s | bb41aa9, no limit | 3.85 s | 3.0 s | 265 MiB | 59 ms |
| The same | ca07d5a | 1.34 s | 0.32 s | 274 MiB | 4 ms |
| The same | ca07d5a without the pause of HTTP/2 input | 1.34 s | 0.32 s | 271 MiB | 8 ms |
| 5 on 5 cores, 35,000/s | ca07d5a | 4.0 s, and most requests reached the 4 s timeout | 0.29 s | 599 MiB | 298 ms |

The promise is 1 s and 512 MiB. No safety promise failed. The first guess was the pause, but the third row has the same p99, and it finalized 91,381 payments against 104,177.
The probable cause is that requests wait for the processor before the limit sees them; no profile was taken. In the last row the recorder's lag adds to the times, and `evidence` failed for 134 wallets:
the audit does not repeat an account read after a 429.

The manual at first excluded saturated processors from the promise. That changed the limit to fit the result, so the promise stands as before and the manual lists the failure.

## 6. Where a rejection waits

**Problem.** The miss above. `saturation-10` and `saturation-5` now reproduce it: 10 or 5 validators on 2 cores, with a surge of 30,000 or 35,000 payments/s. The rates of section 5 did not
saturate an otherwise idle machine, so these are higher. The checker also became stricter: a request of the surge without an answer now counts as an infinitely slow 429.

**Cause.** The ticks were on time while requests waited for seconds. An expired timer runs before the run queue, so the limit's signal saw none of the three queues that a request passes:
the socket, the Go scheduler's run queue, and the HTTP/2 server's frames to write. Pausing the input only moved the wait into the socket, and is removed.

Real processes, seed 1, one run for each cell, with the audit skipped, on 14 cores of a machine with a load average of 27 to 39. Each row includes those above it. A cell has the unanswered requests of about 445,000 or 520,000,
the p99 of a 429 if that is finite, and the payments that were final in their answer.

| Commit | Change | `saturation-10` | `saturation-5` |
|---|---|---|---|
| 583f341 | Before | 315,889; 31,287 final | 466,100; 30,767 final |
| 7dc3421 | The run queue's delay is a backlog, and a connection whose input does not drain gets only rejections | 18,712; 33,464 final | 324,520; 19,356 final |
| 510d283 | A write scheduler that does not scan the open streams | 112,726; 19,691 final | 351,833; 29,601 final |
| 80522dc | A receive window of 4 MiB | 289, 2.4 s; 29,977 final | 14,705; 38,346 final |
| de4f956 | The limit stays while a connection's backlog is rejected | 0, 1.3 s; 23,814 final | 0, 1.7 s; 20,960 final |
| ba662b6 | Slow responses are a backlog | 0, 2.2 s; 9,066 final | 347, 2.6 s; 34,221 final |
| 89fdb06 | A busy connection is read every 5 ms | 0, 0.87 s; 14,392 final | 71,930, with 520 MiB resident; 12,608 final |
| 878bf98 | A connection is not read while over 64 responses wait | 0, 1.24 s; 8,142 final | 0, 1.26 s; 18,858 final |

Single runs on so busy a machine establish only the large steps: the first signal, the window, and the kept limit. In several of them the recorder itself stalled for up to 1.8 s.
**The write scheduler alone made it worse** in this series, and in two earlier runs of it `saturation-10` had 23,270 and 0 unanswered. With about 2,600 unread payments the window of 1 MiB was exhausted, and a Go client then wakes all its waiting requests for each frame.

The two cases of section 5, in the same way:

| Validators and surge | 583f341 | 878bf98 |
|---|---|---|
| 10 on 2 cores, 10,000/s | 2.2 s, 252 MiB; 107,260 final | 0.26 s, 169 MiB; 80,755 final |
| 5 on 5 cores, 35,000/s | 244,240 unanswered, 650 MiB; 197,177 final | 0.35 s, 421 MiB; 425,201 final |

**The cost.** The first of these finalizes a quarter less, because the limit now starts earlier. At 15,000 requests a second per core, the rejections alone take most of the processors, so the two scenarios are at the edge of the promise:
the last row above misses it, and the [manual](../docs/reference/promises.md#results) has the runs on a less busy machine. No safety promise is checked by runs without an audit.

## 7. Rejections before the HTTP/2 server

**Problem.** `saturation-10` failed with one seed of three at 083f66d (p99 of 1,280 ms; `results/earlier/promises-saturation.json`). On a slower host it left 110,003 of 444,847 requests unanswered, and 4,711 were final in their answer.
`perf` showed over 80% of the two cores in the HTTP/2 server and its goroutines, about 70 us for each rejection.

| Option | Verdict |
|---|---|
| A cheaper handler: no body, no `Date`, no router | Not built. By the profile it saves a third, which leaves no processor for payments, and the SDKs need the body's `code` |
| `REFUSED_STREAM` or a lower stream limit | Not built. The client queues or repeats the request, and sees no 429 |
| `GOAWAY`, and a rejecting server for the next connection | Not built. It would also reject queries, and make clients reconnect under load |
| An HPACK table of size 0, so that a request can be dropped undecoded | Not built. Clients use the table before they have read the settings |
| Our own HTTP/2 server ([api-cost.md](api-cost.md)) | Removed earlier, in favor of the library |
| **A filter on x/net's `Framer` between the connection and the server** | Chosen. The server still handles every admitted request |

Alternating runs of `voltra-lab promises --scenario saturation-10 --seed 2` on an otherwise idle machine without IFMA, real processes:

| Commit | p99 of a 429 | Unanswered | Final in their answer |
|---|---|---|---|
| 1e50d61, without the filter | infinite, 2,114 ms, 732 ms | 274,056, 0, 0 | 10,673, 9,818, 14,497 |
| ff85ab3 | 177, 213, 218 ms | 0 | 33,907, 32,966, 31,981 |

**The cost** is a second decoding of every header block. At 0bed6fd, before the review, simultaneous networks of 10 validators at 4,000/s used 0.292, 0.287 and 0.260 core with the filter, and 0.291, 0.284 and 0.258 without (means of two networks), at the same p99.
In an earlier series the version without it took 8 to 21% more; it had started first there, and the difference did not repeat. One run of each with 25 validators at 15,000/s and a silent fifth, in sequence, gave 0.477 core with it and 0.457 without.
The larger cost is about 500 lines of protocol code on the path of every HTTP/2 request.

The first two runs with the filter failed, with 35,898 and 155,152 unanswered. They shared their recorders' cores with each other and with a simulation, and one recorder sent only 63% of its load. The next run, alone, passed.

**An independent review found eight defects in the first version,** and fixed them. The two worst: the share of the flow control window that the filter withholds could stall a large response without any overload,
and a reset after each answer made curl 7.88 lose 37 of 3,000. Rejections also skipped the client's quota, and some invalid input had another result than without the filter.

| Left, by that review | Effect |
|---|---|
| The server merges its acknowledgments of consecutive `SETTINGS` | The filter stays off on that connection |
| The server does not see answered requests | They do not reset its idle timer |
| Trailers on an answered stream, after a later stream has passed | The connection ends |
