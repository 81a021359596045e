# Round pacing

**Problem.** With 2,000 real validators the p99 was 1.09 s with `mixed-basic`, 1.7 s with `mixed` and 7 s with a flooder. In the slow runs a validator still ran a round every 90 ms,
yet an entry needed six of them instead of five.

Figures are p50 / p99 in ms, from single runs. *Reduced* is the [reduced simulator](simulator.md#shared-machines) with `mixed`, seed 4, unless stated. *Trial* is 2,000 real validators
([full-scale.md](full-scale.md#fifth-attempt)). *Model* is a throw-away program of 100 lines with only the machines' queues, the shards and the voting rule. It runs in seconds, and gave 836 / 960 where real `mixed-basic` had 826 / 991.

## The cause

A build that logged each batch's seal, arrival and rises showed a median of 105 ms for each step with a silent fifth, although the queues were short. With 5 ms less process delay, the same run fell from 968 / 1,091 to 783 / 885.
So the rounds had two stable states.

A round needs 137 of about 157 honest members. If 96.5% of their answers arrive in time, nearly everyone rises. At 95%, some leave the batch behind, the next round lacks their answers,
and within three rounds nearly everyone has left it behind. The old rule started a round once 80% of the batches were ready, and so began that decay for the other 20% in every round.
The first step was the weakest, because decoding spreads a batch's arrival over 25 to 90 ms.

## Each change

| Change | Measurement |
|---|---|
| Wait for all batches, or for 35% of the spare answers; and the first vote at a majority | Reduced: 1,063 / 1,263 to 965 / 1,141 |
| Waiting for all batches, by itself | Model, with long queues: 914 / 1,090 to 883 / 1,044 |
| The first vote at a majority, by itself | Reduced: 957 / 1,127 to 931 / 1,125. Model, a silent fifth: 819 / 955 to 731 / 855. The lab's liars give their preferences, so it gains most against liars that do not |
| The share of spare answers: 15%, 35%, 55% | Trial: 962 / 1,212, 897 / 1,202, 820 / 1,009 |
| 75%, but at most 22 ms after the median batch is ready | Model, with one slow faulty lane: 981 / 1,362 with the share alone, and 838 / 973 with a limit of 25 ms. A validator with few honest members never gets that many answers |
| Tick of 60, 70, 80, 90 ms, at 35% | Trial: 905 / 1,112, 884 / 1,108, 897 / 1,202, 846 / 1,090. Below 85 ms the rounds followed the network, so the tick hardly matters. We chose 80, which 55% could keep up with |
| Rounds wait in a distant sample too | Model: 1,741 / 1,890 to 1,626 / 1,857, with half the statuses. Real, with all other changes: 2,069 / 2,957 to 1,723 / 2,070 in the trial, and 1,789 / 3,334 in the final run |

**Wrong guess: a shorter timeout bounds the damage.** A round that times out raises nothing and adds a status to the queue. In the model, 30 ms after the tick gave two rounds for every step (1,143 / 1,275 against 921 / 1,101).

**At a tick of 90 ms and without faulty batchers, the trial showed no gain:** 845 / 1,043 with the old rules and 846 / 1,090 with the new. The old rules were in their good state there.

## A hole: the early vote divided double spends

In the trial, 13 to 24 of about 1,200 conflicts fell to the checkpoint in five phases, against 4 with the old rules, and their p99 rose to 2.7 to 5.1 s. When one rival arrived a round later, validators that lacked it
voted for the first at 51%. Those that had both saw under 65%, and preferred the lower ID.

They now apply the same test with a margin of 8% of the sample (`isFarAhead`). Reduced, of 1,360 conflicts: 5 were not decided by rounds with the old rule, 11 with the early vote alone, and 0 with both.

**It still costs some splits.** With 200 validators, two faulty batchers and `losing-side`, the review found a p99 of 1.8 s at a 57% split, where alpha for the first vote gives 0.6 to 0.7 s. An even split with a lag of 200 ms took 1,344 against 764 ms
in one seed of three. The worst split, at 62%, fell from 2.3 to 5.6 s to 1.8 to 4.0 s ([safety-review.md](safety-review.md)). We kept the rule for its gain against liars that withhold their preferences.

## Fitted batches

A status and a shard that exceed 1,472 bytes cost 24 more datagrams per validator and round. Slower rounds make larger batches, so that too is a stable state.

| Change | Measurement |
|---|---|
| An excess of up to a quarter waits for the next batch | Reduced, seed 3, which has three bad lanes: 1,075 / 1,283 to 1,056 / 1,264, and 1,262 to 1,150 extra datagrams/s |
| The decision of a batch with exceptions is only a copy, once its last round was sent | Reduced, with the former and a tick of 80 ms: 391 to 150 extra datagrams/s. The review then found that it hid locks from account reads, and added a correction to the status |
| [Substitutes](lane-balance.md) for unbalanced lanes | Seed 3 with all three: 953 / 1,116, and 178 extra datagrams/s |

A new batcher also inherited its predecessor's marks, so its lane stayed empty for four more epochs. They are now cleared.

The lab's lying batchers now change epochs when an honest batcher would. That makes them slightly milder than in earlier runs.

## Checkpoints

In the trial, the median latency followed the epochs: 710 ms at the gateway, and 770 to 820 for payments in flight during an execution. The broadcasts before it did not show. All eight validators of a machine execute at once.
Each now waits for a random time of up to 450 ms. The simulator has no cost for processors, and shows only that this is harmless: 935 / 1,136 against 931 / 1,125. No real run has measured it by itself.
It delays the outcomes that only a checkpoint settles by as much.

A 600 ms stall of some machines took 3 s to drain, because every gateway retried in two lanes. A gateway now doubles its timeouts after a round without answers. That was not measured by itself.

## Not kept, or not built

| Option | Reason |
|---|---|
| Sealing when 40 answers are still missing, so that a slow batcher's shards catch the relays' round | Reduced: 953 / 1,153 against 963 / 1,149 |
| Sealing 65 ms before the tick | Model: 18 ms off the median, none off the p99 |
| Sealing 35, 50 or 65 ms after the round | Model: the p99 within about 30 ms either way |
| 12 shards to decode instead of 13 | Model: within 25 ms either way |
| Pacing a lane at twice the median lane | The default genesis cap is about that at peak load, and one busy payer needs it |
| Voting at first sight if nearly all shards have arrived | Faulty relays choose who sees that, so a faulty batcher could divide the votes of any double spend |
