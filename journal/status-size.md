# Status size

Code: `internal/snow/announce.go`, `claims.go`, `chainhash.go` and `answer.go`. [Sharing a datagram](#sharing-a-datagram) describes the current encoding and budgets.

## Problem

A status goes to about 200 validators in each round, so one byte costs about 3 KB/s. At full size it had 385 bytes without faults and 920 in
`mixed`, and a flooding batcher collapsed a run ([full-scale.md](full-scale.md)).

Unless a line says otherwise, figures are single runs of the simulator: 25 validators, 400,000 wallets, 15,000 payments/s with 1% double spends,
continental, 4,400-byte datagrams, seed 2. A private build set beta 5 and lock 2, chose the faulty batchers, and averaged honest validators' statuses.
It runs rounds faster than the machines did, so it understates exceptions: the old code has 605 bytes where the machines had 920.

Chain hashes were 288 of 431 bytes without faults. After each checkpoint both epochs are active for about a second, so a status had 12 sections on
average, although at most 8 chains grow.

## Result

Mean bytes with 100 ms ticks. Each row adds one change.

| Change | No faults | `mixed`, 1 faulty batcher | 2 faulty | 2 faulty, one floods |
|---|---|---|---|---|
| Before | 431 | 517 | 605 | 1,062 |
| Two rivals end a lane, and the flooder adapts | | | | 1,041 |
| Chain hashes only when needed | 239 | 339 | 400 | 808 |
| Fewer repeats, refresh quotas, a limit relative to the median lane | 233 | 315 | 365 | 572 |
| Main at 40af4f5, with the changes below and other work | 228 | 315 | 364 | 562 |
| *50 ms ticks, before* | 364 | 399 | 403 | 689 |
| *50 ms ticks, after* | 211 | 244 | 245 | 410 |

The p99 of ordinary payments moved by at most 8 ms in these runs. With 300 validators, 50 ms ticks and 2 faulty batchers the mean was 223 bytes.
Counting a status takes 3.3 us with warm caches, or 1% of a core at 3,000 a second, so we left that code alone. That was [wrong](status-counting.md).

## Chain hashes

| Option | Result |
|---|---|
| A shorter hash | Not built: 16 bytes give a fork for 2^64 hashes |
| A short hash under a key in the status | Not built. A faulty lessee learns the key, and the batcher can then search for a fork while the adversary delays the status |
| The same under a pairwise key | Not built: every receiver would need its own message |
| One hash over all lanes | Not built. A fork shown to 5% of the validators would cut them off from all lanes, and no sender would notice |
| **Omit the hash until a vote needs it** | Chosen |

Earlier hashes already bound a member's later claims. What is new is that an unbound claim counts as a preference, which the bound never relied on
([safety.md](../docs/safety.md#answers-without-a-chain-hash)). A receiver that lacks the batch that a hash names keeps that section and counts it when the batch arrives.

A lost hash now costs two ticks instead of one. With 200 validators, a fifth silent, 3% loss, 1,000 payments/s and 50 ms ticks, p50 / p99 went from 444 / 520 to 456 / 527 ms.
A forking batcher can also get first votes on both forks before the fork shows. It could already divide the votes with `--split worst`.

## The flooding batcher

**Wrong guess: ending the lane is the fix.** It gained 2%. One batcher can pack rivals of its own previous epoch, which proves nothing, because a
checkpoint may have left those entries out. The liar now does that. Checking the rule did find a way to frame an honest batcher: 16 copies of a rival in a
faulty lane hid its own entry from `ListEntries`.

| Option | Result |
|---|---|
| Ban the batcher in the checkpoint | Not built. The proof needs two batch bodies in the proposal, and the batcher need never produce it |
| End a lane that is often contested | Not built. Two honest batchers that get rivals in the same tick look exactly like two faulty ones |
| End a lane that packs rivals of decided entries | Not built. A fork shown to one honest batcher makes it do that |
| End a lane that packs a spent coin | Not built. Only the open epoch proves it, and the batcher can stay in the closing one |
| **Limit a lane's exceptions to twice the median lane's** | Chosen. It only delays claims, and a minority of lanes cannot raise it |

**The limit alone made the p99 worse.** The flooder also carries ordinary payments. They became slow, and each gateway had to learn that from its own.
Now a gateway avoids a lane as soon as its own status throttles it. With 150 validators, 1,100 payments/s, 100 ms ticks and `--defer-statuses`:

| | Mean bytes | Ordinary p99 | Conflict p99 |
|---|---|---|---|
| Before | 949 | 906 ms | 1,531 ms |
| The limit | 484 | 1,290 ms | 948 ms |
| And gateways avoid the lane | 484 | 875 ms | 946 ms |

With lists limited to twice a lane's bytes and no avoidance, the conflict p99 rose from 673 to 1,032 ms at 5% double spends with the worst split, and from 503 to 1,018 ms
at 50% (50 ms ticks, 2 faulty batchers). With three times, and avoidance, they are 669 and 504 ms. We did not separate those two changes.

## Flooded lanes

At 2,000 simulated validators in `mixed`, with two flooding and two censoring batchers, a status still averaged 640 bytes on the wire, against 230 in `silent`.
A dump of the statuses showed why. A flooded lane gains a claim of 28 bytes in each tick and needs six ticks for each, so its limit of 96 bytes, or 288 as lists, serves a
backlog that only grows. Gateways avoid the lane anyway. Those bytes bought almost nothing.

So a lane that needs three times its share now gets 24 bytes. Mean bytes on the wire, liars' statuses included, in single runs with chosen batchers, beta 5, 200,000 wallets,
15,000 payments/s with 1% double spends, continental, 50 ms ticks and 4,400-byte datagrams:

| Change | 50 validators, `mixed`, 2 flood | 25, `mixed`, 1 floods | 25, `flood`, 2 flood |
|---|---|---|---|
| Before | 614 | 427 | 562 |
| 24 bytes and no lists while the lane needs three times its share | 427 | 384 | 325 |
| The same for 60 ticks after that, and no refreshes of its exceptions | 351 | 361 | 308 |

The second step is needed because omitted batches become inactive after 20 ticks, and the lane then looked honest again. In the first column the
statuses of the `losing-side` and `echo` liars have about 1,050 bytes, which is about 65 of the mean. With 270 validators the mean went from 575 to 365.

| Scenario (25 validators and 2 faulty batchers, unless given) | Bytes | Ordinary p99, ms | Conflict p99, ms |
|---|---|---|---|
| The three columns above | | 459, 491, 454 to 458, 491, 453 | 501, 504, 441 to 501, 502, 443 |
| First column, another seed, 1,472-byte datagrams | 618 to 344 | 696 to 690 | 2,660 to 2,733 |
| 140 validators, `mixed`, 2 flood, 2,000 payments/s, 7% double spends, two seeds | 635, 550 to 401, 356 | 554, 464 to 519, 463 | 553, 501 to 502, 501 |
| `flood`, 3 flood, 3% loss, five seeds | 570-600 to 350-376 | 476-480 to 476-483 | 448, 448, 453, 458, 527 to 452, 453, 457, 550, 583 |
| `mixed`, 1 floods, worst split, worldwide | 776 to 688 | 2,274 to 2,307 | 1,438 to 1,492 |
| `losing-side`, 15% and 50% double spends | 1,072, 2,679 to 939, 2,579 | 464, 453 to 464, 453 | 503, 455 to 504, 457 |
| `losing-side`, worst split, 20% double spends | 1,233 to 1,075 | 458 to 457 | 5,075 to 3,054 |
| The same with 5%, and `echo` with 10% | The same fingerprint | | |

**A flooder that stays under three times its share still gets the earlier limits.** A denser form would lower those too: a bitmap with one more bit for each
exception, which selects one of two confidences, takes about 42 bytes where the lists of these runs took 104. It is not built, because flooded lanes now send no long lists
and it needs a second decoder beside that of the log. Referring to the exceptions of an earlier status is not built either: one lost status would cost all later rounds.

## Slow checkpoints

We logged each checkpoint's times at one validator (25 to 150 validators, 300 payments/s with 30% double spends, 100 ms ticks).

| Cause | Cost | Change |
|---|---|---|
| The grace period | 1.5 s | None |
| Agreement with an honest leader | 0.1 to 0.3 s | None |
| A view change | 1.5 to 1.7 s more, in 2 of 26 checkpoints | None |
| A throttled lane keeps changing the closing epoch | A grace period of up to 4 s | Overtaken batches no longer extend it. With 25 validators the longest went from 2.9 to 1.6 s |

Proposals had 16 to 22 KB with 150 validators and a flooder. None of this explains the 3.9 s per checkpoint at full size, where no flooder held a lane
(8,842 contested coins). Rounds took 1.1 s there, and a closing epoch with an open entry waits 400 ms beyond its last change, so slow rounds are a likely cause, not an effect.
One cost of a long epoch is gone: refreshes grew with it, up to 900 bytes. The waves of latency did not appear in the simulator, which has no shared processors.

## Sharing a datagram

A status now shares 1,472 bytes with a shard of 750 to 1,000, so its p99 matters more than its mean. The target was a p99 of 420 bytes.

Figures are single runs of the simulator: 25 validators, beta 5, alpha 18, 200,000 wallets, 15,000 payments/s with 1% double spends, 70 ms ticks,
1,472-byte datagrams, 3 s of warm-up and 6 s, seed 2. A private build chose the faulty batchers and recorded every honest status. No real machine ran this.

A dump showed where the bytes were. All lanes sent their chain hashes in the same tick, 192 bytes and then none, and up to 384 after a checkpoint.
Refreshes added 40 bytes for each lane on top. A batch with one exception took four bytes, and *honest* batchers gave the largest statuses, because the rivals are then spread over all batches.

| Mean / p99 bytes | Before | Bit coding, lanes take turns with hashes, one budget | And salted hashes | And a lane limit of 80 |
|---|---|---|---|---|
| `losing-side`, no faulty batcher | 401 / 858 | 272 / 390 | 235 / 373 | |
| `losing-side`, 2 faulty | 268 / 585 | 232 / 365 | 192 / 345 | |
| `echo`, 4 faulty | 272 / 481 | 235 / 367 | 194 / 353 | |
| `mixed-basic`, 2 faulty | 275 / 584 | 235 / 366 | 193 / 343 | |
| `mixed-basic`, 2 faulty, one floods | 323 / 807 | 266 / 429 | 215 / 381 | |
| `mixed-basic`, 4 faulty, one floods | 321 / 590 | 287 / 448 | 250 / 432 | 243 / 403 |
| `mixed`, 30 validators, 3% loss, 0 and 4 faulty (seeds 5 and 4) | 291 / 777, 306 / 525 | | 200 / 365, 211 / 362 | |
| No faults | 220 / 502 | | 154 / 271 | |
| Worldwide, `losing-side`, no faulty batcher | 764 / 1,057 | | 423 / 601 | |
| Worldwide, `losing-side`, 2 faulty | 502 / 804 | 367 / 497 | 328 / 449 | |
| Worldwide, `mixed-basic`, 4 faulty | 476 / 768 | 359 / 496 | 338 / 505 | 325 / 488 |
| `losing-side`, 15% and 50% double spends | 744, 1,335 | 629, 1,386 | | |

We did not separate the three changes of the second column. At 1% double spends the p99 of ordinary payments rose by at most 6 ms. That of conflicts rose by
at most 31 ms, except from 689 to 777 ms in one of four runs with loss, and from 531 to 557 ms in the run without faults.

**One budget.** Copies of hashes and refreshed exceptions only repair losses, so they get what is left of 380 bytes, and stay due otherwise. That replaced the budget of a
refresh's lane, the budget of 900 bytes and the limits on lists. The bitmap, which dropped the confidences of exceptions, is gone: a Golomb code takes one or two bits for a dense exception.
The exceptions follow the runs, newest first, so a receiver decodes none of a closed batch, and none to find a member's locks.

**Salted hashes. Wrong guess:** [above](#chain-hashes) we rejected a short hash under a key, because a faulty lessee learns the key. But the sender's chain is fixed by then,
so the batcher needs a second preimage, and 12 bytes cost it the 2^96 that a collision of 24 did. It then misleads the receivers of one status, where a collision misled everybody.
The chance after W hashes is now W / 2^96 and not its square. The salt has 12 bytes too, because a batcher that guesses it needs only 2^48 hashes.

| `BenchmarkTick`, three alternating runs on a busy machine | ns per status |
|---|---|
| Before | 800 to 910, and later 670 to 860 |
| SHA-256 of the salt and the chain hash | 1,380 to 1,500 |
| AES of the salt, with the chain hash as the key | 910 to 1,010 |

So counting costs about 0.2 us more, or 0.06% of a core. That benchmark has no exceptions.

**The lane limit.** With two faulty batchers, the worst split and 5% double spends, the ordinary p99 rose from 541 and 574 ms (seeds 3 and 5) to 574 and 760.
*Wrong guess: lanes were throttled too much.* Letting a lane use the free bytes gave 747 and 734, and limits of 128 or 160 bytes gave 752 and 743.
The liars' lanes are slow by themselves, as at 1% before the change (707 ms). The old encoding had throttled them, and so gateways had avoided them.

| Least limit of a lane | Those two p99, ms | p99 bytes with 4 faulty batchers | Their conflict p99 worldwide (1,354 ms before) |
|---|---|---|---|
| 96 | 574, 760 | 432 | 1,384 |
| **80** | 576, 662 | 403 | 1,333 |
| 64 | 539, 567 | 368 | 1,644 |

Not built: predicting the losers from the receiver's own batches, which would make an exception implicit, so that a receiver that lacks the rival counts a vote.
A flooding liar's false exceptions did not appear in the honest statuses that we read. Worldwide, many exceptions of honest lanes are winners that lag a round behind their batch.

## Open

- **Worldwide statuses exceed 420 bytes,** most with honest batchers only: 100 batches with exceptions are then active. A longer tick there would reduce that number.
- **Funded double spenders need no faulty batcher.** In a private build, one faulty gateway sent each rival to another honest lane. With 50 ms ticks a status had 605 bytes at
  1,000 pairs a second and 1,103 at 5,000; with 100 ms ticks, 1,935 at 2,500. The median lane is then full too, so only the upper limit of a lane, now 400 bytes, applies.
  The liars of `flood` have no funds and do not do this. Batchers could penalize gateways whose payments are contested outside their home lane, but a terminal could then frame a gateway.
- **A flooder still fills its lane's byte budget,** which raised shard traffic by 13 to 31%. Funded payments would do the same, so refusing unfunded ones gains nothing.
- **A batcher that keeps sealing in the closing epoch** extends the grace period to its limit of 4 s.
- **`--defer-statuses` can mislead.** In one run (150 validators, `equivocate`, 50 ms ticks) rounds timed out from the first second on, and the p50 was 940 ms against 404 ms
  without the flag. The likely cause is that the first deferred status starts an overdue round before the others are counted.
