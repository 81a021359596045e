# The full size on separate machines

The figures of the third attempt are in [earlier-benchmarks.md](earlier-benchmarks.md), and the summaries of the first two in `results/earlier/`. This entry has how we got
there. The first two attempts used 964 core-hours of machines: 50 before the first full run, 254 for that run, 588 for the second, and the rest for rehearsals and fault tests.
The third used 985: 752 for the full run, 146 for the probe and rehearsals, and 87 for fault tests and 20-validator runs.

## Rehearsal

256 real validators at 15,000/s had a p99 of 1.8 to 5.3 s. At that size each validator signs eight times the attestations of one among
2,000, so it was not a fair model. A private build with the sample and the attestation load of 2,000 gave p99 810 to 860 ms with a fifth silent
([tick.md](tick.md)), and 1,003 ms with mixed liars.

Rehearsal also showed single payments of 7 to 12 s. They came from terminals whose first four gateways were all silent; see
[gateway-failover.md](gateway-failover.md).

## First attempt: collapse

The simulator predicted p50 537 ms and p99 601 ms. The run had a p50 of 14.5 s, and one checkpoint took 30 s. The prediction did hold the
warning, and we had started the run without reading it: 10.2 MB/s per validator, or 650 Mbit/s a machine. The simulator gives each validator a
125 MB/s link and free processors, so traffic does not show up as latency.

| Cause | Evidence | Fix |
|---|---|---|
| Flooders asked everyone for the latest checkpoint, and each validator served up to 12 MiB/s | 3.8 MB/s per validator in the simulator | An upload limit that shrinks with the validator count |
| The status budget was the datagram size, so a lane full of rivals filled it | 2,170 bytes a status, 3.9 MB/s | A budget of 900 bytes, and 280 bytes of exceptions per lane |
| Payments without an entry still asked 96 to 160 attestors, once per hedge | 3,500 requests/s per validator, against 720 expected | Attestors are asked once an entry exists |

The first fix was wrong in its first form. With 128 KB/s per validator, simulated validators that had fallen behind never caught up: neither
after a partition nor under a flood. Each peer and checkpoint now has five providers that serve it once at full speed. Liars that use their
providers can still draw about 1.5 MB/s from each validator at peak load (by arithmetic; no lab mode does it).

## A hole that only 2,000 validators showed

With 30% cut off, checkpoints stalled through 15 views in the simulator, though they worked at 200 validators. The broadcast's parity
assumed 20% faulty relays. A proposal has many shards, so at 30% a large share of the majority could not decode it, and the leader could not serve
them all. Checkpoint payloads now have parity for 39%, and checkpoints follow each other every 0.65 s during the cut.

## Second attempt

| Prediction | Result | Why it was wrong |
|---|---|---|
| Simulator: p99 about 550 ms | 2,657 ms | No model of shared processors or links. Also, the seed of that prediction may have had no faulty batcher: seed 1 of the later runs had none, which we found late. Summaries now print the count |
| Rehearsal: p50 about 800 ms and p99 1.3 s with liars | p50 1,447 ms | 250 machines were slower than 32. Even at 1,000/s a round took about 90 ms with a 60 ms tick |
| A 120 ms tick would relieve the machines | It collapsed; 100 ms later held | The tick was not the cause. That run had 19,461 contested coins where the workload makes 9,000, so a flooding batcher held a lane. Terminals then sent 4.1 requests per payment. It recovered within 20 s of the load dropping |

We changed the schedule while it ran, lowering rates after the collapse, and repeated the headline run once. Both results are reported.

At 15,000/s it had p50 / p99 of 1,447 / 2,657 ms with liars, 1,058 / 1,850 without faults and 1,221 / 1,872 with 400 crashing. With liars it had 996 / 1,338 at 10,000/s,
807 / 929 at 1,000/s, and 2,335 / 3,738 worldwide at 5,000/s.

## Open after the second attempt

- **A flooding batcher is the strongest attack on latency.** One lane of rivals doubles every status. A batcher that packs two rivals in its own chain
  is provably faulty, so ending its lane would force liars to hold two lanes for this. That guess was wrong; see [status-size.md](status-size.md).
