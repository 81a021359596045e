# Status size

Code: `internal/snow/announce.go`, `chainhash.go` and `answer.go`.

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

## Open

- **Funded double spenders need no faulty batcher.** In a private build, one faulty gateway sent each rival to another honest lane. With 50 ms ticks a status had 605 bytes at
  1,000 pairs a second and 1,103 at 5,000; with 100 ms ticks, 1,935 at 2,500. The median lane is then full too, so only the limit of 280 bytes a lane applies.
  The liars of `flood` have no funds and do not do this. Batchers could penalize gateways whose payments are contested outside their home lane, but a terminal could then frame a gateway.
- **A flooder still fills its lane's byte budget,** which raised shard traffic by 13 to 31%. Funded payments would do the same, so refusing unfunded ones gains nothing.
- **A batcher that keeps sealing in the closing epoch** extends the grace period to its limit of 4 s.
- **`--defer-statuses` can mislead.** In one run (150 validators, `equivocate`, 50 ms ticks) rounds timed out from the first second on, and the p50 was 940 ms against 404 ms
  without the flag. The likely cause is that the first deferred status starts an overdue round before the others are counted.
