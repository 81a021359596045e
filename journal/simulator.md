# Simulator: 2,000 replicas in one deterministic process

## Problem

The target run has 2,000 validators at 15,000 payments/s for 30 s: about 10 million deliveries and 25 million
finalized entries per virtual second. It must use many cores and still replay exactly from a seed.

## Design

- **Steps of 1 ms instead of an event heap.** The least link delay is 1 ms, so that is the conservative window anyway.
  Rounding every time to a step removes all sorting: a shard appends to a calendar bucket and runs it in order. The
  price is a resolution of 1 ms, against ticks of 50 ms.
- **The shard count follows from the validator count,** not from the cores, and a shard reads the others' outboxes in
  index order. A test compares the fingerprint and the event log at 1 and 3 workers.
- **Job costs come from a model,** not from counting signature checks. With a shared cache, which validator computes
  a result depends on the scheduler, so charging for the work done would break the replay.
- **Shared data:** payloads, memoized results, ledger versions, stored bundles and the index of spent coins.

## Measurements

32 AMD EPYC vCPUs in a VM, shared with other work (load average 15 to 50), so CPU time is more reliable than wall
time. Each figure is one run. Continental geography, a fifth silent, datagrams of 4,400 bytes.

2,000 validators, 2,000 wallets, 200 payments/s for 1 s (5.6 virtual s, 27 million events):

| Variant | CPU | p50 / p99 |
|---|---|---|
| Messages delivered in order of arrival | 127 s | 464 / 533 ms |
| **The messages of a step grouped by validator** | 121 s | 463 / 534 ms |
| Statuses held until the receiver's next tick (`--defer-statuses`) | 78 s | 463 / 527 ms |

Half of the time was cache misses in the counting of statuses. I expected grouping to fix that, but a validator gets
only about 4 statuses a step. Deferring gives it 160 at once. It changes the order of statuses and batches and
lowered p99 by 7 ms, so it is off by default. The 2,000-validator test uses it: 26 s and 2.4 GB on 2 cores.

400 validators, 1 million wallets, 15,000 payments/s; each pair ran side by side:

| Variant | CPU, user + system | Baseline |
|---|---|---|
| `MADV_COLLAPSE` on the heap every 250 steps (6 s of load) | 224 + 73 s | 273 + 58 s |
| **Heap reserved with `MADV_HUGEPAGE` before the run** (4 s of load) | 149 + 17 s | 177 + 39 s |

Collapsing afterwards pays for the small faults and then for the copy, and its wall time was 8% longer. Reserving saves 23%.

At the target size, before the huge pages, 4 s of load (13.2 virtual s) took 119 s of wall time, 1,318 s of CPU and 17.9 GB.
The simulator's own code was under 10% of that. The replicas' per-payment tables took 43%, much of it in the first
touch of new pages, and statuses 27%. A full 30 s run reached 34 of about 37 virtual seconds in 590 s at a load average of
up to 170, and was stopped there. Its time on an idle machine is not measured.

A run of 7 validators and 10 s of light load takes 55 ms on one core.

## A false alarm from the clock model

The first `skew` fault stepped a running validator's clock. Five of 1,200 seeds then failed to converge, all with
a backward step, because every timer of the replica waited for minutes. A real process is not affected: `time.Now`
carries a monotonic reading, which `Sub` uses. A virtual `time.Time` cannot carry one, so a skew now holds for the
life of a process. The same 1,200 seeds then passed. A wall clock step under a running process is not simulated.

## Found with it

With 7 validators and 4 random faults, 5 of the first 500 seeds deadlocked in the stale test of R13, with 4 of 5 replies.
In the one examined, two disks were stale and two other validators restarted. The five current validators were a quorum,
but the test needed five replies from others.

## Shared machines

The simulator was too fast by a factor of 2 to 4 at every full-size run. In those runs the round trip of a plain echo rose from 3 ms to 31 to 126 ms
with the datagrams per machine, while the processors were half idle. So each machine now has one queue for all of its traffic.

The reference is eight runs of e5cc682: 2,000 real validators on 250 machines of 8 cores, 4,400-byte datagrams, 15,000 payments/s unless stated.
The simulated runs have that commit's protocol and this model. Four runs were chosen for the fit before any simulation. The ratio of the byte cost
to the datagram cost was first guessed from the echoes of all eight. Figures are p50 / p99 in ms, and p50 / p87 for the echo, from one reduced run each.

| Model | No faults | Silent | Silent, 1,000/s | Echoes |
|---|---|---|---|---|
| Real | 1,096 / 1,387 | 1,030 / 1,220 | 760 / 914 | 86, 52, 31 |
| 11 us a datagram, falling to half at a backlog of 150 ms | 817 / 1,017 | | | 54 |
| The same with 13 us | 1,151 / 1,388 | 843 / 1,065 | 623 / 739 | 112, 25, 5 |
| 6 us, five times that in an empty queue | 933 / 1,044 | | 637 / 752 | 71, -, 15 |
| The same with stalls for 8% of the time, in place of 2% | 1,013 / 1,174 | | 670 / 779 | 88, -, 17 |
| 5 us, nine times that in an empty queue, longer stalls, more variation and process delay | 1,107 / 1,256 | 1,049 / 1,170 | 797 / 903 | 94, 54, 22 |