- **Shards take 2.4 to 2.7 times the payments' size**, 4 of the 5.3 MB/s. The design assumed 1.6 to 1.9, which needs larger batches or more datagrams.
- **A few validators stayed behind for one to two minutes** after the overload, stuck at the two largest checkpoints, and one erased validator was still
  behind after 60 s. The first group recovered by itself. [catch-up.md](catch-up.md) has the probable cause and the fix.
- **Hedging feeds overload.** When latency rises for everyone, every terminal passes its p95 at once.

## Power loss

Four recorders sent 3,750 payments/s each to 20 validators on 20 machines with a 1,500-byte MTU. The faults were power loss on four machines, 5% loss
with reordering and duplication, power loss on all, and a slow disk. No safety promise failed. The check did fail on the time to a 429 answer, with a p99 of 4 s
and 113 s in the two finished records, and the backlog of the outage took 35 s to drain at one recorder and did not drain during the load at the other. The recorders
themselves reached 14 and 26 GB on that backlog, and two never finished, so we cannot say how much of this is the validators'. The test was not repeated.

The load records of the 10-minute run at 40 million wallets were too large for one fetch, and we released the machines before noticing. Only the validators'
records and one load machine's log remain, so that run has no per-window latency.

## Comparison with the baseline

Three alternating runs each of 69373b2 and 3e904c7, on real processes on a 32-core AMD EPYC without AVX-512 IFMA. The p99 was 352 to 359 ms and
352 to 353 ms: unchanged. CPU per validator was 0.68 to 0.78 and 0.62 to 0.68 cores. The ranges touch, so we claim no gain.

## Repeat of the long promise check

On the code of 67d70f2 with `--parallel 6`, 31 of 33 scenarios passed, against 33 at ea3c7b8 with `--parallel 4`. `overload-10x` had a p99 of 2.66 s
after the overload. In `partition-outbound`, validators 3 and 6 served checkpoint 2 as the latest when 3 was expected. No safety check failed. We have not
separated the higher parallelism from a regression; the catch-up change 46904d4 is the first commit to test.

The causes were a hole in the readiness rule ([catch-up.md](catch-up.md)) and wasted lane capacity ([overload.md](overload.md)). The third attempt's code passed all 33 twice, at e144178 and a0aea9c. The first of those had 4.5 s without a final payment with all batchers paused, and the second 1.0 s.

## A probe of the machines

Before the third attempt we measured the machines without Voltra: a UDP generator with the traffic of 8 or 4 validators, against 150 echo machines. Round trips in ms, median / 87th percentile,
on the best of three machines of each size; the worst were up to twice as slow.

| Traffic per validator, 80 ms ticks | 8 cores, 8 validators | 4 cores, 4 validators |
|---|---|---|
| Almost none | 3 / 4 | 3 / 4 |
| Statuses of 400 bytes | 21 / 27 | 9 / 15 |
| Statuses of 1,000 bytes | 21 / 29 | 10 / 16 |
| Statuses, 1,000 attestations/s, and 750 shards/s of 4 KB | 27 / 39 | 16 / 25 |
| The same with 1,800 shards of 1.4 KB, or 500 of 8 KB | 27 / 38 and 27 / 40 | 17 / 28 and 15 / 25 |
| The first of those, spread over the whole tick | 20 / 28 | 5 / 12 |

- **The clocks differed by up to 100 ms,** so aligned ticks had never been aligned. We then synchronized them, and made rounds wait for their answers ([tick.md](tick.md)).
- **Shard size does not matter** to the tunnel, so we left the broadcast alone.
- **Wrong guess: smaller machines are better.** The probe favored them. But with real validators, on two networks at once, the median from entry to outcome was 368 to 409 ms
  on 8 cores and 438 to 507 on 4 in five of six runs, probably because a 4-core machine spends more of itself on the tunnel.

## Third attempt

It had five rounds ([round-count.md](round-count.md)), waiting rounds, smaller statuses ([status-size.md](status-size.md)), retry budgets ([overload.md](overload.md)) and less CPU ([cpu.md](cpu.md)).
At this size they were only measured together.

