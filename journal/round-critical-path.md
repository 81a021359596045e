# The critical path of a large network's round

Code: `fastpath/rounds.go` (`finishRound`), `fastpath/relay.go` (`sealAheadOfRound`), `snow/preference.go` (`countReceivers`). This continues [saturated-hosts.md](saturated-hosts.md).

Figures are single runs of `voltra-lab simulate --reduced --checkout --faulty mixed --double-spend-percent 1`: 256 validators with the load of 2,000, 1 million wallets, 15,000 payments/s,
continental delays, 1,472-byte datagrams and the costs of AVX2. No unit cost was changed. A temporary trace timed each batch at each validator.

## Problem

| Seed 2, ms after the seal, median validator | Checkouts | Wallets trust their gateways | And no processor costs |
|---|---|---|---|
| A relay has its shard, and sends it | 98, 153 | 90, 131 | 68, 92 |
| The batch is decoded, and verified | 271, 289 | 238, 259 | 169, 170 |
| First vote | 571 | 506 | 333 |
| Decision | 1,162 | 1,027 | 702 |
| A round | 149 | 122 | 88 |

**Wrong guess: the datagram queues make the rounds long.** Without processor costs the same queues give 88 ms. The loop made a round's payments final, signed and scanned the gateway's tables before the status left,
on all validators of a host at once, and a round waits for the slow hosts. And the shards arrive with the answers, so about half of the validators verified a batch just after a round. That cost all of them a whole one.

## Changes

| Change | Gain by itself |
|---|---|
| A status names the batches that are received and not verified. They count toward the first vote of an entry without a known rival | Seed 2: p50 from 1,546 to 1,457 ms |
| A round sends its status first, and decides when its own copy arrives. That costs a second fsync | Rounds from 151 to 128 ms, and p50 from 1,457 to 1,402. Shorter rounds lost part of the first gain again |
| A batcher seals a third of a tick before its round. Its shards had left behind its statuses, and half of the relays got them after their round | Seed 4: p50 from 1,443 to 1,425 ms, and p99 from 2,030 to 1,892. Without tills and proofs, 906 to 887 |

The second change first applied at any load. With 130 processes on one disk at 1,000 payments/s, the mean fsync then was 8 to 14 ms, against 8 to 10. It now needs 2,000 undecided entries.

| Not kept | Reason |
|---|---|
| Counting a received batch as a preference for contested entries too | Not built. Both rivals would have nearly all preferences, so validators would vote for different ones |
| Ignoring batches that only others hold, for the first vote | 880 against 886 ms without tills, and it is what keeps the votes on a double spend together |
| Waiting for 35% of the spare answers instead of 75% | 876 against 881 ms |
| Relaying without waiting for a round | Not built. It doubles the datagrams of statuses, for at most 40 ms |
| A vote at first sight | Received batches give the same round, and it [splits double spends](interim-steps.md#results) |

## Results

With these changes and [batch certificates](../docs/safety.md#batch-certificates), 5 s of warm-up and 3 or 4 s of load:

| Seed | Faulty batchers | p50 / p99, ms | Round, ms | Slowest of about 75 double spends, ms |
|---|---|---|---|---|
| 1 | None | 1,297 / 1,674 | 113 | 1,866 |
| 2 | One | 1,316 / 1,762 | 111 | 1,526 |
| 2, with IFMA | Two | 1,229 / 1,442 | 101 | 1,318 |
| 3 | Three, with a flooder | 1,343 / 1,757 | 120 | **6,948** |
| 5 | A flooder | 1,294 / 1,811 | 110 | 1,801 |
| 6 | A flooder | 1,423 / **2,070** | 119 | **6,192** |

A validator takes 0.50 to 0.56 core, or 0.42 with IFMA. **The targets of 600 ms, 1 s, 0.38 and 0.25 core are missed.**

## Roofline

A payment takes about 200 ms between its terminal, gateway and batcher, 7.5 rounds (half of one until the seal, two for the shards and five for the votes), and 165 ms for its certificate.
So 600 ms needs rounds of about 30 ms, and the links alone take 35. With the 88 ms of these machines' queues the floor is about 1,000 ms.

- **A status and a shard stop sharing a datagram at rounds of about 95 ms.** Beyond that, 800 to 1,000 more datagrams a second keep the rounds at 110 ms. Without tills and proofs the network stays below that point, at 887 / 1,122 ms.
- **Processor time** is signatures 0.14, datagrams 0.10, the loop 0.19 and the log, indexes and collector 0.06 core. In the replica's profile, counting statuses is 30%, adding batches 17% and finality 10%, all of it cache misses and bit decoding. None was made cheaper.

## The collapse on real machines

2,000 real validators with AVX2 collapsed with these changes, although the table above predicted a p99 near 2 s. Their records show rounds of 160 to 205 ms, 160,000 undecided entries and statuses of 1.6 kB.
The mean receive delay was over 120 ms on 13% of the hosts, and over 600 ms on 5%. The lanes were uneven, also without liars: two or three had 512 to 4,600 entries in an epoch in which another had 45,000.
The records have no counts of paused lanes or of the lock budget, so **the first cause is not established.**

`--validators 208 --seed 2 --slowdown 2.2 --warm-up 2s --seconds 7 --timeout 3s` gives a similar state, with four faulty batchers. One run each:

| Variant | Final in time, of 105,905 | Most undecided entries | Largest sampled status, bytes | Rises without lock budget |
|---|---|---|---|---|
| Before | 42,206 | 39,887 | 1,746 | 663 |
| No pause of flooded lanes | Stopped early | 59,200 | 1,449 | 440,000 |
| **A batcher waits while 12 full batches are undecided** | 52,159 | 35,724 | 1,106 | 4 |
| The same with 8 | 49,662 | 22,471 | 594 | 0 |

The window bounds the undecided entries of an epoch's honest lanes at 49,000 with the default caps. It does not end the congestion. With 8 it already holds lanes back at the usual slowdown, which raised the p99 of seed 3 from 2.6 to 2.9 s. With 12 and 5 s of warm-up, seeds 3 and 4 had 1,338 / 1,737 and 1,386 / 2,142 ms.
When a decision takes T seconds, above 1.2, a lane carries at most 1.2/T of its rate. No real host has run the window.

- *Wrong guess: honest lanes are paused as flooded.* The simulator paused only faulty ones, and is much worse without the pause. The uneven lanes of the real run stay unexplained.
- **A retry now waits at least eight rounds,** because a gateway with 7.5 payments a second learns a longer delay only after seconds. In the simulator that changed the duplicates from 11.2% to 10.5%, and the p99 from 2.6 to 2.8 s, so I reverted it.
  That was wrong: on [512 real validators](full-scale.md), together with the fixes of slow views, the duplicates fell from 18% to 3%. It is back.
- Those runs of seed 3 had 3 s of warm-up. A reduced gateway now learns its timeout as slowly as one of 2,000. In the table of results it learned 7.8 times faster, and it still finds faulty lanes sooner, so those figures are optimistic.
