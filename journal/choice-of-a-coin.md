# Who chooses the coin of a ranged payment

## Problem

A ranged payment signs no sequence number, so a validator must choose one. Two choices of one coin for different payments make rivals, which costs a decision.
Two coins for one request are worse: the second entry is decided, never applies, and holds its coin until the checkpoint.

## Design

| Question | Choice | Rejected, by argument |
|---|---|---|
| Who chooses | The batcher, after the payer's run of live entries | The gateway: two gateways of one payer would choose the same coin within a broadcast |
| A request that the run settles, also by replacement | It gets that entry's coin, so a retry joins it and another signature waits | The next coin, which would be held |
| An exact and a ranged payment in one queue | The exact one first, because the ranged one can move | Arrival order, which refuses a valid payment |
| Funds of pending payments at a gateway | Not reserved. The loser is declined once the winner is final | Reservations: the order is unknown, and several gateways need the late decline anyway |
| Priority | Each counts as following its payer's pending payments | By its coin: all of a flood would have the priority of the first |
| An entry that only the batchers hold | It holds no coin | A faulty batcher could block a payer with an abandoned payment |

## The ordinary payment

Seven real validators on loopback shared 4 cores of a busy machine, with 30,000 wallets and no faults. Each run had 2,000 payments/s of different payers for 10 s, open loop,
until the attested answer. The three rows ran alternately, six times, and every payment was final.

| Validators and payments | p50, ms | p99, ms | CPU seconds |
|---|---|---|---|
| 583932b, exact | 195 to 202 | 224 to 239 | 11.8 to 17.3 |
| This design, exact | 196 to 200 | 226 to 234, and once 418 | 12.2 to 14.1 |
| This design, ranged | 196 to 207 | 228 to 250 | 12.4 to 18.5 |

The medians of the CPU time are 12.3, 13.4 and 14.1 s, but other load varied it by more than that. In virtual time both kinds take the same ticks, with 5 and 130 replicas.

## A busy payer

The first version kept the routing of exact payments. It passed every scenario with up to ten payments, and on 7 real validators one payer at 200/s over all gateways
had a p50 and p99 of 194 and 222 ms, against 187 and 218 for exact payments (one run of 80 s, both at once, loopback, 4 shared cores). Under faults it collapsed: a retry goes to two lanes, so three batchers
numbered at once, up to a third of the coins had rivals, and the delayed payments caused the next retries.

The table has the p99 of one payer at 200 payments/s for 30 s. The 10 replicas and 8 lanes ran in virtual time, with ticks of 50 ms and forwards and shards delayed by one tick.
A percentage is the share that was declined. Each figure is one seed, except the ranges. `TestBusyPayerStaysFastUnderFaults` keeps four such cases.

| Each row adds to the previous one | 5% loss | Home batcher censors half of the gateways | It crashes | Delays of 1 to 3 ticks | 10% loss of forwards and shards, 4 seeds | The same with those delays |
|---|---|---|---|---|---|---|
| Exact payments, for comparison | 0.85 s | 2.85 s | 0.8 s | 0.45 s | 1.25 to 1.6 s | 1.75 to 4.05 s, 6 seeds |
| Ranged, with the same routing | 5% | 3% | 5% | 18% | | |
| One sequencer | 0.45 s | 0.45 s | 5.6 s | 11% | | |
| One successor, the same for all gateways | 0.45 s | 0.45 s | 0.4 s | 5% | | |
| R18 tolerates a gap at the start of an epoch | | | | | 0.5 s to 4% | 14 and 15% |
| Forwards to a sequencer repeat; only a payer's first payment counts as overdue | | | | | 0.3 to 2.25 s | 3.15 to 21 s, 6 seeds |
| A sequencer gets two timeouts | 0.25 s | 0.8 s | 0.7 s | 0.4 s | 0.3 to 1.85 s | 0.45 to 3.25 s, and once 13.8 s |

The last column is [KB350](bugs/kb350-second-entry-holds-a-coin.md). The sequencer follows from the entries, so it costs no message and no state, and one lookup for a payer without recent payments.
A number in the forward, like a ballot, would order any number of lanes, but the superseded batcher would never see it.

## Wrong guesses

- That R18 needs no tolerance of gaps, because a retry repairs an opposed entry. A lane's first batch of an epoch overtakes its last of the previous one. Validators that oppose an entry do not list it,
  so they then disagree about the next coin. Without the check, the column of delays had a p99 of 0.4 s.
- That the batcher can avoid this by waiting for a lock on its last entry before it changes the epoch. That added 100 ms to the p99 without faults, and 4% were still declined.
- That a batcher should drop a payment whose coin is contested, instead of numbering it again at once. The last column stayed at 0.45 to 14 s.
- That any entry at the previous coin is a predecessor. One in a later epoch, or of the same request, cannot apply first, and a faulty batcher could renew such an entry in each epoch.
  `TestReplayGuardOpposesEntriesThatCannotApply` alternated the epochs of a run, and so accepted one. Its runs now have each predecessor in no later epoch, and `TestReplayGuardNeedsAPredecessorThatCanApplyFirst` has the other order.