The first rehearsal, before the budgets, was unstable at 15,000/s: with a fifth silent the p99 was 1.2 to 3.0 s, and duplicates raised the shards from 4.1 to 6.7 MB/s. The last one, with 256 validators on 32 machines
and liars, had these p50 / p99 in ms with two threads:

| Tick / batch interval | 70 / 70 | 70 / 140 | 60 / 120 |
|---|---|---|---|
| | 576 / 748 | 619 / 923 | 620 / 1,383 |

**Wrong guess: a batch every second tick,** which saves 1 MB/s. The cap on a batch is sized for 100 ms, so longer intervals lower a lane's capacity, which probably caused the waves in those runs. The configuration now refuses them.

| Prediction | Result | Why it was wrong |
|---|---|---|
| Simulator with up to 30 ms more delay, tick 70 / 140, before the run: p50 674, p99 768 ms. The same for 70 / 70, which finished during it: 639 and 701 | 878 / 1,150 without faults | The tunnel added 18 to 26 ms each way at the median, but 33 to 46 at the percentile that a round waits for |
| Rehearsal: the median machine is 44% busy | 56% without faults, 74% with a flooder | Not separated: 250 peers batch worse in the tunnel than 32, and 2,048 busy virtual cores probably share physical ones |
| A flooding batcher is harmless now | p99 4.6 s | Its statuses are smaller, but it still adds a quarter to the payments that everyone receives and verifies, and the machines had no such reserve. It no longer collapses the network: 0.01% went unanswered, against 11% |

After the first two runs we replaced the rest of the schedule with longer ticks and lower rates. Every run that started is reported. The last one halved the validators on the same machines, to test the diagnosis:
each validator then sends more than among 2,000, yet the p50 with liars was 647 ms, against 878 ms without faults at the same tick.

**Our mistakes.** One rehearsal never started because of an invalid schedule, one reached two thirds of the machines, and one lost its terminals' records to the size limit of a fetch. They cost about 70 core-hours, and the last two gave partial results.

## Power loss again

The same faults as before, and slow disks and partitions, in three runs. Each failure was fixed in the validator before the next run.

| Run | Finding | Cause and fix |
|---|---|---|
| 1 | Passed `latency`, but after 20 s of loss the p99 stayed at 1.05 s for three minutes | Every gateway had marked every lane as slow for a minute. Each new batcher then got all the traffic, overflowed and was marked in turn. A gateway now forgets the marks when too few lanes remain for the load |
| 1 | Three of five recorders failed the 1 s for status 429 (1.0 to 1.6 s), in the backlog after the power loss | Not separated: the slowest recorder was also the busiest. The next runs had that fix, and six larger recorders. They saw about 40 such answers each instead of 11,000 |
| 2 | One of six failed it, with two answers of 1.03 s | A payment that waited a second for a credit was checked for overload again in each round. It is now checked on arrival only |
| 3 | None | |

The simulator reproduced the first finding (10 validators, 15,000/s, 5% loss for 8 s). Our first fix restored only as many lanes as needed, and made the p99 during the loss worse, 3.4 against 1.1 s in the worst second. Restoring all lanes gave 2.6 s.
The cause was underneath: parity for 1% loss failed, and a pulled batch needs all of its fragments. With parity for 5% in small networks, the p99 is 0.47 s.

## Open after the third attempt

- **Shards are 4 of a validator's 5 MB/s.** Four lanes would cut that by a fifth, but all four batchers would be faulty 0.16% of the time. Not measured.
- **A flooding batcher costs every validator a full lane,** and without fees a funded one can do the same. A faulty gateway that sends funded rivals to honest lanes is worse, and no lab mode does it.
- **Overload of the processors, below the genesis caps, collapses the goodput** (20 validators at 50,000/s, 4.2 requests per payment). The `overload` scenarios only exceed the caps.
- **Double spends fall to the checkpoint more often when rounds are slow:** 182 of 8,990 in `mixed-tick100`, which sets their p99.
- **The worldwide geography at 2,000 simulated validators** did not finish within 10 minutes in two tries with this code, so it has only the real figures. Every payment had its outcome, and the run was waiting for checkpoint 5.

## Fourth attempt

