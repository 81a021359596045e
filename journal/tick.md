# Ticks and batch intervals

[fast-path.md](fast-path.md#pacing) has the later changes to the default tick, the readiness of a round, distant samples and sealing.

Latency is rounds times the length of a round, and traffic is the sample size divided by the tick. The design listed six ways
to cut latency. [round-count.md](round-count.md) has those that change the parameters, and
[preference-rule.md](preference-rule.md) has voting at first sight. This entry has the timing.

## Simulator

2,000 validators, 400 silent, continental, 300 payments/s for 2 s, 4,400-byte datagrams, seed 1. Each row changes one thing.

| Variant | p50 / p99, ms | Statuses/s per validator |
|---|---|---|
| **Aligned ticks of 50 ms, a batch every tick** | 463 / 527 | 3,190 |
| Ticks not aligned (five groups, 10 ms apart) | 572 / 631 | 3,219 |
| 75 ms | 652 / 769 | 2,194 |
| 40 ms | 401 / 464 | 3,965 |
| 30 ms | 511 / 566 | 5,309 |
| A batch every 100 ms | 489 / 568 | 3,189 |
| Voting at first sight | 414 / 476 | 3,181 |

With a fifth silent, a round needs 87% of the members that answer, and the one-way delay to those is about 35 ms plus the
fsync. An aligned tick just above that makes a round exactly one tick. At 30 ms a round takes two, so the shorter tick is
slower. 40 ms is the best here, but has no margin for real queueing and a quarter more statuses, which are already
over the datagram budget. The default stays at 50 ms, apart from [large samples](traffic.md).

## Real machines

256 validators on 32 machines of 8 cores, 15,000 payments/s, a fifth silent, 12 s each. This was a private build with k=192,
alpha=138, beta=6 and 12 attestors, so that a validator had the traffic of one among 2,000. Its parameters are not sound.

| Tick / batch interval, ms | p50 / p99, ms | Datagrams/s | MB/s |
|---|---|---|---|
| 50 / 100 | 706 / 812 | 5,048 | 5.28 |
| 60 / 120 | 754 / 859 | 4,251 | 4.75 |
| 70 / 70 | 730 / 849 | 4,013 | 5.22 |
| 80 / 80 | 722 / 850 | 3,628 | 4.96 |

We expected the shortest tick to win clearly. It does not: eight validators on one machine send their statuses at the same
instant, the machine's tunnel spreads that burst over tens of milliseconds, and a round takes about 80 ms at any tick.
So on such machines an 80 ms tick gives nearly the same latency with 28% fewer datagrams.

## Rounds that wait for their answers

At full size a round took 90 ms with a 60 ms tick, even at 1,000 payments/s. A UDP probe without Voltra ([full-scale.md](full-scale.md)) gave two causes:
the machines' clocks differed by up to 100 ms, so aligned ticks were not aligned, and the tunnel added 15 to 45 ms. A round that runs just before its answers
arrive raises nothing and costs a second tick.

So a tick now only permits a round, which runs once enough of the batches that rose in the last round can rise again. Round numbers in the statuses, as a
barrier, were rejected without a trial: liars can send the number and withhold the support. Simulator, a private build with 128 validators and
104 / 73 / 5, a fifth silent, 300 payments/s, 50 ms ticks, p50 in ms. "+30" adds up to 30 ms to each datagram, and "skew" spreads the clocks over 40 ms.

| Round starts when | Longest interval | +30 | +40 | +60 | skew, +30 | Worldwide | Statuses/s, +60 |
|---|---|---|---|---|---|---|---|
| The tick comes (before) | | 616 | 713 | 745 | 616 | 1,173 | 1,673 |
| 33% can rise | 100 ms | 590 | 666 | 802 | 602 | 1,372 | 1,181 |
| 50% | 75 ms | 526 | 586 | 829 | 633 | 1,294 | 1,178 |
| 50% | 100 ms | 526 | 586 | 716 | 628 | 1,373 | 1,173 |
| **60%** | **100 ms** | 529 | 583 | 715 | 527 | 1,373 | 1,172 |
| 60% | 200 ms | 529 | 583 | 715 | 527 | 1,398 | 1,172 |
| 67% | 100 ms | 531 | 583 | 713 | 550 | 1,372 | 1,160 |

Without added delay nothing changes (405 ms). The best fixed tick for "+40" was 70 ms, at 637 ms.

- **Wrong guess: count lanes.** With any ready batch making its lane ready, nothing changed under skew (485 ms either way). In a full pipeline some batch of every lane is always ready.
- **Wrong guess: wait for all.** Waiting for 80% or all of the batches was far worse (762 and 1,319 ms for "skew, +30"), because validators then wait for each other's stragglers.
  Going on half a tick after the first ready batch removed the gain (675 ms for "+30").
- **Exactly half is not enough under skew.** Two groups of batches then take turns. Above half they merge, and the validators align without clocks.
- **It costs 200 ms on the worldwide geography,** where every wait times out, for half the statuses. We kept that, because the same behavior sheds load in a congested network.
  The limit of two ticks also bounds what faulty batchers gain from batches that rise once and stall.
- **The wait ends only at a tick** (bcfae69). Before, the first status of a queue could start an overdue round before the others were counted. The simulator showed no gain.
  The p50 of the two builds was 542 and 545 ms for "+30", 602 for "+40", 725 for "+60" and 540 for "skew, +30" in both, and 1,428 and 1,435 worldwide.
  The setup was not recorded, so these are not comparable with the table. It was not measured alone on real machines.

## Distant samples

The 200 ms above were most of the miss of the worldwide target. With five rounds (600 simulated validators, a fifth silent, 15,000 payments/s), p50 / p99 were
1,532 / 1,699 ms with the wait and 1,275 / 1,425 ms with a round in every tick. But the wait is also what sheds load in a congested network, and both look alike: every wait times out.

| Way to tell them apart | Verdict |
|---|---|
| A setting | The default would be wrong for one of them |
| Stop waiting after several timeouts | Doubles the statuses just when the network is congested |
| The shortest recent time per round | Needs load, and the wait itself rounds that time up to two ticks |
| **The round trip of leases** | Chosen. Every 16 s a validator asks its whole sample, also when idle. One quick answer from alpha of them marks the network as near for 5 minutes |

Liars cannot change the result: they are too few to keep a near sample under alpha, and at most half of a worldwide one is within 100 ms. Congestion that lasts over 5 minutes ends the shedding.
A lab network that switches from the continental geography to the worldwide one keeps waiting for that long, so run worldwide phases first.

## Sealing between ticks

In a relay group two hops take 55 to 75 ms, so a batch that is sealed at a tick waits 25 to 45 ms for its first round. Sealing 25 ms later gains 22 ms at the median ([broadcast.md](broadcast.md#relay-groups)).
The delay now follows from 75 ms for the broadcast, which gives the same at a tick of 50 ms.
A second timer in both hosts was not needed: a busy batcher gets a message every half millisecond, and a quiet one seals at the next tick, as before.

## Smaller changes

| Change | Gain by itself |
|---|---|
| Attestation requests wait for one tick in beta-2 and share datagrams | 858 requests/s take 411 datagrams/s at 2,000 validators (simulator) |
| A batcher holds a payment for up to 120 ms until its payer's previous one is packed | One payer at 2,000/s: p99 563 to 361 ms (simulator, 20 validators). Reordered payments had straddled the end of an epoch, where R5 needs a second entry. It costs where a batcher censors that payer on the worldwide geography: p99 1,558 to 2,366 ms with one seed, 1,474 to 1,692 with another. We kept it, because the first case needs no fault |
| The lane timeout is twice the median delay, not the mean plus four deviations | A batcher that delayed batches by 200 ms had inflated the timeout for all lanes. Not measured apart from a fix to the adversary |
