# Admission

This entry replaces the limits of [overload.md](overload.md), sections 1, 5 and 6. Unless a row says otherwise, figures are single runs of real processes on the continental
geography with 1,472-byte datagrams, on a shared 32-core machine with a load average of 13 to 40. "Before" is e5cc682 with the new scenarios. Only large differences mean anything.

## The problems

- **Free entries.** A batcher packed a payment behind a sequence gap after 120 ms. The checkpoint left it out, its gateway submitted it again, and the signature served for ever.
  The gateway took any other pending payment of the payer for the predecessor. Thirty wallets made 46% of the honest payments time out.
- **Free payments.** Valid payments have no fee either, and every queue was first come, first served.
- **Collapse.** 21,000 payments/s on five validators fell to under 4,400/s after 135 s. One declined payment puts its payer's later ones behind a gap, so shedding itself produced the free entries.
- **Two limits.** The gateway limited its queue for full lanes, and the API its rate for saturated processors. The second acted before parsing, so it could not prefer any payer.

## Which payments get entries

| Option | Verdict |
|---|---|
| The gateway holds a payment until its predecessor has an entry | Rejected on paper. A payer that uses several gateways would advance by one payment per broadcast, and a faulty gateway ignores the rule |
| The batcher requires an entry of the previous coin | Rejected on paper. One entry from a faulty batcher starts a free run of 16,000, and so does a first payment that takes the whole balance |
| **The batcher walks the payer's funded entries from the last final payment** | Chosen. The walk is cached for one batch |
| **Also one entry behind a gap for each recent final payment** | Chosen, not measured alone. Gateways that avoid different lanes would otherwise serialize a busy payer |

| Case | Before | After |
|---|---|---|
| A faulty gateway forwards 1,000 coins/s behind a gap to every lane; simulator, 200 validators, 15,000/s | Three times the traffic and the p99, by the review that found it | 4.399 MB/s and 389 ms, against 4.403 and 388 without it |
| `spam-gap` for 20 s: p99 of each 10 s | 503, 730, 1,065, 1,075 ms; 349 MiB | 263, 279, 270, 263 ms; 201 MiB |
| One payer at 2,000/s of 2,500/s, 10 validators on 8 cores: p99 | 361 ms | 343 ms |
| The same with a censoring fifth | 5,031 of 25,086 final | All final, 365 ms |

A faulty gateway can still send applicable payments, or rivals of them, to every lane. At 1,000 coins/s, 50 simulated validators and 5,000/s, that raised the traffic from 1.9 to 3.3 MB/s and left the p99 at 334 ms.

## Priority

| Option | Verdict |
|---|---|
| Least recently paid first | Rejected on paper: a new wallet has never paid |
| Balance times the time since the last payment | Splitting gains nothing, and a poor payer that waits wins in the end. Not built, because it needs a time for each account |
| **Balance divided by the payments since the applied checkpoint** | Chosen. The sequence number and the tracker give it without new state, and it falls along a payer's payments |

A spammer with balance B can put about B/b payments in 2 to 4 s ahead of a payer with balance b, and several times that by passing the balance on as soon as it is final.
So a payer with a very small balance waits behind a rich spammer for as long as the overload lasts.

In `spam-lanes` at 4,500/s against about 1,800/s, the honest p99 was 10 to 17 s before and 257 ms after.

## One controller

The limit is a count of pending payments and not a rate. A count stops admission at once when the rounds slow down, and counting only equal or higher priorities
needs no threshold. It lives in the gateway, so the simulator runs it.

| Removed | Replaced by |
|---|---|
| The gateway's queue limit from its entry rate, its factor for mild overloads, and declines that prolong congestion | The controller |
| The API's token bucket with its start, release and unused-limit rules | The controller |
| The response delay as a signal, and the 500 ms limit of the submission queue | Nothing |
| `mustWaitForGap`, which held only in full lanes, and the round robin over a list for each gateway | The chain and the priority |

One mechanism is new. A decline by priority costs a parse, a signature check and a turn of the event loop, so each connection passes only 15% more than is admitted of it.

**Wrong guess: that this throttle could also replace the rule for a connection's input backlog, and the limit on its queued responses.** Without them `saturation-5` had a p99 of 1,177 ms for status 429.
The first second of the surge passed unthrottled, and the share kept rising while a starved event loop returned no declines. A client that never reads also got 26,924 requests in.
With both rules back, and no rise during a backlog, the p99 was 280 ms. The three changes were not measured apart.

## The HTTP/2 filter stays

The saturation scenarios, unchanged but without their audit, one run each within five minutes. A cell has the p99 of status 429 and the surge payments that were final in their answer.