With [the fast path](fast-path.md), 1,472-byte datagrams and the same layout. Three networks and their rehearsals took 977 core-hours. The first two were trials;
their summaries are in `results/earlier/exploratory/`. Phases are in their order, with p50 / p99 in ms and a tick of 90 ms unless stated.

| Trial | Phases | Prediction of the reduced simulator |
|---|---|---|
| 1 | `losing-side` on the new network 3,039 / infinite; at tick 70: 1,255 / 1,730; at 80: 1,218 / 1,477; at 100: 1,017 / 1,360. `mixed-basic` 863 / 1,088. `mixed` 1,620 / 5,636. Worldwide `mixed-basic` 1,904 / 2,234 | `mixed-basic` 848 / 994, worldwide 1,638 / 1,855 |
| 2, of 3038d23, after fixes to pacing and stalls | `mixed` on the new network 1,683 / 4,043; again 993 / 1,259; at tick 100: 909 / 1,113; at 80: 1,003 / 1,426. `losing-side` 840 / 1,016. `mixed-basic` 826 / 991 | `losing-side` 907 / 1,078 |
| Final, of b192399 | [Its figures](first-fast-path-benchmarks.md) | `mixed` 1,003 / 1,150, `mixed-basic` 952 / 1,112, worldwide `mixed` 2,200 / 2,603 |

