# Fault testing

`voltra-lab promises` was written from the promises alone, by someone who had written none of the system.
Unless stated, figures are single runs of 10 validator processes at 300 payments/s with 181,000 wallets, the continental
geography and 1,472-byte datagrams, on a shared 32-core machine with a load average of 30 to 65.

The first long run failed 8 of 33 scenarios, for two causes. No run of the unaltered system has lost a payment,
finalized two rivals, contradicted an outcome or produced two roots.

## 1. A cut-off or paused validator served old state

**Seen.** `freshness` failed in `short`, `pause-fifth`, `pause-batchers` and three partitions: 12 to 109 answers each, up
to six checkpoints too old, and without limit for a longer fault.

**Cause.** "503 when more than two certificates behind" compared with the highest certificate that the validator knew of.
One that hears nothing knows of none. After SIGCONT the API also used the readiness from before the pause.

**Fix.** Readiness needs contact: a certificate in the last two epoch intervals, or statuses from over half the sample.
Either alone is wrong. Certificates pause during view changes while the rounds work, and with 39% missing some samples
are under half while checkpoints work. The API also ignores a readiness that is over 4 s old. Attestations need no contact.

Rejected without a run: comparing the last checkpoint's time with the local clock, because a wrong clock would then take a
healthy validator out of service.

**The first fix was incomplete.** It assumed that 1 s after a pause is enough to learn the highest certificate. The second long run
failed `pause-fifth` and `pause-batchers` again. The socket's buffer held a certificate from the start of the pause, which counted
as contact, and the validator needed 1.9 s to learn of the current one, probably because its leases had ended. It answered at
checkpoint 4 while the network was at 11. Now nothing that arrives just after a pause counts. `TestBufferedMessagesAreNotContact` fails on the first fix.

## 2. Congestive collapse under overload

**Seen.** With a capacity of 180 payments/s and 15 s at twice that, final answers fell from about 170/s to about 10/s,
and stayed there for 15 s after the surge. At ten times, 1,244 valid payments were not final 80 s after it.

**Causes.**

1. The retry timeout learned from queueing delay and rose to its limit of 2 s. Overload was declared after three
   timeouts, so the first 429s came after 3 to 5 s and the bulk of them after 8 to 12 s.
2. A retry backed off to 16 timeouts, which is 32 s. The lanes were idle while the backlog waited, and the waiting
   backlog made the gateways decline everything else.
3. Only admissions earned retries, apart from 20 a second per gateway, and nothing was admitted.
4. Each retry went to two lanes, and a full lane was avoided like a faulty one.

| Version | First 429s at 10x | p99 from 10 s after the surge, 2x | The same, 10x |
|---|---|---|---|
| Before | 3 s | 22.7 s | infinite |
| Admission limited by the rate of entries; fixed retry interval, one lane; entries earn retries | 1 s | 317 ms | 3.2 s |
| Also: overdue after one timeout while the lanes are full | 1 s | 344 ms | 4.5 s |
| Also: full lanes do not raise the timeout | under 1 s | 301 ms | 484 ms |
| Also: one lane and no avoidance only if the lanes are full (kept) | | 311 ms | 344 ms |

The third row gained nothing by itself, because the timeout that it waited for had already grown.
A fixed horizon of 400 ms for the admission limit was replaced before it ran on the worldwide geography: an entry takes longer
than that there, so the limit would have shrunk in every round trip.

At 10x the margin is small: the last slow payments end about 10 s after the surge. They belong to frequent payers, whose
declined payments come back in random order, each after the recorder's backoff of up to 6 s.

