# Traffic at 2,000 validators

## Problem

The budget of an honest validator is 4.7 MB/s and 5,500 datagrams/s each way, with shards of 4 KB, at a continental p50 / p99 of at most 500 / 700 ms. Only `silent` met it.

A first attempt wrote the code of four options. Its measurements were lost in a shutdown of the machine, so every figure here is new.
Unless a line says otherwise they are single runs of the [manual's command](earlier-benchmarks.md#2000-simulated-validators): the simulator, 2,000 validators, 1 million wallets,
15,000 payments/s, 1% double spends, continental, 4,400-byte datagrams, seed 4, four faulty batchers. Traffic is datagrams/s and MB/s.

**The earlier figures were too low.** They were the mean of all senders, and liars relay nothing. The released code (ff79f8b), counted for honest validators only:

| Faults | p50 / p99, ms | Reported before | Sent | Received |
|---|---|---|---|---|
| none | 430 / 476 | 5,941, 4.55 | 5,941, 4.55 | 5,941, 4.55 |
| `silent` | 452 / 523 | 5,294, 4.46 | 5,294, 4.46 | 5,047, 3.75 |
| `losing-side` | 449 / 528 | 6,173, 4.87 | 6,470, 4.96 | 6,346, 4.90 |
| `mixed` | 444 / 518 | 7,058, 6.47 | 7,413, 6.92 | 7,215, 6.40 |

The new count also broke `TestFloodAndDuplicatesKeepTrafficBounded`, with a ratio of 2.1. Its short run began with two empty checkpoints, and the liars' own traffic had hidden that.
After a warm-up, runs of 5, 20 and 60 s send 601, 578 and 576 kB/s. So the test now has one, and a limit of 1.2 instead of 2. The first choice, 1.5, was [weaker than the old test](safety-review.md#review-of-the-traffic-cpu-and-overload-work).

## Each change

`losing-side`. Each row is compared with the one that it names.

| Change | Compared with | p50 / p99, ms | Sent | Gain by itself | Verdict |
|---|---|---|---|---|---|
| A: the released code | | 449 / 528 | 6,470, 4.96 | | |
| B: shards without padding | A | 450 / 531 | 6,474, 4.91 | 0.05 MB/s | Reverted |
| Decisions between ticks | B | 434 / 517 | 6,553, 4.87 | 16 ms at the median; **79 more** datagrams/s | Kept |
| Holding a group for the lanes in use | B | 449 / 528 | 6,233, 4.86 | 241 datagrams/s, 0.05 MB/s | Kept |
| A tick of 60 ms | A | 522 / 604 | 5,938, 4.69 | 532 datagrams/s, 0.27 MB/s; **73 ms more** at the median | Kept |
| C: B, decisions, holding and a tick of 59 ms | | 482 / 569 | 5,570, 4.59 | | |
| Later attestation requests | C | 482 / 587 | 5,513, 4.61 | 57 datagrams/s | Kept |

**Decisions between ticks** pay for part of the longer tick. They cost datagrams because a tenth of the attestations had shared one with a status, and some now leave in two parts.
Deciding at 60% of the ready batches instead of 85% changed nothing (`silent`, 59 ms: 464 / 548 against 464 / 549 ms).

**Holding.** The lab's faulty batchers seal at the tick, 25 ms before the honest ones, which started the timeout of the group. Part of the gain is that their shards
now share datagrams too. A batcher that uses no group takes that part back, and nothing can prevent it.

**Wrong guess: a relay that skips absent lanes permits a later seal.** With 62 ms for the broadcast instead of 75, `silent` at 59 ms went from 464 / 549 to 470 / 558 ms, with 77 more datagrams/s.

**Requests** fell from 340 to 261 datagrams/s: 53 from one more tick of waiting, and 26 from sharing the datagram of a status. The higher p99 is from one second of the run.

**The tick.** Statuses are the sample size divided by the tick, and 63% of the datagrams. 59 ms missed the budget by 13 datagrams/s, so the default is 60 ms. It follows the sample size,
because a small network has no such problem and would only lose latency. This is the expensive change: see the runs with `--tick 50ms` below.
It costs most where faulty batchers seal at the tick, because their batches then wait 45 ms for their first round instead of 25.

## Rejected

**Shards without padding** (commit fbbfb1f, reverted by the next). They need wire version 4, and so a stop of all validators, for 1% of the bytes.

**A penalty for a lane that mostly carries useless entries** (commit 8ebfeb4, reverted by the next). Validators cut its budget to a sixteenth for a term, and gateways avoid it.

| `mixed`, 59 ms | p50 / p99, ms | Sent | Received | Shards sent, MB/s |
|---|---|---|---|---|
| Without (with later requests, which save about 90 datagrams/s) | 489 / 569 | 6,181, 6.52 | 6,017, 6.09 | 5.03 |
| With the penalty | 497 / 590 | 5,803, 5.12 | 5,678, 4.71 | 3.56 |

That is the largest gain in bytes, and still over both budgets. By the code, it has two defects:

- **It can be turned against an honest batcher.** A batcher packs a funded payment whose predecessor is missing after 120 ms. One lying gateway with one funded wallet can
  fill an honest lane with those, and the lane then has the penalty.
- **A flooder evades it** with valid payments between two wallets of its own, which cost nothing.

| Not built | Reason |
|---|---|
| A penalty only for payers without an account | No honest batcher packs those, so it cannot be misused. But it stops only the lab's flooder, which owns no funds. One funded wallet evades it |
| Half-rate leases for surplus sample members | With a fifth faulty, a round needs 137 of about 157 honest members, so there is little surplus. Liars lease at the full rate anyway |
| Less parity | A validator that cannot decode a batch stops voting on that lane until it has pulled it, which uses up the slack for silent validators |
| The signature in only p+1 of the shards | 3% of their bytes by calculation, and a wire version |

## Result

The [manual](earlier-benchmarks.md#2000-simulated-validators) has all runs. Without faults and with `silent`, both budgets are met, for 16 ms more at the median and 20 to 27 ms more at p99.
`losing-side` meets them with some seeds and not with others: before the fix below, seeds 5, 6 and 7 sent 5,302, 5,368 and 5,395 datagrams/s and 5.06, 4.66 and 4.67 MB/s.
With `--tick 50ms` it had 433 / 512 ms, 6,226 and 4.93, and no faults had 402 / 447 ms, 5,912 and 4.54. The unused seed 9 of `silent` had 471 / 563 ms, 4,723 and 4.20. `mixed` misses both, and is 54 ms slower at the median: the flooded lane is load beyond the 15,000 payments/s, and its batches are now too large for a relay group.

16 real processes on 8 cores of a shared machine, 100,000 wallets, 5,000 payments/s for 10 s, continental, 1,472-byte datagrams, seeds 1 to 3, alternately with d56733c. The tick is 50 ms in both.

| Faults | Version | p50, ms | p99, ms | Cores per validator | Datagrams/s |
|---|---|---|---|---|---|
| none | Before | 310, 312, 324 | 354, 354, 1,403 | 0.206, 0.206, 0.194 | 1,473, 1,475, 1,431 |
| none | After | 280, 276, 287 | 323, 318, 348 | 0.214, 0.167, 0.194 | 1,561, 1,524, 1,531 |
| `mixed`, 1% double spends | Before | 313, 310, 317 | 357, 355, 374 | 0.238, 0.204, 0.205 | 1,737, 1,661, 1,737 |
| `mixed`, 1% double spends | After | 284, 278, 283 | 330, 341, 326 | 0.211, 0.231, 0.210 | 1,787, 1,696, 1,761 |

The second fsync is below the noise of these CPU figures. The cause of the 1,403 ms was not examined. Double spends gain nothing, and had a p99 of 356, 359 and 386 ms before, and 357, 404 and 359 ms after.

Each of the six lying modes with both splits (25 validators, 10% double spends, 6 seeds), and 300 seeds of 4 random faults (7 validators), had no violation and converged.

## A checkpoint that arrives unevenly

With the final code and seed 4, `losing-side` has a p99 of 862 ms, all from one second. The event log shows why. Validators usually apply a checkpoint within 90 ms of each other.
A third of them got the broadcast of checkpoint 5 incompletely and pulled it: 20% applied it over 200 ms after the median, and 5% over 650 ms. Batchers move to the new epoch after a fixed 150 ms, so its
first batches stalled for up to 450 ms, and the terminals' hedges added traffic. A faulty leader is the probable cause; we did not identify the leader.

The released code has the same event: in a run at 300 payments/s with `--defer-statuses`, 1 of 20 checkpoints reached a fifth of the validators 160 to 840 ms late. Which run meets one
depends on the checkpoint roots, so any change draws again. We kept the run instead of looking for a setting without it.

**The fix.** A batcher now stays in the closing epoch while the members of its sample that still report the previous checkpoint exceed a quarter of k - alpha, for at most half of the grace period.
It counts those that are behind, not those that are current, because liars could claim the new checkpoint and then withhold their votes. They can force the longest stay instead, so the last column tests that.
A longer fixed delay was not chosen: a batcher that is itself late would add it to its own lateness. The fix does not help the payments in faulty lanes.

Simulator, 100,000 wallets, 4,400-byte datagrams, one run for each seed. p99 in ms of the run, and in parentheses of its worst 10 s:

| Run | Seed | Fixed 150 ms | With the fix | Always the longest stay |
|---|---|---|---|---|
| 150 validators, `losing-side`, 500/s for 120 s, continental | 4 | 482 (748) | 432 (592) | |
| | 5 | 377 (396) | 377 (394) | |
| | 6 | 423 (794) | 380 (407) | |
| 100 validators, `mixed`, 1% double spends, 400/s for 100 s, continental | 1 | 330 (435) | 329 (435) | 333 (529) |
| | 2 | 322 (326) | 322 (326) | 322 (324) |
| | 3 | 326 (348) | 326 (348) | 327 (340) |
| 100 validators, `losing-side`, 400/s for 100 s, worldwide | 1 | 863 (878) | 843 (860) | 846 (890) |
| | 2 | 843 (851) | 842 (848) | 844 (849) |
| | 3 | 875 (888) | 870 (927) | 862 (874) |

With seed 4 of the first row the median rose from 336 to 349 ms. We did not find out why; the runs draw different batchers from their first difference on.

**At 2,000 validators the fix is not enough.** The run that showed the problem went from a p99 of 862 to 814 ms. Four of its eight batchers are liars, which switch after a fixed time, and the late third of the gateways cannot follow payments in their lanes.
We did not make the lab's liars use the new rule, because that would only weaken the adversary. The event log shows that about 30% pulled the certificate, 200 ms late. A guess that we did not test: the leader was a liar that many relays ignored, for corrupt shards.
Faster pulls of the certificate and the proposal would be the next step.

### Peers did not serve what they had applied

The guess was right: in a private build that logged the events, relays dropped 572 shards of that leader. We left that alone, because a faulty leader can also omit validators on purpose. The log also showed **a hole in the repair**.
A validator answered a request for a proposal or an eligible batch only until it had applied that checkpoint, which is just when the late ones ask. 115 of the 2,000 therefore got no answer, and fell back to the whole bundle after 400 ms.

The same run, and 150 validators as above. Each row includes those above it, and is one run of the simulator for each cell. *Lag* is the time from the median validator's having the whole checkpoint until 95% and 99% have it.

| Commit | Change | p99, ms | Lag, ms | Sent | 150 validators, seeds 4 to 6: p99 (worst 10 s) |
|---|---|---|---|---|---|
| a048138 | Before | 814 | over 680 for both | 5,615, 4.74 | 432 (592), 377 (394), 380 (407) |
| b951fbb | Serve the parts of the applied checkpoint | 585 | 320, 455 | 5,434, 4.61 | 375 (380), 376 (379), 375 (380) |
| 6e61ded | Answer a certificate request without waiting for a tick | 587 | 285, 432 | 5,425, 4.62 | 375 (378), 376 (380), 374 (380) |
| 5e8d1d1 | Ask two peers, at once, when a third of a sample's size announce a certificate | 582 | 212, 311 | 5,423, 4.61 | 375 (379), 376 (378), 375 (383) |
| c6b456d | Repeat a proposal request after 100 ms instead of 300 | 583 | 125, 217 | 5,410, 4.61 | 376 (378), 376 (378), 375 (383) |

**The first change is the whole gain at the terminal.** We had expected it from the faster pulls. They are kept because they cut the lag by over half, at no traffic that these runs show.
The cost of the first is one bundle in memory, about 3 MB at 15,000 payments/s. Sixteen liars can use up a validator's limit for these answers, as before, and the bundle then remains.

The manual's row for seed 4 is the last run above, from the logging build. Its other `losing-side` rows and `mixed` are of 1e50d61, and the rest of ff85ab3. The simulated code differs only in a comment.
Worldwide, `silent` went from a p99 of 1,475 to 1,480 ms and from 5.37 to 5.43 MB/s, nearly all of it shards, and `mixed` from 1,328 to 1,326 ms.

## What still exceeds the budget

**Rivals in every lane.** Seed 5 of `losing-side` has no faulty batcher, so its rivals go to all honest lanes. Statuses are then 1.52 MB/s instead of 0.99, and the total is 5.06. A denser form of exceptions needs a wire version, and was not built.

**A flooder.** A budget of twice the median lane's bytes would not depend on the content. By estimate it leaves `mixed` above 5 MB/s, and it would throttle the home lane of a busy payer. Not built.