**Wrong guess: a nearly constant service time.** Such a queue is empty at 22,000 datagrams/s and saturated at 37,000, but the real echo grows about linearly.
A server whose batches grow with its backlog does that. The cost at a long backlog then sets the point of collapse, which no measured run reached,
so it is an extrapolation. The seven constants are not separately identified either: stalls and the idle cost can replace each other.

**The start hid a state.** The first full-size run gave 1,284 / 1,537 and 3,179 statuses/s per validator, against 2,369 real ones. Validators measure whether their
sample is near from lease round trips, and remember it for five minutes. The fleet had done so while idle. The simulated validators did so during a congested start,
so their rounds did not wait. With the queues off until the warm-up, the run gave 1,034 / 1,199, 2,405 statuses/s and an echo of 82 / 118 (real: 86 / 128).

After that fix, this run and the reduced silent one (971 / 1,085) were 6 to 14% below the real ones, so the byte cost rose from 1.15 to 1.6 us and the process delay from 8 to 10 ms.
The checks had been run by then, so the last fit was not blind: before it, `losing-side` gave 1,081 / 1,250 and `mixed` 1,226 / 1,352.

The final model, in reduced runs with seed 1, 5 s of warm-up and 5 s measured:

| Use | Run | Real | Simulated | Error | Real echo | Simulated echo |
|---|---|---|---|---|---|---|
| Fit | No faults | 1,096 / 1,387 | 1,019 / 1,167 | -7% / -16% | 86 / 128 | 81 / 112 |
| Fit | Silent, at nice 15 | 1,030 / 1,220 | 1,053 / 1,180 | +2% / -3% | 52 / 83 | 49 / 73 |
| Fit | Silent, 1,000/s | 760 / 914 | 793 / 915 | +4% / 0% | 31 / 54 | 23 / 41 |
| Fit | Mixed, 80 ms tick | 1,331 / 1,924 | 1,279 / 1,440 | -4% / -25% | 72 / 108 | 70 / 102 |
| Check | Silent | 1,100 / 1,469 | 1,053 / 1,180 | -4% / -20% | 52 / 85 | 49 / 73 |
| Check | Losing side | 1,457 / 1,850 | 1,376 / 1,511 | -6% / -18% | 73 / 112 | 73 / 104 |
| Check | Mixed | 1,486 / 2,560 | 1,396 / 1,536 | -6% / **-40%** | 85 / 135 | 77 / 109 |
| Check | Mixed, worldwide | 3,723 / 5,740 | 2,218 / 2,526 | **-40% / -56%** | 126 / 243 | 135 / 184 |

The two silent rows are one simulation, because the model has no process priority, so that check is weak.
With all 2,000 validators (4 s of warm-up, 3 s measured), the run without faults gave 1,182 / 1,373 (+8% / -1%) and an echo of 89 / 128. That is 16% above the reduced run in the p50.
No other run was simulated at full size.

- **The miss in `mixed`** is a slow period. The real run's first 10 s had 1,424 / 1,804, and its p50 then rose to 2,275 ms for a few seconds. That run also had
  repeated vote requests, certificate requests and bundle transfers, so checkpoints are the suspect. A reduced run has an eighth of the reports, and lasts 5 s, not 30.
  A full-size run of `mixed` was stopped at 58 GB, after it had exhausted the machine's memory.
- **The worldwide run** followed continental ones, so its validators still took their samples for near. The simulated run imitates that with links of at most 30 ms until the warm-up, in a private build.
  The real run did not settle: its p50 rose from 2,772 to 4,418 ms, with 2.1 requests per payment and 5.9 of 8 cores busy. The model has no processor contention, and no machines for the terminals.
- **Faulty batchers matter to the p99.** Seed 1 has none at 256 validators. With an earlier model, the 80 ms tick gave a p99 of 1,353 ms with seed 1, and 1,863 ms with seed 2, which has one.

### The reduced run

A rehearsal with 256 validators is unfair, because each signs eight times the attestations ([full-scale.md](full-scale.md)). Charging an eighth of their cost would keep the wrong
batching and the CPU time. So an eighth of the terminals ask for attestations, which leaves each gateway as many such terminals as among 2,000. Without faults, a validator then
sent 613 attestation messages and 240 requests a second, against 500 and 202 real ones. Forwards are not scaled: 130 a second against 16.

It takes about 120 s of CPU without faults and 320 s with liars, most of it in the replicas. Delivering a validator's messages every 8 ms, in place of every step,
lowered the CPU time from 134 to 119 s in one pair of runs, which also differed in their constants.