| Version | `saturation-10` | `saturation-5` |
|---|---|---|
| Before | 287 ms; 30,648 | 105,010 unanswered; 57,777 |
| The controller, with the filter passing every request on | 2,506 ms; 17,606 | 176,054 unanswered; 22,295 |
| **The controller with the filter** | 231 ms; 62,235 | 308 ms; 118,033 |
| The same at an earlier commit | 388 ms; 46,797 | 280 ms; 101,709 |

Both scenarios fail without the filter's answers. That row still decodes each header block twice, which [cost little](overload.md#7-rejections-before-the-http2-server) before.
On a second machine, whose host withheld a third to over half of its processor time, all three versions failed both scenarios.

## Ten minutes at three times the capacity

The target is 80% of the capacity in every 10 s, and a normal p99 from 10 s after the load. The clients ignore `Retry-After`. Five validators, 100,000 wallets, and 100 payments/s from the recorder.

| Scenario | Capacity | Final per second, by 10 s | p99 from 10 s after the load |
|---|---|---|---|
| `sustained-lanes` | 1,728 | 1,687 to 1,823 | **12.4 s** |
| `sustained-processors`, 2 cores | 9,115 | **4,147 to 9,999, median 6,600** | 251 ms |

Neither collapses, and each misses one half of the target.

**The processors.** Other work shared the two cores, and the load average rose from about 17 at the ramp to between 38 and 65. So the run cannot say how much of the missing 28% is the controller's.
The first version of the ramp took the highest rate with 95% final as the capacity. Two runs then had 110 to 138% and 60 to 78% of it. That was too lenient, so the capacity is now the best rate of the ramp.
With that first ramp, `spam-processors` had an honest p99 of 554 to 793 ms at 15,463 requests/s. On the second machine it failed, with up to 7.1 s, and the goodput of both versions fell under 900/s of about 2,100.
The run at 21,000 payments/s was tried only there, and neither version finished it within 255 s. So the cause of that collapse is inferred, not reproduced.

**The lanes.** No payment got a 429 after the load, and occasional payers were normal at once. The late ones belonged to the recorder's 16 frequent payers, which had fallen about 8,000 payments behind.
Each of those had used up its backoff behind the gap, so the backlog drained at about 400/s in idle lanes.
The backoff now ends for a payment within its payer's window. After a run of 7 minutes, the backlog of about 5,500 then drained at up to 1,251/s, but with a tail of 200 to 400/s,
and the p99 from 10 s after the load was 3.6 s. So the scenario still fails at that length; the goodput was 1,497 to 1,803/s. The cause of the tail was not examined.

## Saturated links