**A wrong guess.** After this change the simulator's p99 with `--validators 40 --wallets 50000 --rate 2000 --seconds 12 --geography
worldwide --faulty censor --busy-payer-rate 300` had risen from 1,558 to 2,366 ms, and the last row was written to repair that. The
figure did not move. The cause was a simultaneous change that holds a payment in the batcher for its predecessor. Without
that one, this change gives the same figures as before, to the millisecond, for `censor` and `flood` with two seeds each.

## 3. Errors in the test

- **Too few lanes.** At first every scenario had few lanes, so that a quorum would remain without the batchers. With 5
  validators that is one lane, and the short form's "a fifth loses its disk" took out all batchers: the p99 was 15 s. That fault is outside
  the latency promise, and the product would have five lanes. Now only the batcher and overload scenarios have few lanes.
  No limit, seed or rate changed. With three lanes and 10 validators, the first long run had met the latency promise in every scenario
  but the two overloads.
- **Overdrafts never ended.** A gateway that has admitted an unfunded payment keeps it pending, as R6 requires, so some runs waited out the
  whole drain timeout. The recorder now stops after six attempts. The audit still checks that such a payment is not final.

## Does the checker see real loss?

A build that ignores its write-ahead log at start ran `--scenario kill-all --validators 5 --rate 100`. The checker reported 693 lost
payments, 7 coins with two final rivals, 889 wrong balances and 1,833 stale or regressing reads. The rivals were found by the
double spends whose second payment comes seconds after the first.

## After the fixes

The third long run passed all 33 scenarios. `random` also passed with seeds 2 to 4 before the overload fix, and `random`,
`kill-fifth`, `kill-all` and `partition-even` passed at 2,000 payments/s with seed 5.

## Tried without a gain

`pause-batchers` had an exempt p99 of 3.4 s before the overload fix, and 9.2 and 8.2 s after it. The guess was that the admission limit
outlasts an outage, so a variant ended it with the overdue payments unless the lanes were full. Side by side with seed 2, the p99 was
3.4 s without the variant and 3.1 s with it, and the variant was dropped. The p99 follows the gap until new batchers take over
(0.9 s, then 3.1 and 2.9 s, and 1.4 s in this pair), which probably depends on whether a paused batcher is also a leader.

## Observed and left

- If a restart leaves no quorum of voting validators, and liars claim to vote, the restarted ones wait out the 10 s of R13. In `random`
  this gave gaps of up to 21 s without a final payment, counted from the start of the faults.
- A payment that meets a paused or cut-off gateway takes about 1.05 s, of which 800 ms is the recorder's hedge delay.

## A recorder on a starved machine

In the power loss run with 40 validators, one of four recorders failed `latency` in every window from 5 s on, long before the first fault, with a p99 of up to 96 s. Its record shows first requests that left up to
18 s after their scheduled time, and timeouts of 4 s that took 12. Its host had withheld 429 s of processor time, against 7 to 57 s for the other three. Those used the same validators at the same time, and had a p99 of
under 290 ms in that first window. We conclude that it measured its own machine, and did not repeat the run. Its safety checks passed.

## Slow 429s after a pause

An independent run at 44260f7 failed `overload` in `pause-all`. Its record was lost in a shutdown, but the failure repeats when four networks share 10 cores. Requests wait in the sockets during the pause.
The [new signal for a connection's backlog](overload.md#6-where-a-rejection-waits) then answered them with 429 and `Retry-After: 4`, where the released code, by reading, answers 503 until it is ready. That is the wrong answer: the validator was unavailable, not overloaded,
and an SDK without budget applies that pause to all gateways.

| Version | Seeds 1 to 3, 300 payments/s: p99 of a 429 |
|---|---|
| Before | 4.0, 4.6 and 4.3 s |
| 503 while not ready, and until that connection's input has drained | Two passed; 1.3 s. Probably one short read ended the state too early |
| 503 while not ready, and for 3 s after that (kept) | All passed |

The answers are no faster; nothing can answer during a pause. So that the other status cannot hide an overload, the checker now counts every 503 of a surge as a missing 429. Its first version counted only slow ones, which a review found too weak.

The fourth network had 1,000 payments/s, and failed `overload` with all three versions, and `latency` with the last two. A first attempt with six networks on 3 cores failed too, with 429s after up to 69 s.
In both, answers came later than the request timeout of 4 s, so the recorders lacked processor time.

An independent check of ff85ab3 then passed all 35 scenarios, `saturation-5` with seed 3, `pause-all` and `random` with seeds 11 and 12, and that run at 1,000 payments/s on a free machine.
In the last one every 503 over 1 s answered a request from during the pause; later requests got theirs within 744 ms.

| Part of the checker | Gap that the check found, still open |
|---|---|
| `overload` | It does not time a 503 outside a surge, ignores other statuses of a surge, and passes the memory limit if `/metrics` never answers |
| `recovery` | `random` does not record its restarts. Its longest time without a final payment was 15.6 s |
| Receipts | They are sampled, a failed fetch is ignored, and their certificates are not verified |

## Separate machines

On separate machines, six recorders sent 15,000 payments/s in all to 20 validators with 16 million wallets, each on 4 cores with a
1,500-byte MTU. Every recorder passed every promise in both runs. Resident memory stayed under 1.3 GiB.
Each ran `voltra-lab promises record --rate 2500` with `--seconds 300`, or `--seconds 150 --faulty 3,4,10,12`, and then
`voltra-lab promises check --clock-tolerance 100ms --max-resident-mib 2560` with that run's `--exempt` and `--restart-at` times.

| Run | Fault | Worst window's p99 |
|---|---|---|
| 300 s at e144178, 4.7 million payments | Power loss on a fifth, with unsynced writes dropped | 757 ms |
| | 5% loss, 10% reordered, 5% duplicated | 559 ms |
| | A fifth has disks of 20 operations/s or 1 MiB/s | 921 ms |
| | A fifth is cut off | 1,039 ms |
| | An even partition for 5 s* | 7.8 s |
| | Power loss on all during an image write*; final again 6.4 s after the restart | 12.0 s |
| 150 s at bc9e49c, 2.4 million payments | A fifth lies, and 14 faults follow each other at random*: power loss, pause, one-way cut, bad links, slow disk | 908 ms |

At ca07d5a, four such recorders ran for 140 s against 40 validators with 4 million wallets, two to a machine, so that batches took relays. All passed the safety promises.
Three passed every promise. The fourth failed `latency` from its fifth second on, before any fault, on a machine whose host withheld a fifth of its processor time.

| Fault | Worst window's p99 of the three |
|---|---|
| Power loss on a fifth | 677 ms |
| 5% loss, 10% reordered, 5% duplicated | 519 ms |
| Power loss on all*; final again 7.3 s after the restart | 14.5 s |

## A header that took the lane's budget

**Seen.** An independent long run at b192399 failed `latency` in `overload-10x`, and passed the 36 other scenarios that it had finished when it was stopped for the fix. The record shows
40 to 70 final payments/s in the later part of the surge and about 90 after it, where the genesis caps give 180. Frequent payers needed 18 s for their backlog.

**A wrong guess.** Nearly all late payments were those of frequent payers, and the handling of sequence gaps had changed minutes earlier. But the surge's payments have no gaps, and their rate had halved too.

**Cause.** Half-aggregation lowered a payment's share of a lane's budget from 112 to 66 bytes, and raised the fixed part of a batch by 32 bytes to about 170. With `max_batch_payments` 6, a lane earns 238 bytes in a tick,
and a batcher seals in every tick, so headers took most of the budget. With the default cap the margin of 5 bytes a payment covers the header, so no benchmark showed it.

**Fix.** The first 192 bytes of a batch cost nothing. The least cost of a batch already limits a lane to five batches in 100 ms, so a flooder gains under 10 kB/s. The limits of relays and pulls grow by one header per batch.

| `max_batch_payments` | Payments that the cap allows in 10 s | Sealed before the fix | After it |
|---|---|---|---|
| 4 | 400 | 198 | Within one batch of the cap, as `TestBudgetCarriesTheCapInSmallBatches` requires |
| 6 | 600 | 183 | The same |
| 40 | 4,000 | 3,875 | The same |

| `overload-10x`, seed 1 | Surge payments final in their answer | p99 from 10 s after the surge |
|---|---|---|
| ff85ab3, before half-aggregation | 2,002 | 292 ms |
| b192399, two runs | 903; 897 | **5.5 s; 10.4 s** |
| e720c4b, with the fix, two runs | 2,621; 2,668 | 286 ms; 304 ms |

The second run before the fix and the first after it were simultaneous.

## The check of e720c4b

All 46 scenarios passed in one run each, in four invocations with a load average of 20 to 70. The `sustained-*` scenarios ran for their default 30 s, not for 10 minutes.

**Not explained.** The saturation scenarios pass, but are worse than at ff85ab3. Simulations or other scenarios ran on other cores meanwhile, and the two versions were not run alternately, so the cause can be the machine or the code.
The capacity in `spam-processors` was 8,248 and 6,388 payments/s in two runs 14 minutes apart, which shows how much the machine varies.

| `saturation-10`; `saturation-5` | ff85ab3 | e720c4b |
|---|---|---|
| Surge payments final in their answer | 55,000; 106,000 | 39,000; 82,000 |
| p99 of a 429 | 224; 212 ms | 441; 481 ms |

Their audits take 4 and 2.5 minutes, because every validator is asked for every rejected payment.

**Partial samples.** Seeds 100 to 199 ran `voltra-lab simulate --wallets 4000 --rate 100 --double-spend-percent 5 --vouch-after 15s`, with 130, 136, 144, 150 or 200 validators, twelve `--faulty` modes and two to four `--random-faults`:
42 seeds at 0169f71, 39 at b192399 and 19 at e720c4b. Batches travelled inside statuses in all of them. None had a violation in 170,000 compared roots, none needed an operator, and the slowest finalized a new payment 13.9 s after its faults.
They check safety and convergence, not `latency` or `freshness`. Only six faults erased or restored disks, because those are drawn only without liars.

### Figures of that check

The scenarios had 1.6 million payments in all. The figures are from single runs of real processes with the default flags, up to seven at a time on 32 cores of a
shared AMD EPYC.

| Figure | Value |
|---|---|
| Worst window's p99, SIGKILL of a fifth | 419 ms |
| The same, SIGSTOP or partition of a fifth | 1,041 ms |
| The same, a fifth lies | 1,028 ms |
| The same, 5% loss with reordering and duplication | 449 ms |
| The same, `spam-processors` | 1,306 ms |
| Longest time without a final payment, all batchers killed; paused | 1.8 s; 0.7 s |
| From the restart of all validators to a new final payment | 2.2 s at most |
| The same, from the return of a fifth that the quorum needs | 10.7 s at most |
| Largest resident memory, `saturation-5` | 281 MiB |
| p99 of a 429 in `saturation-10`; `saturation-5` | 441 ms; 481 ms |
| Their surge payments that were final in the answer | 39,000 of 445,000; 82,000 of 519,000 |
| Worst window's p99 of the payments that were repeated during those surges | 21 s |

## The check of wire version 5

Someone who had written none of the code ran this check at 8b93da2. The recorder, the checker and the scenarios are unchanged since 8f14f22. The text of two promises is narrower:
`recovery` names the limits of long reservations, and `next-purchase` has three cases in which a refusal waits, where it had one.

| Check | Result |
|---|---|
| 46 scenarios, seed 1, 1.6 million payments. 41 ran seven at a time with a load average of up to 69, and five alone with 5 to 17. `sustained-*` ran for 30 s | All passed |
| Simulator, 7 validators, seeds 1 to 100, five random faults | None failed |
| Simulator, 140 validators, 50 payments/s, seeds 300 to 309, three random faults, seven with a faulty fifth | No violation in 16,072 compared roots. A new payment was final within 9.6 s of the faults |

`sustained-processors` passed narrowly, with 81% of its capacity in the last window. The saturation scenarios finalized 18,642 and 55,675 surge payments in their answer, against 39,000 and 82,000
at e720c4b. The versions were not run alternately, so that is still not explained.

### After the change to admission

ee800ce changed when a payment is overdue, so 11 scenarios ran again. To save time they ran in three groups on 12, 10 and 10 cores, beside simulations that were not confined. That was a mistake: the load average was 60, and three failed.

| Scenario | With that load | Evidence in the record | Control |
|---|---|---|---|
| `saturation-5` | **`overload`**: 107,896 unanswered | First requests left up to 9 s late, and 212,000 of 519,000 were generated | Alone on 20 cores, load average 26: passed, with 429s in 533 ms |
| `saturation-10` | **`overload`**: 41,674 unanswered; **`latency`**: 14.8 s | First requests left up to 8 s late. Afterwards only 300 payments/s were final, on two cores that the simulations could use too | Alone, load average 15: passed, with 429s in 291 ms |
| `pause-all` | **`latency`**: 2.4 s | The backlog drained until 38 s, against 30 s, and validators answered 2,173 times with 429 | Three simultaneous pairs of both versions: 294 to 299 ms before the change, and 295 to 305 ms after it |

The controls point to the machine. The old version did not run under that load, so they do not exclude that the new one recovers more slowly there.

### 160 validators on 20 machines

The machines had 6 cores and 8 validators each, and four recorders had 4 cores each. The network had 2 million wallets, the continental geography and a 1,500-byte MTU, and ran 8b93da2.
Both runs were checked with `--clock-tolerance 100ms --max-resident-mib 2560`. Faults marked * were exempt from 2 s before them to 10 s after the restart.
All safety promises held, with 711,000 final payments and 880,000 account reads. No disk was stale in 256 starts after a power loss. It cost 20.8 core-hours.

**5,000 payments/s for 115 s.** A fifth of the machines lost power at 14 s, another fifth was cut off at 48 s, and all lost power* at 78 s. All four records failed `latency`, `overload` and `progress`.
First requests left over a second late before any fault, and later over 10 s late. The recorders used all their cores and up to 11 GiB, and retried until the drain ended.
So they were too small, but the validators' machines were at 97% too, and the run cannot tell the two apart. After the restart of all, each recorder had a new final payment within 12.1 s.

**1,500 payments/s for 104 s.** The 32 validators that later lie were declared faulty for the whole record.

| From | Fault | Worst window's p99 |
|---|---|---|
| 9 s | Power loss on a fifth of the machines for 10 s | 1,087 ms, in the first window |
| 34 s | Another fifth is cut off for 10 s | 1,178 ms |
| 54 s | 32 validators lie in mode `mixed` | 1,170 ms |
| 76 s | The same, and power loss on a fifth of the machines for 8 s* | 37 s |
| 94 s | The liars only | **19.5 s** |

The last power loss left 100 honest validators, where the quorum is 97. One more checkpoint formed, and the next did not for 19 s. The restarted validators had intact disks, and opened them in about 2 s.
The normal path of R13 needs three more checkpoints, so they waited for the 10 s of the stalled path. They voted 12 to 13 s after the restart, and the checkpoint followed in under 3 s.
The backlog then took 12 s, in which validators reported `saturated`, and the recorders were up to 2.4 s late. The 429s with a p99 of 2.4 to 4 s are from that time.

So `recovery` held, and `latency` does not hold from 10 s after such a restart. The scenarios miss this, because they count those 10 s from the first vote. That time was after the end of this load.

**Not explained** is why the 100 formed no checkpoint. R8 can need more reports than that, and 38% of the validators were down or lying; the logs show neither. The simulator, with the same faults at 100 payments/s,
did not stall: one seed had a p99 of 3.3 s, and a second kept finalizing until its run timed out. **Not fixed:** a shorter wait weakens the protection against rolled-back disks, and needs its own review.

**A wrong diagnosis, also open.** All 32 restarted validators then reported `clock_skew` of 16 to 18 s for some seconds. The offset is the time of the own report less the median of all reports, and theirs came that much later.

### Reviews

| Change | Finding |
|---|---|
| 94edaff, the claim of lost acks | No defect. Each ack is saved in one file with the own reservation and the claim, and its three mutations are detected. The second limit in [restarts.md](../docs/restarts.md#long-reservations) names a start, but a renewal has the same short interval before a quorum holds it |
| `TestExceptionsOfAClosedBatchAreRepeatedOnceAndThenWithBackoff` | As strict: the claim still ends after `exceptionRepeatTicks`, and the test now also requires when the section ends |
| ee800ce and its tests | No defect. Two tests wait longer because the rule changed: a gateway whose lanes are not full declines after 0.75 to 6 s instead of 0.4 s |
