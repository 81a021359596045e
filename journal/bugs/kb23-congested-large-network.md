# KB23: a flooder or waiting tills congest 2,000 validators

**Found by** a model, in the [runs of 8b93da2 on 250 machines](../full-scale.md). One flooding batcher left 23% without an outcome, and with tills the p99 was 4.6 s. Liars on a new network gave 4 s or more in two earlier trials.

**Partly fixed, and its cause at that size is not confirmed.** Those runs could not be repeated.

**A small reproduction.** `TestFloodingFifthKeepsTheLatencyOnLimitedLinks` in the simulator has 10 validators, five to a link of 5 MB/s, at 100 payments/s. These are single runs with seed 1, before the fix:

| Variant | Worst window's p99 | Sent by an honest validator |
|---|---|---|
| A silent fifth | 0.53 s | 98 kB/s |
| A flooding fifth | **2.74 s** | 273 kB/s |
| The flooders pull no batches | 1.53 s | 257 kB/s |
| They get neither batches nor bundles | 0.48 s | 121 kB/s |
| Attempt: the pull rates of a large network | 2.97 s | 262 kB/s |
| Attempt: 50 s instead of 0.5 s between two copies of a bundle | 0.84 s | 207 kB/s |

**Cause there.** The flooders' entries alone fit the links. But they enlarge every batch and bundle, and requests of a few bytes then order copies of those.
Each quota is a fixed rate, and no quota falls when the statuses are late. That is the kind of [KB20](kb20-costs-that-liars-order.md).

**Why the last attempt was not kept.** It passes the test only because these liars always ask for the newest bundle. Two numbers in turn evade it, and an honest peer whose copy was lost would wait.

**Fix.** Each peer has a further quota at each server: the byte rate of all lanes, divided among its providers (`replica/lane_rate_quota.go`). These are runs of 20 s with seeds 1 to 4:

| The quota covers, cumulatively | Worst window's p99 |
|---|---|
| Everything, for a minute after a third of the statuses were late | 2.3 to 2.7 s: the queue has formed by then |
| Always, what the peer has had before | 1.1 to 2.1 s: every provider still sends one copy of each bundle |
| **Always, repeated batches and the newest 8 bundles** in place of repeated bundles | 0.65 to 0.83 s |

**Cost.** For a minute after a congestion, a peer catches up at no more than twice the peak load.

**Old bundles.** Liars can ask for old bundles, as a peer that is far behind does, until the statuses are late: `TestRequestsForOldBundlesKeepTheLatencyOnNearlyFullLinks`. At 400 payments/s, three seeds had a p99 of 2.7 s, 6.6 s and over 8 s. At 200/s, seeds 1 to 8 had 1.7 to 7.3 s, and three were under 2 s. With 6 more bytes in each report (54149e8) they had 2.4 to 6.0 s.

These attempts were built, and not kept. The runs have 400 payments/s for 100 s, with seeds 1 to 3:

| Attempt | Worst window's p99 |
|---|---|
| None | Over 8 s |
| The quota starts once a third of the statuses have 120 ms of queue delay | 7.2 s to over 8 s |
| A permanent quota | 1.9 to 2.3 s |
| A slow start beyond that quota: each served byte earns 1.25 for the next second | 1.9 to 2.3 s, and up to 2.7 s in 200 s |

The slow start broke `progress`. After 60 to 220 s of downtime at the peak rate or above, an honest validator converged after 48 s, 68 s and twice not in 90 s, against 4 to 18 s. The permanent quota is stricter still.

**Second fix.** The [egress scheduler](../egress.md) replaced that quota and its cost. Old bundles then gave 0.7 to 1.2 s at 200 payments/s, and 0.6 to 3.2 s at 400/s, which stays open.

**What this does not show.** At 2,000 validators the traffic rose only from 3.2 to 3.6 MB/s, so the loop of retries and avoided lanes remains the better guess there.
Tills for 10% raised a p99 of 2.6 s on already full links to 3.0 s, which isolates nothing. Liars from the start gave 0.32 s with 40 validators. So those two parts have no test.