This and the following sections replace the count of [pending payments](#one-controller), and its lowest limits.

**Problem.** With 2,000 real validators, a ramp collapsed near 29,000 payments/s. The genesis caps allowed 60,000. A payment was overdue after three timeouts, and the
timeout followed the measured delay, so the threshold rose with the queue to 6 s. `voltra-lab simulate --reduced --rate 50000` collapsed too: no checkpoint formed for over 10 s.

Every second of the real ramp had payments without an outcome, the first too. The records show why: one of the six load machines stalled, with a median lag of 3 s, and lost
nearly all its payments from the start. The other five lost none in the first seven seconds. So the network probably carried less than 29,000/s at the collapse.

Single reduced simulations, continental, 1,472-byte datagrams, no faults, a terminal timeout of 5 s. *Slow links* is `--kilobyte-cost 7us --rate 28000 --wallets 400000`, which runs faster.
*Default links* is `--rate 50000`. Rows are cumulative, and from the third on the genesis is for 14,000 or 30,000/s.

| Version | Slow links | Default links |
|---|---|---|
| A fixed overdue time of 400 ms, and hedges count against the limit | Collapse; the limit never fell | Still stalled after 10 s, and stopped |
| Also a limit when 30% of the sample's statuses are 300 ms old | The slowest quarter of the machines kept queues of 0.4 to 0.8 s | |
| 10% and 250 ms above the peak rate; retries go to the same lane | 20,200 final/s; entries swung between 7,000 and 40,000/s | 36,700 final/s |
| The limit counts only payments without an entry | 19,000/s; entries between 16,000 and 31,000/s | 32,000/s |
| The limit moves slowly at first | | 33,300/s |

**Wrong guess: that the delay until the entry shows a saturated link.** A batch needs the faster half of its relays, and a round 70% of the sample. Entries took 0.6 s while rounds took 3 s.
A gateway on a fast machine also sees less delay than others, and terminals move there, so the least sensitive gateway sets the load.

**Wrong guess: that a count of pending payments clocks itself evenly.** Slow rounds decide many batches at once, the terminals' retries refill the limit in one tick, and that burst slows the rounds again.
Counting only the payments without an entry removed most of the swing. It did not raise the goodput of these short runs, which start with a step. It was kept for the even load.

A status's age comes from the bound that account reads already keep, so it needs no lowest observed delay, which a member that is drawn during an overload would not have.
A tenth of the sample is within the liars' reach, so that threshold applies only above the peak rate. Pacing at the batchers was rejected on paper, as a second controller.

With the final code, and other changes to the rounds:

| `simulate --reduced` | Final/s | Latency |
|---|---|---|
| `--rate 30000` | All | p50 1,198 ms, p99 1,475 ms |
| `--rate 45000 --peak-rate 25000`, 16 s | 30,000 | Admitted payments: 680 ms to the entry (p99 1,590), 670 to the outcome (880), 130 to the attestations (200) |
| `--rate 25000 --ramp-to 60000 --peak-rate 30000`, 18 s, a few commits earlier | 36,700 | Every second's p99 was 2.0 to 2.1 s up to 38,000/s, with twice the terminals, all cold |

A reduced run gives each gateway eight times the payments of one among 2,000, so it does not test limits of about ten. No real run at that size is in this entry.

## Saturated processors again

**Blocked payments were the largest cost.** A declined payment blocks its payer's later ones. With 5 validators on 2 cores at 8,000/s, `perf` put 22% of the time in the batchers'
selection and 20% in the gateways' ticks, which looked at every blocked payment in every tick. Skipping those whose payer has no recent entry left 8% and 10%.
While the processors are the cause, blocked payments also count against the limit.

| Also tried | Result |
|---|---|
| Blocked payments count against the limit of full lanes too | The backlog began to drain 8 s after the load, against 4 s. Not kept |
| Lowering the limit to the count of one tick | The throttle empties the queue during a backlog, and the limit fell from 2,058 to 16 in a second. It now follows a mean |
| Backlog thresholds of 50, 75 and 100 ms in place of 10, 25 and 50 | 6,600 to 8,200 final/s against 7,800 to 8,400, and twice the p99; one noisy pair. Not kept |
| A throttle that passes 7% more than is admitted, in place of 15% | 73 to 89% of the capacity after the first 10 s, against 72 to 81%, in three alternating runs. Within the spread; not kept |

## Results

Five real validators at three times the capacity, one run each on the shared machine.

| Scenario | Capacity | Final per second, by 10 s | Honest p99 |
|---|---|---|---|
| `sustained-lanes`, 10 minutes | 1,489 | 1,379 to 1,530 | **2.4 s** from 10 s after the load |
| `sustained-processors`, 10 minutes | 5,738 | **3,856** to 7,378, median 5,336; 13 of 60 windows under 80% | 248 ms from 10 s after the load |
| `spam-gap`, `spam-lanes`, `spam-processors`, 30 s | | | At most 274, 386 and 848 ms throughout |

Both misses remain. The shared machine's speed varied about twofold, so the median of 93% is no result. On an idle one, three runs of 30 s had 59 to 69% in the first 10 s, and 72 to 81% afterwards.
By one profile, the rejections in the HTTP/2 filter take about a tenth of the processors.
In the lanes, frequent payers have the lower priority for all ten minutes. Their backlog needs about 8 s of full lanes, after about 4 s for their terminals to send the missing payments again.

The filter still stays. The saturation scenarios with their audits, one run each; a cell has the p99 of status 429 and the surge payments that were final in their answer:

| Version | `saturation-10` | `saturation-5` |
|---|---|---|
| With the filter | Passes: 329 ms; 34,319 | Passes: 367 ms; 65,014 |
| The filter passes every request on | Fails: 163,212 unanswered; 10,863 | Fails: 164,750 unanswered; 20,435 |

## Declines at the peak load

The [real run](full-scale.md#fifth-attempt) did not confirm the simulator. The ramp's p99 passed 2 s at 23,000/s, and the rounds then finalized about 15,000/s. At 15,000/s with a flooder, gateways declined half a million submissions.

The fixed overdue time now applies only while the lanes or links are full, and three timeouts otherwise. Final payments, not entries, select the sensitive limit for links.

| Reduced simulation | Before | After |
|---|---|---|
| 15,000/s with `mixed` and `--datagram-cost 7us`: declines; p99 | 80; 1,613 ms | 0; 1,614 ms |
| `--rate 45000 --peak-rate 25000`, 6 s: final per second | 27,996 | 27,952 |

Neither reproduces the real collapse, so they show only that the change removes those declines and keeps the protection. No real run at that size has it.
