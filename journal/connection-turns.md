# Turns of connections

Code: `httplimit/turns.go`, `httplimit/backlog.go`, `httplimit/saturation.go`. It extends [admission by queue delay](queue-delay-admission.md). Written by a model.

## Problem

With [the cheaper server](http2-server.md) alone, checkouts at three times the capacity still collapsed: the goodput by 10 s was 1,364, 809 and 249 a second.
The Go scheduler gives each connection with input the same share as the event loop, so a vote waited for one buffer of input from every connection.

## Design

- Readers with input wait in a queue of their own, and only its head is in the run queue. So admitted work waits for one buffer.
- The wait in that queue counts as queue delay, because the scheduler's own latency no longer shows the excess.
- An overload lasts while requests are rejected. Otherwise effective rejections end it.
- A backlog needs two ticks, and one step of over 100 ms counts as 100 ms, so a pause is no overload. A second long step within a second counts whole.
- Waits for unpaid sales get status 429 only after the gateway has declined a payment, and tills obey `Retry-After`.

**A bug on the way.** The first version kept the last wait when no reader took a turn. The gateway then stayed overloaded, and completed nothing.

## Checkouts at three times the capacity

Five validators on two cores pass a p99 of 2 s near 2,900 checkouts/s in a ramp, against 1,400 before. **The goodput still does not stay at 90% of that (KB24).**
These are two runs of `bench --checkout --validator-cores 2 --wallets 500000 --timeout 8s --rate 1000 --surge-rate 8700 --surge-seconds 60 --seconds 68`, with the later [interim steps](interim-steps.md). Another scenario used other cores of the machine.

| Goodput by 10 s | p99 of the fifth second after the end | The generator's lag, p99 |
|---|---|---|
| 2,354; 1,100; 913; 2,497; 2,946; 2,947 | 1.9 s | 1.8 s |
| 1,305; 1,780; 1,290; 753; 960; 2,421 | 3.3 s | 1.6 s |

A later run on quiet cores with AVX2, after the generator's lag was fixed, had 2,833, 4,181, 4,387, 3,442, 3,487 and 1,809, with a ramp that passes 2 s near 3,200/s. Its p99 was under 2 s from 7 s after the end. The cause of the last window was not found.

## Plain submissions at three times the capacity

`sustained-processors` needs 90% of the best 1.5 s of its ramp, and misses that in some runs (KB24). These are all five runs since the memory fix. The first two shared a busy machine, and the two with AVX2 ran at the same time.

| Build and machine | Capacity | Goodput by 10 s | Verdict |
|---|---|---|---|
| Without the [longer turns](#turns-of-a-rejecting-reader), IFMA | 6,621 | Not recorded | Passes |
| With them, IFMA | 11,432 | 7,379; 7,785; 8,399 | Fails |
| Without them, AVX2 | 10,987 | 6,641; 6,733; 7,004 | Fails |
| With them, AVX2 | 7,781 | 6,630; 7,213; 7,587 | Fails |
| With them, IFMA, idle | 8,011 | 8,589; 9,390; 8,660 | Passes |

The goodput varies less than the measured capacity. In the last run both cores were busy, and the readers, with all rejections, took 12% of them.
One gateway's limit rose from 900 to 65,536 in 7 s, while its connections rejected the excess, and fell to 185 at the next delay of 1.6 s. Holding the limit while it is not used may remove that oscillation, and was not tried.

On 10 cores of a busy virtual machine, dce93572 had 8,693, 9,129 and 8,892 of a capacity of 12,707, and d43539fc had 8,419, 6,463 and 7,029 of 9,192. Both fail. The second run began its ramp at 2,985/s and had a profiler.
In its second window the readers took 18% of the validators' processor time, and both cores were always busy. So the rejections use most or all of the margin of 10%, and no admission limit can return that time.
The recorder's processor time for the same rate varied by a quarter between the windows, so the machine's speed also decides the verdict.

## Turns of a rejecting reader

A reader that rejected a backlog took 64 KiB in each turn. At the target of 67 ms for a turn that is 1 MB/s, and `saturation-5` sends 2 MB/s to each validator, whose socket then held up to 1.2 MB.
Such a turn now lasts as long as the reader has waited in the run queue, and the writer does not yield while it has a full chunk. The two were not measured singly.

These are the surges of the scenarios without their audits, in alternating runs on 32 quiet cores with AVX2.

| Scenario | p99 of status 429 before, ms | After | Final answers before | After |
|---|---|---|---|---|
| `saturation-5` | 654; 951 | 464; 526 | 138,117; 151,216 | 146,404; 145,850 |
| `saturation-10` | 1,420 | 930 | 62,675 | 81,140 |

**The recorder can fail these scenarios by itself (KB670).** In one run with the change on a busy machine, it left up to 3.6 MB unread in its sockets, and requests to one validator timed out for 5 s.
Two scenarios at once on a new virtual machine, before the change, left over a third unanswered. With the load generator's client in the recorder, which opens more connections, the p99 was 784 and 1,132 ms before and 1,122 and 839 ms after, so the recorder was not changed.

## Memory

The collector's extra headroom ignored open requests if one client may have all the capacity, and its percentage also applies to stacks. Both now count.
In three alternating runs of `saturation-5`, the runtime held 394 to 417 MiB before and 318 to 370 MiB after, in the three cycles with the largest live heap. That is not the peak of resident memory.
Whole runs then had 462 and 479 MiB in `saturation-5`, and 432 MiB in `sustained-processors`. The live heap is about 100 MiB of that, so the extra headroom is now at most 128 instead of 192 MiB. Six surges of `saturation-5` had 385 to 427 MiB, which closes KB960.

## Short stalls

SIGSTOP at 15,000 payments/s with 5 validators, on a busy machine. The figure is the p99 of the worst second. There was no long soak.

| Stopped | For 0.3 s | For 1 s |
|---|---|---|
| The generator | 0.6 to 0.7 s | 1.9 s |
| One validator | At most 0.6 s | At most 0.6 s |
| All validators | 0.8 s | 3.6 to 3.8 s, and normal after 3 to 4 s |

## The normal peak

`simulate --reduced --checkout --seed 2` has no decline for overload without faults. With `mixed` it has 198, for about 107,000 payments. Both runs precede the [lower least limit](queue-delay-admission.md#the-least-limit-of-a-large-network).

## Links: not solved

A loopback of 40 Mbit/s with a buffer of 1 s carries about 730 checkouts/s of 6.8 kB each. At 1.5 times that rate 150 to 250/s complete, and at three times almost none.

| Attempt | Verdict |
|---|---|
| Also reject waits while the links are congested | Not kept: 7,101 final payments, against 7,833 without |
| A `Retry-After` of 4 s | Not kept: it still collapsed |

A rejected checkout puts about 2.3 kB on the link, and needs at least 1.1 kB. So at three times the capacity no gateway can keep over 61% of it, by calculation. The excess must be dropped before that link.

## Changed tests

`TestInputBacklogRejectsOnlyItsHTTP2ConnectionUntilItDrains` advances in steps of 100 ms, because one longer step is now a pause.