The loop of retries and avoided lanes is [weaker now](../lanes-in-a-congestion.md), but reduced runs with liars and checkouts still congest. Expected failure: `TestLyingFifthKeepsTheLatencyOnNearlySaturatedProcessors`.
With those changes and the [egress scheduler](../egress.md), the test of old bundles passes with all eight seeds.

**With checkouts it is worse at full size,** and [512 validators reproduce it](../full-scale.md#a-smaller-network-for-the-collapse). A later first retry removes most duplicates, and the rounds stay slow.

## At a868e053

2,000 validators still congest, and 512 do in a cut or after an overload. [The final check at full size](../full-scale.md#the-final-check-at-full-size) has the sequence.

## The windows

A model tester found the collapse with 20 simulated validators: a silent fifth, hosts of very different speeds, 1,000 checkouts/s, and a cut of 30% for 10 s. The quorum needs a host that is nearly saturated.

**Cause.** Nothing bounded the entries without an outcome up to 128 validators, or in a stall. Admission did not count a payment with an entry, and did not see slow hosts that were under a third of the sample.

**Fix.** It changes no message and no safety rule. The rules are in [limits.md](../../docs/reference/limits.md#admission) and `fastpath/window.go`.

| Part | Reason |
|---|---|
| A lane holds as many unsettled entries as it has settled in the last 1 to 3 s | It replaces the fixed window and the decision delay of large networks |
| The short duration needs stated saturation | A slow disk or a long route would otherwise shrink the windows, which relieves neither |
| The least window omits a frozen epoch | Without new batches in the open epoch, no decision ended a stall |
| Full windows count as full lanes | Gateways then limit admission, and retry in the same lane |
| A queue far above the limit keeps the base limit | The base fell to 2 in each stall, and then needed seconds to rise |
| In full lanes, hedges and late retries get 3/8 of the limit, and late waits share a tick's datagrams | Late payments displaced new ones, and each sent its own datagrams to all attestors |
| Receivers relay no lane that is far above the median lane | A faulty batcher ignores its window |

**Results,** with unchanged simulator costs. Each is a single run unless it has a count. "In time" means that at most 1% of the payments from 10 to 20 s after the fault took over 2 s.

| Run | dce93572 | With the windows |
|---|---|---|
| That simulation, seeds 1 to 3 | Seeds 2 and 3 never recover | Seeds 1 and 2 in time. **Seed 3 has 3% late** |
| Seeds 31 to 40, which no choice used, with the fault from second 4. A cut; a pause; twice the load; a cut with `mixed` liars | None of 6 that were run is in time, and 4 stay congested. Peaks of 11,000 to 20,000 pending entries | **7, 8, 6 and 6 of 10 in time.** The misses have 1 to 45% late. The same 6 have peaks of 3,300 to 6,600, and the highest of all is 13,700 |
| 130 validators, seed 2 | The goodput ends at 38% | **Under 2 s after 16 s** |
| `--reduced --faulty flood --seed 3 --slowdown 1.8 --seconds 14 --timeout 5s`, with 30% paused for 4 s | 42,236 of 209,454 final. Up to 118,402 pending entries, and 52,256 at 5 s after the load | 85,429 final. Up to 44,456, and 51 |
| `--reduced --faulty mixed --seed 2` without a fault, with a least window of 1,024 | p99 1,984 ms | 1,986 ms |
| 20 processes on 4 busy cores, 2,800 checkouts/s, 6 of them stopped for 90% of 15 s | Under 2 s after 21 s | 16 to 27 s in three runs. With the fix of [KB1700](kb1700-waits-end-at-silent-gateways.md), **12, 12, 14 and 19 s** |
| 5 processes on one core, 15,000 payments/s, two runs each | 1,600 to 2,550 final/s | 1,470 to 2,780 |

**What remains.**

- After a fault, 8 s of payments still wait at their terminals. They drain at the spare capacity, and new payments share their delay. In the simulator, the requests of tills during a cut also leave slow hosts with 10 to 20 s of work.
- With lying batchers, over a third of the entries can be duplicates, and checkpoints that take 6 to 10 s replace those batchers late.
- A late wait still asks each attestor with a message of its own: real validators received up to 3,400 a second instead of 80.
- A model tester offered 3.6 times the capacity to 10 processes whose quorum needs a saturated host. With a least window of 1,024, the goodput was 0 to 328 of 500 a second, against 0 to 2 before. By reading, each burst of settlements grants as many credits at once, and the admission limit then jumps.
- Voids take no credits. `sustained-processors` was not run, because it needs 10 cores. Whether these loops caused the collapse of 2,000 validators is unconfirmed.

| Tried on 6 to 12 simulated cases, and not kept | Result |
|---|---|
| No low priority for 4 s after full windows | Worse in 5 of 7 cases |
| The decision delay as a second signal; no demotion of a gateway for status 429; no second entries or interim steps after full windows; no packing by a batcher with a backlog of verifications; avoiding an overtaken lane while the lanes are full | No difference beyond that between seeds |
| The SDK's pacing of status 503 in the simulator's tills, which lack it | The same |
| A least window of 1,024 | Similar with 20 validators. With 130, 4 and 16% were late, against 0.2 and 1.9% with 2,560 |

**Cost.** A network whose decisions take over 3 s carries only 2,048 payments at a time. A fifth can shorten the windows to the time of a decision plus 800 ms.

**Tests.** `TestSlowHostsRecoverFromAPartition`, `TestBatcherWaitsForItsUnsettledEntriesAtAnySizeAndInAStall`, `TestFullWindowsLimitTheAdmissionBehindAnyNumberOfEntries`. Expected failure: `TestSlowHostsAlwaysRecoverInThePromisedTime`.

## Further bounds

Timelines of each second and traces of the late payments showed these loops. No message and no safety rule changes.

| Measured | Bound |
|---|---|
| All payments stopped while a slow validator executed a checkpoint | [KB1900](kb1900-late-quorum.md) |
| A lying batcher's lane held 4,244 entries in a cut, against about 450 in an honest one. Its prompt entries kept the admission open, while gateways marked the honest lanes for their full windows | Gateways avoid a lane that is far fuller or older than the others, and do not mark a lane without credits |
| Liars packed each repeated forward at a further coin, which gave 35 to 45 duplicates for 100 payments | With scarce credits a forward is repeated once, and a retry takes one lane |
| After a cut, the lanes of the fastest batchers stayed undecided for 5 s. By reading, slow validators pull 8 batches in a round trip, and those batchers sealed up to 40 a second | A batcher seals about 8 batches in the time of a decision, unless they are full |
| Terminals ranked silent gateways first | [KB1901](kb1901-overload-ranks-silent-gateways-first.md) |
| Voids and late waits | [KB1902](kb1902-voids-and-windows.md), [KB1903](kb1903-late-waits.md) |

**Results in the simulator,** with unchanged costs. "In time" is defined above.

| Run | With the windows alone | With these bounds |
|---|---|---|
| 20 validators, seeds 1 to 3 | Seed 3 has 3% late | All in time |
| Seeds 31 to 40, which no choice used: a cut; a pause; twice the load | 7, 8 and 6 of 10 in time | **All 30 in time,** with at most 0.3% late |
| Those seeds, a cut with `mixed` liars | 6 of 10 | **6 of 10.** The misses have 1 to 29% late |
| Seeds 3, 4, 6 and 7 with those liars, which the choices used | 7 to 27% late | 0.5 to 1.4% |
| 130 validators with 0.34 cores, seed 2, a cut of 8 s; built with and without the bounds, before their last changes | 8.9% late | **6.8% late** |

**On real processes.** 10 validators, of which 2 are silent and 3 share a core with busy loops. These are single runs of 30 s, with the checkouts completed per second in each 10 s.

| Busy loops and load | With the windows alone | With these bounds |
|---|---|---|
| 9 loops, 2,400/s | 1,313; 1,725; 1,022 | 1,429; 2,129; 2,078 |
| 9 loops, 4,000/s | 548; 466; 532 | 758; 1,197; 1,555 |
| The tester's 2 loops in a session of their own, 1,800/s; the last 20 s | 51; 35, and 11; 9 | 111; 381 |

In the tester's setup the kernel's groups give the slow hosts less of their core the busier the fast ones are: 0.043 cores in the overload, against 0.054 in the control.

**At 616b7e7c,** after two rules were undone (see below):

| Run | Result |
|---|---|
| Seeds 41 to 45, which no choice used: a cut; a pause; twice the load | All 15 in time |
| Those seeds, a cut with `mixed` liars | 3 of 5 in time. The misses have 6% late |
| 130 validators, seeds 2, 31 and 32 | 1.0, 0.4 and 0.1% late. The first has a p99 of 2,002 ms |
| The `--reduced` run above, with the pause from second 2 | 90,176 of 209,454 final, and up to 37,587 pending entries. A new payment was final 6.3 s after the load |
| The real processes with 9 loops and 4,000/s | 1,265; 1,332; 1,180 |

`voltra-lab promises --long` and the 20 real processes were not run, for lack of cores.

**What remains.**

- **Liars.** Lying batchers pack each forward at a further coin, so there are still 12 to 58 duplicates for 100 payments, on processors without that spare capacity. Their lanes are avoided only while they lag.
- **Over 128 validators.** After the cut, 8 of 104 honest hosts are 3 to 10 s behind, and a round needs most of them. Checkpoints then finalize all payments back to back, with a p99 near 2 s.
- **Overload.** A slow host still rejected 930 requests a second, and its requests waited 15 s for their turn.

| Tried, and not kept | Result |
|---|---|
| End the stall of a large network while confidences still rise | 53% late instead of 7%, because those rounds are slower than the checkpoints |
| No unlimited credits for a prompt lane while members state saturation. The results above include it | Undone: a model tester found that one liar of five then throttled a burst, and starved a busy payer. Without it, seven seeds with a silent fifth are unchanged, and seven with liars have 0.5 to 12% late |
| Skip a lagging lane as a sequencer. The results above include it | Undone, because the lane of a busy payer lags after any stall ([KB1904](kb1904-busy-payer-after-a-pause.md)) |
| No low priority while the lanes are full | No difference beyond that between seeds |
| The SDK's pacing of status 503 in the simulator's tills | 2.2% late instead of 6.8% with 130 validators. It would change the workload of fault tests |

**Cost.** While decisions take over 600 ms, a payment can wait up to 250 ms for its batch.

**Tests.** `TestSlowHostsRecoverFromAPartition` now allows all seeds 10 s. Expected failures: `TestSlowHostsAlwaysRecoverInThePromisedTime` with liars, and `TestOverloadOfCheckoutsAlwaysKeepsTheGoodputOfSlowHosts`.

## Liars after a cut

Traces of the seeds with `mixed` liars showed two further loops. A bound for each was built, and both were undone.

| Measured | Bound |
|---|---|
| Each forward is repeated once, and liars pack both. The second entry gets no votes, but it costs every validator a verification and holds up the payer's next payment | Gateways avoid a lane in which over a fifth of the entries get no votes, and repeat no forward to it |
| Batchers left the closing epoch once 13 of 20 had applied the checkpoint. Four of those lied, so batches stayed undecided for up to 3.4 s | The [late quorum](kb1900-late-quorum.md) omits f members while over f running ones are late |

The table has the late payments with `mixed` liars. Seeds 51 and 55 took no part in the design, but they were among those that decided to keep the second bound.

| Seeds | 3 | 31 | 32 | 35 | 38 | 51 | 55 |
|---|---|---|---|---|---|---|---|
| Before | 7.9% | 2.2% | 30.2% | 4.2% | 15.7% | 0.3% | 18.3% |
| The first bound | 7.4% | 5.5% | 3.8% | 2.7% | 15.9% | 3.1% | 13.2% |
| Both | 3.5% | 3.1% | 1.3% | 0.0% | 7.4% | 2.1% | 5.7% |
| Both, and a rule of [KB1904](kb1904-busy-payer-after-a-pause.md) that was undone | 2.0% | 1.5% | 0.5% | 0.1% | 6.3% | 1.1% | 6.9% |

**So the misses are smaller, and no fewer.** Of seeds 51 to 60, seven are in time before, with the first bound, and in the last row's variant. Seed 58 has over 50% late in all three.
That variant also had seeds 51 to 55 in time with a silent fifth, after a cut and after a pause. With 130 validators, an early form of it had 0.4, 11.6 and 1.5% late for seeds 2, 3 and 4.

**What remained with them.**

- Seed 58, and seed 3 with 130 validators, have a p99 of 2.3 s before the cut. In seed 58 the quorum needs a host whose processor delay is 2 to 4 s then. After the cut it is 6 s behind with its requests, and the next checkpoint takes 18 s.
- In seeds 3 and 38, half of the frequent payers' payments are late. Only a checkpoint settles their contested coins, and the checkpoints after the cut take 4 to 10 s.
- With 130 validators, the rounds stay stalled, each lane holds its least window for about 8 s, and up to a third of those entries are duplicates.

| Built, and not kept | Late payments |
|---|---|
| No second entries in a stall with saturated members; a window of 3 s in a stall; both. Those seeds with 130 validators | 0.5, 10.1, 3.7%; 0.8, 18.7, 0.4%; 0.3, 8.9, 1.2% |
| In full lanes, a payment without a waiting request has the lowest priority and a retry every 8 s | 5.0, 2.8 and 12.2% there. No difference with 20 validators |
| A wasteful lane is no sequencer | No difference beyond that between seeds |
| The late quorum omits f members until it has them, for up to 6 s | The same, and liars with one slow host could prolong each epoch |
| Checkpoints execute at the normal priority | 0.2 to 22.7% in five seeds |

**Why they were undone.** A model tester's faulty gateway forwarded just expired payments to four honest lanes of ten validators. The first bound then ranked those behind two censoring lanes, and 99% of an honest gateway's payments were late or got 429, in 2 of 2 runs.
The second bound made checkpoints wait for up to 6 s beside a slow fifth, weakened the test of KB1900, and was never measured alone.

### Liars that state saturation

A faulty fifth can make `HasSaturatedMembers` true, which raises `getStallTimeout` to 2 s. With a complete sample, that changes the result only in an `Outage`: a healthy network has 2 s anyway, and failing rounds stall at once.
An outage needs 24% of the members to be suspected, which a fifth cannot cause alone.

A build in which that signal is always true agrees, in single runs of 40 validators at 50 payments/s. With a censoring or a mixed fifth, the latencies were identical.
With 11 honest validators cut off as well, the p99 rose from 6.1 to 6.2 s and from 5.9 to 6.1 s. The signal also shortens the lane windows, which was not tested at a load that fills them.

### The scenarios on a busy machine

These runs had 10 of 32 virtual cores, and other work filled the rest. No safety promise failed. **They do not show that `promises --long` passes.**

| Run | Result |
|---|---|
| The 55 scenarios that can share cores, six at a time, shortly before the last changes of the rules | 38 pass. `latency` or `overload` fails in `combined`, `kill-8-batchers`, `kill-all`, `kill-batchers`, `kill-during-image`, `kill-fifth`, `membership`, `random`, `restored-beyond-quorum`, `retail`, `rolled-back-disks`, `rolling-restart`, `rolling-upgrade`, `spam-lanes`, `state-sync`, `sustained-lanes` and `sync-flood`. `sustained-lanes` also fails `progress` |
| The 12 shorter ones of those, four at a time, at 2f94f5ab. The hypervisor took up to 14% of the time | Only `kill-fifth`, `rolled-back-disks` and `rolling-restart` pass |
| `kill-batchers` and `sync-flood`, while it took at most 1% | Both pass, with a p99 of at most 1.02 and 0.28 s |
| `saturation-10`; `saturation-5`, each alone | Both fail `overload`: 49% and 58% of the surge got no answer |

Different networks were slow in the same seconds, so the machine is the likely cause of the first two rows. No run of earlier code confirms that.
`spam-processors` was interrupted. `sustained-processors`, the five large scenarios and `--reduced` were not run.

Each scenario of the table has passed in the [later runs](../../docs/reference/promises.md#results). There, too, the failures coincided: `combined` and `kill-6-batchers` to `kill-8-batchers` failed while about 100 validators shared 8 cores.
`large-liars` saturates 10 cores. Its worst window outside the exemption had a p99 of 10.0, 7.6 and 1.8 s at 3d98feae, and 4.5 and 13.7 s at dce93572, in interleaved runs.

## The requests of terminals

The [benchmarks](../../docs/reference/benchmarks.md#recovery-from-a-congestion) have the simulated figures of a4b33395, and those of real processes at 3d98feae. These are single simulated runs at d43539fc, with the late payments after a cut with `mixed` liars.

| Variant | Seed 3 | 31 | 32 | 35 | 38 |
|---|---|---|---|---|---|
| Unchanged | 3.6% | 3.1% | 0.9% | 6.3% | 15.6% |
| No cut | 0.0% | Not run | Not run | Not run | 0.0% |
| Attempt: no repeated forward with scarce credits, in full lanes, or for 10 s after a stall | 2.3% | 1.4% | 5.2% | 2.2% | 31.6% |
| Attempt: no repeated forward without a sequencer | 6.6% | Not run | 1.1% | 1.2% | 13.2% |
| Attempt: no repeated forward at all | 1.8% | 0.4% | 4.8% | 0.5% | 7.8% |
| Diagnosis: the API's thread has 1/32 of the usual weight | **0.1%** | **0.0%** | **0.4%** | **0.0%** | **0.2%** |

No attempt was kept. The misses remain, a lost forward would cost a timeout, and a liar can pack a payment twice without any repetition.

**Cause.** Requests are about half of the demand for the processors in seeds 3 and 38. On a slow host they compete with the rounds and with the execution of a checkpoint, which waited for up to 4 s.
The last row removes that competition. It also raises the goodput of seed 2 in `TestOverloadOfCheckoutsKeepsTheGoodputOfSlowHosts` from 1,050 to 3,164 a second, where 1,620 pass.

**That row is no fix.** It changes the model, in which no request waits for that thread. A real validator [gives requests the lowest priority](../connection-turns.md#design), except while it rejects a backlog,
which it must do within a second. So the requests that reach a slow host must fall, and the [bounds at the terminals](kb24-collapse-under-overload.md#a-token-bucket-at-the-terminals) failed.

### Beside a silent fifth

Two cuts of the benchmarks miss the promise without liars. These are single simulated runs at 2d5019fe, with the late payments and the p99 from 10 to 20 s after the cut.

| Variant | 20 validators, seed 68 | 130 validators, seed 61 |
|---|---|---|
| Unchanged | 3.6%; 3.8 s | 27.7%; 3.5 s |
| No cut | 0.0%; 1.6 s | Not run |
| Diagnosis: the API's thread has 1/32 of the usual weight | **0.1%; 0.6 s** | **0.4%; 1.8 s** |

So the same diagnosis removes both misses. That is one seed for each, and other changes of the timing also move a seed across the limit: seed 68 had 1.0% before a4b33395. No further fix was built for them.

**Tests.** Expected failures: `TestSlowHostsAlwaysRecoverBesideASilentFifth`, `TestSlowHostsOfALargeNetworkRecoverInThePromisedTime`, and `TestOverloadOfCheckoutsAlwaysKeepsTheGoodputOfSlowHosts` with seed 3.
Seed 2 of that overload passes since a4b33395, in `TestOverloadOfCheckoutsKeepsTheGoodputOfSlowHosts`. The run of `--reduced`, in which half of the payments had no outcome, has no test.

## Cost without a fault

Three alternating runs of `voltra-lab bench --validators 5 --rate 15000 --seconds 10 --warm-up 3s --timeout 5s`, on 32 idle cores, show no cost of the windows and the other fixes up to 56af4a96. Every payment was final.

| Commit | p50 | p99 | Cores of a validator |
|---|---|---|---|
| dce93572 | 158 to 159 ms | 186 to 190 ms | 1.00 to 1.13 |
| 56af4a96 | 157 to 159 ms | 186 to 188 ms | 0.98 to 1.11 |