- **The simulator predicts `mixed-basic` and the medians, and misses the p99 of `mixed`** by a third, and by far more with a flooder. The faulty sets differ, and its runs are 3 s long.
- **Both trials were slow in their first phase,** which had liars. The final schedules begin without faults. That avoids the effect; its cause was not found.
- **`mixed` was worse in the final run than in the second trial,** 1.7 against 1.3 s. The machines, the faulty sets and a few commits differ, and we did not separate them.
- **e5cc682 collapsed with 1,472-byte datagrams.** Without faults it had 1,628 / 2,282, against 796 to 871 / 930 to 1,193 now. Its 2.56 s with liars was with 4,400-byte datagrams.
- **The ramp collapsed,** and its network had a `--peak-rate` of 30,000, so half of the ramp was above what the genesis was sized for.
- **Power loss has no result.** It was the last phase: 50 machines lost power and restarted, and the machines' budget ended before the records were written.
  The phases were also shortened to 12 to 24 s to fit that budget.
  A run with [160 validators](first-fast-path-benchmarks.md#160-validator-processes) followed, for 7 core-hours.

## Fifth attempt

With [the new round pacing](round-pacing.md), on the same layout. A trial took 256 core-hours and the final run 421. Figures are p50 / p99 in ms.

The trial ran on one network, with a build of ef6b2a5 that logged 30 validators' rounds. Its phases were 8 to 11 s long, and its summaries are `results/earlier/exploratory/run-3-*`.
No faulty batcher held a lane in the five phases whose logs we read.

| Phase, in order | Result |
|---|---|
| Worldwide, without faults; `mixed` | 1,476 / 1,807; 1,723 / 2,070 |
| `mixed` at a tick of 80, 90, 70 and 60 ms | 897 / 1,202, 846 / 1,090, 884 / 1,108, 905 / 1,112 |
| `mixed` with the old pacing, at 90 ms | 845 / 1,043 |
| `mixed` at 80 ms, waiting for 15% and 55% of the spare answers | 962 / 1,212, 820 / 1,009 |
| `mixed-basic` at 80 ms | 784 / 961 |
| 400 crash | 967 / 1,957 |

The final run was of 8b93da2. [Its figures](benchmarks-before-the-event-loop-savings.md#machines-with-avx-512-ifma) are kept. The predictions were made before it, with other seeds and so other batchers.

| Run | Reduced simulator | Real | [Fourth attempt](first-fast-path-benchmarks.md) |
|---|---|---|---|
| `mixed-1` | 886 / 1,039 | 928 / 1,251 | 1,109 / 1,754 |
| `mixed-2` | 960 / 1,159 | 896 / 1,117 | 957 / 1,686 |
| With a flooder | 1,032 / 1,346 | 4,260 / infinite | 1,458 / 6,958 |
| `mixed-basic` | 880 / 1,031 | 898 / 1,234 | 859 / 1,086 |
| Worldwide | 1,624 / 1,939 | 1,789 / 3,334 | 2,069 / 2,957 |

- **The final run was slower than the trial.** Its echo had a p99 of 128 to 133 ms with liars, against 95 to 110. The machines and the code both differ, so we cannot say whether the delay before executing a checkpoint helped.
- **The flooder run was worse than in the fourth attempt.** Gateways answered 531,089 submissions with 429, and the rounds finalized 10,800 payments/s. A payment was overdue after a fixed 400 ms, and entries took 760 at the median.
  The flooder's entries and the duplicates could also select the sensitive limit for late statuses. Both rules were new, and tuned for loads above the peak. They now apply only there ([admission.md](admission.md#declines-at-the-peak-load)).
  The liars had also started only 3 s earlier, instead of 10.
- **The congested state does not need declines.** `tills` had 1,875, and the same rounds of 137 ms. Its shards had 31% more bytes, terminals sent 2.3 requests per payment, and three batchers got three times the forwards of two others.
  So slow lanes are avoided, the rest overflow, and duplicates add to that. We do not know whether the tills or a new faulty batcher started it, because the records do not name the batchers. **This is the next thing to fix.**
- **No simulation reproduced it:** neither 2,000 validators with a flooder (p99 under 1.6 s in each of four seconds), nor reduced runs with half more cost per datagram and the retry budgets of 2,000 gateways (1,312 / 1,613).
- **Worldwide,** the p99 of a second was 1.9 to 2.8 s, but 3.7 to 5.0 s in three seconds during slow checkpoints. Gateways declined 144 submissions in that run.
- **A crash stalls some machines 2.0 s later.** In the trial, the echo's 87th percentile was 392 ms in that second, and the final run has the same peak. Linux reports freed memory to the hypervisor after 2 s, and the killed validators share
  machines with live ones. That is a guess. Power loss, which takes whole machines, had no such peak.

## Confirmation of the stability changes

**Question.** With checkouts at 15,000 payments/s, do 2,000 real validators keep every 10 s window under 2 s: with `mixed` from the first payment on, with a flooder, with 30% cut off, and with a fifth crashing?
One machine cannot answer it. It carries 130 validators at 1,000 payments/s, and the simulator understated the [last congestion](processor-model.md#results), because it models neither wake-up delays nor the machines' tunnel.
Fewer machines cannot either: a validator's share of the attestations and shards depends on the size, as the first rehearsal showed. The script is first rehearsed on three machines.

It also shows what only 2,000 members can: the load of the aggregators of batch certificates, and whether the proofs fall back to attestations.

**Prediction** for 2a59f4e5, from the reduced simulator with `mixed` and checkouts: p50 1.3 s and p99 1.8 s at 0.53 core with AVX2, and 1.2 s and 1.4 s at 0.42 core with IFMA. Seeds with a flooder had a p99 of 2.2 to 2.5 s, and a cut of 30% misses 2 s.

**Result: the network collapsed, and the prediction was wrong.** [Its figures](benchmarks-before-the-event-loop-savings.md#machines-with-avx2-only) are kept. The machines had AVX2 only, and the two networks took about 400 core-hours.
It is worse than [the run of 583932b](earlier-benchmarks.md#2000-validators-with-avx2-only-at-583932b), whose phases with liars had no checkouts. Its phase with tills and no liars left 64% without an outcome.

| Sign | Predicted | Measured with liars |
|---|---|---|
| Round | 111 ms | 160 to 182 ms |
| Cores per validator | 0.53 | 0.59 to 0.60 |
| From admission to an entry, median | | 2.8 to 3.1 s |
| Duplicates among the entries | | 26 to 32%, and 42% in the next phase |
| Requests per payment | | 11 |
| Failed views | | 6 to 8 in 30 s |

- **Work per payment still rises when the network slows down.** In profiles of 15 validators, the event loop had 59% of the processor time. Counting statuses took 23%, with 160,000 pending entries and statuses of 1.6 kB. The lengths of locks for reads took 5.5%, and resumed entries 4.5%. Signatures took only 15%.
- **Admission did not end it.** A gateway answered about 25 requests a second with 429, and the lanes stayed full.
- **About 6% of the machines were starved,** with receive delays over 1 s. They count toward the faulty fifth, on top of the liars.
- **The schedule was a mistake.** Both networks began with liars at the full rate, so the run shows neither the capacity without faults nor the rate at which the collapse starts. The next run should ramp first.

## A smaller network for the collapse

**Question.** Do 512 validators on 64 machines collapse as 2,000 did? If so, does a longer first retry timeout prevent it, and at which rate does it start when the load rises in steps?
They have the same sample, lanes and validators per core, at under a third of the cost. One machine cannot answer it, since each validator needs over half a core at 15,000 payments/s, and the simulator missed the collapse.

**Result: they collapse too, although these machines had IFMA.** Three networks took 85 core-hours, so this is the size at which to try a fix. [The figures](benchmarks-before-the-event-loop-savings.md#512-validator-processes) include a rising load.
The first two networks began with a fifth lying (`mixed`) at 15,000 payments/s: 10 s of warm-up and 15 s measured, once each. Their batchers differ, and the first had four faulty ones against one.

| Build | No outcome | Duplicates | To an entry, median | Round | Cores | Load machines' lag, p99 |
|---|---|---|---|---|---|---|
| 2a59f4e5 | 94% | 18% | 2.1 s | 204 ms | 0.66 | 3.8 s |
| With a first retry after eight rounds, and the leaders' rules for slow views | 27% | 3% | 1.0 s | 203 ms | 0.65 | 1.8 s |

- **Early retries made the collapse deep, but are not its only cause.** Without them the rounds are as slow, and so are the checkpoints, at 10 to 13 s.
- **What remains looks like processor time.** A round takes 114 ms at 7,500 payments/s with liars, 123 ms at 11,250, and 190 ms at 15,000. The event loop has 57% of a validator's time, and counting statuses 16%.
  Those shares are from four profiles of the second network. Gateways also verify batch certificates in the event loop, for 7 to 10% here and under 3% with 2,000 validators, so the smaller network overstates that cost.
- **A lead that was not tried.** A second entry of a ranged payment can get another coin, and is then an exception in every status. All checkouts are ranged, and the only full-size runs that did not congest had exact payments. It was [wrong](exceptions-under-load.md#where-the-exceptions-come-from).

## After the savings in the event loop

**Question.** Do 512 validators carry 15,000 checkouts/s with a fifth lying, once the costs of the last profiles are cut? And what takes the processor time of the slow machines, whose validators used no more than the others?
One machine carries neither that many validators at that rate, nor has the tunnel. The script, which now also replaces keys and cuts the power of some machines, is first rehearsed on three machines.

**Second question.** The first run did not congest, but no flooder held a lane. What do a flooder, new keys, worldwide delays and a ramp do at that size, and does the earlier build still collapse on the same machines?

**Results.** The first run took 52 core-hours, and is the [last table in the manual](../docs/reference/benchmarks.md#512-validator-processes). The second took 88, at d4ca3e5c; its summaries are in `results/earlier/validators-512-d4ca3e5c.jsonl`.
Two of its ten load machines lost 4 to 6 of their 8 cores to steal time, so their payments timed out whatever the network did. Figures are p50 / p99 in ms.

| Phase | All load machines | The others, each |
|---|---|---|
| `mixed`, 30 s. The flooder had lost its lane in the 10 s of warm-up | 660, 10% without an outcome | 651 / 1,015 to 1,066 |
| 20 erased and 10 new keys, 85 s | 620 / 1,708 | 614 / 1,441 to 1,501 |
| Worldwide `mixed`, 20 s | 1,555, 8% without an outcome | 1,531 / 2,188 to 2,400 |
| Ramp from 10,000 to 34,000/s, 36 s | 695, 6% without an outcome | A p99 of at most 1.6 s in each second, at about nine tenths of those rates |
| 15,000/s after it | 623, 10% without an outcome | 615 / 804 to 821 |
| The earlier build, `mixed` with a flooder, 15 s | 1,449 / 3,283 at 0.54 core, against 0.38 | |

- **The savings are real, and so is the luck.** The earlier build was over twice as slow on the same machines, but did not collapse there, as it had on others.
- **The slow machines lose their time to the hypervisor.** The slowest tenth had 2.7 cores of steal time, against 0.4 for the middle half. The tunnel takes 0.5 core, and system time is 45% of the rest.
- **Page faults fell** from 47,000 to 6,000 a second on a machine.
- The erased validators voted after 9 to 12 s, and the new keys after 47 to 73 s. Each step of a handover raised the p99 to 1.8 to 2.5 s for 5 s.

## The final check at full size

**Question.** Do 2,000 validators keep the brief's promise with checkouts: for five minutes with 400 liars and a flooder from the genesis on, with 30% cut off, with 20 erased validators and 20 new keys, worldwide, with a power loss on a fifth of the machines, and in a ramp?
512 validators cannot answer it: a leader, an aggregator and a handover have a quarter of the work there, and the last run of 2,000 collapsed further than that of 512.

**Prediction,** written before the run. The reduced simulator at 220ec825, with `mixed`, checkouts and a flooder, gives p50 1,195 and p99 1,479 ms at 0.42 core with IFMA, and 1,293 and 1,629 ms at 0.52 core with AVX2, with every payment settled.
Its costs predate the savings, so we expect figures nearer those of 512 validators: a p99 of 1.1 to 1.5 s with IFMA. We expect the start of the cut, each handover and the worldwide phase to miss 2 s.

**Result: the network collapsed again, and both predictions were wrong.** [The manual](../docs/reference/benchmarks.md#2000-validator-processes) has the figures. The run took 620 core-hours.

| Sign, with liars | 512, faster machines | 512, five minutes | 2,000 |
|---|---|---|---|
| Echo, p50 / p87 / p99 | 5 / 18 / 82 ms | 10 / 34 / 154 ms | 39 / 120 ms / lost |
| Steal time of the middle half of the machines | 0.4 core | 0.7 core | 1.1 cores |
| From an entry to its outcome, median | 292 ms | 475 ms | 1,481 ms |
| Checkpoint period, p50 / longest | 2.1 / 3.0 s | 3.0 / 5.8 s | 6.9 / 38.7 s |
| Duplicates | 1.1% | 1.4% | 18% |

1. For 45 s the network finalized 11,000 to 14,000 payments a second, with a p50 of 1.6 to 3.1 s and checkpoints every 5 to 8 s. So it was over its capacity from the start.
2. Then three checkpoints in a row took 32 to 39 s, with 6 or 7 failed views each. The validators' diagnosis was that valid proposals got no quorum of votes. With 400 liars, a quorum needs three quarters of the honest validators, and the slowest machines were checkpoints behind.
3. **The lanes went on packing meanwhile:** up to 380,000 entries in an epoch, against 30,000 normally, and half of one epoch's were duplicates. Each later checkpoint was larger, and each wait for one longer.
4. Gateways answered 15 requests a second each with 429, but the median from admission to an entry was 3 s. So they admitted payments that then timed out, and the work on those was lost.

The machines started the overload, but steps 3 and 4 are Voltra's: **work per payment still rises when the network slows down.** Two changes are left to try, and neither was built, because none could be tested at that size any more:

- Bound an epoch's entries by what a checkpoint can execute within its first view, so that a late checkpoint stops the lanes and the gateways decline at once.
- Drop a payment from a batcher's queue once it has waited for longer than its terminal will, and let admission follow that queue's age.

**Next question.** That network collapsed after 45 s, and no run of 512 validators had liars for more than 30 s. Is the cause the length of the run, or the size? The same script with 512 validators answers that, and covers an image, the power loss and the ramp, which the collapse hid.

**Result: the length is not the cause.** [512 validators](../docs/reference/benchmarks.md#512-validator-processes) ran for five minutes with liars and did not congest. The run took 150 core-hours.

- **They did congest in the cut and after the ramp,** so the feedback does not need 2,000 validators. The cut began at about the first image, which we did not separate from it. The cut of the first run, on faster machines and without an image, had every outcome.
- **The median was 988 ms instead of 660.** These machines lacked AVX-VNNI, as did those of the 2,000, so they are probably an earlier generation. The tunnel took a quarter more time per datagram there, and the load generator 18% more per payment, which fits the validators' 26%. The builds differ too, and we ran no control.
- **No image was written during a phase with liars,** since checkpoints took 3 s and the phase ended at number 118.
