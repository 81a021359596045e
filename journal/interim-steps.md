# Interim steps

Code: `fastpath/interim.go`, `gateway/new_entries.go`.

## Problem

With 5 and 20 validators at 1,000 payments/s the p50 was 265 and 273 ms, against targets of 163 and 180. The answers to a status arrived after 15 to 30 ms, and then waited for a tick of 50 ms.

| Floor by calculation, continental, ms | 5 validators | 20 |
|---|---|---|
| The terminal's round trip | 40 | 40 |
| Forward and batch | 22 | 40 |
| Three exchanges with alpha members, each with an fsync | 48 | 72 |
| Attestations | 10 | 10 |
| Sum | 120 | 162 |

## Options

| Option | Verdict |
|---|---|
| A tick of 10 ms | Not built. About twenty timeouts count ticks, and gateways scan all their payments in each |
| A timer for the next status | Not built. If the budget is empty, statuses arrive every millisecond anyway |
| **A step at the end of each iteration of the event loop, which counts as no tick** | Built. Its statuses share the budget of 2,450 a second with the rounds, which leaves room up to 61 validators |
| A vote at first sight in the home lane | Built, and off: `simulate --vote-in-home-lane` |

A batcher seals when a forward arrives, at most every 25 ms, because a batch costs at least 20 ms of its lane's budget. A gateway asks the attestors when the entry appears.
A step waits until the previous status has left, so a slow disk gets no more syncs than it can do.

## Results

`voltra-lab simulate --validators N --rate 1000 --seconds 4 --warm-up 2s`, continental, 1,472-byte datagrams, no faults, p50 / p99 in ms:

| Variant | 5 validators | 20 | Datagrams/s with 20 |
|---|---|---|---|
| Fixed rounds | 251 / 282 | 265 / 320 | 826 |
| **Interim steps** | 139 / 172 | 174 / 218 | About 2,750 |
| And a vote in the home lane | 121 / 152 | 151 / 198 | 2,751 |

The [benchmarks](../docs/reference/benchmarks.md#comparison-on-one-machine) have the figures of real processes. **The price is processor time,** about twice as much at this load, and an fsync every 4 to 8 ms. `timing.fixed_rounds` takes the other side.

**The vote in the home lane makes double spends slower.** With 20 validators, `losing-side`, 15% double spends, a lag of 200 ms, seven splits from 20% to 80% and four seeds, the highest p99 of the conflicts was 671 ms with fixed rounds and 648 ms with interim steps.
With that vote, 6 of the 28 runs had 1.8 to 3.2 s. A home batcher then gets binding votes from whichever minority it chooses.

## What the tests found

| Finding | Change | Effect by itself |
|---|---|---|
| The failure detector took two statuses for two rounds. At the start of a load it suspected the members that lacked the first batch, and stalled the rounds | An interim status has a flag | A busy payer under reordering: from 4.95 s to under 2 s |
| Full links have short queues again once the steps stop, so they restarted | A queue delay of the links stops them for five epochs | Three goodput tests passed again, apart from one seed |
| While rounds time out, a batch in each tick only adds headers | Those rounds seal one batch each | Worst 10 s of a ramp beyond the links, mean of 10 seeds: 2,798 to 3,183 final payments. Fixed rounds had 2,835 |
| **The parity copy of a small batch shared the datagram of its shard,** so it had never repaired a loss | The copy joins the next status | 10 validators, 400/s, 10 seeds: the highest p99 under a flood of requests fell from 478 to 222 ms |
| Every status of a liar caused a step (found by the review) | Steps have a budget too | Not measured |

**Wrong guess:** I blamed that p99 on pulls that wait while later batches are verified. Removing that wait changed nothing there.

## Changed tests

Four tests act between two rounds, and now select fixed rounds. `TestLyingModes` does so only for its check that terminals see `contested` first: most conflicts are now settled before the rivals reach the shops.

`TestRangedPaymentLeavesAnExactOneItsCoin` is weaker by that. An exact payment keeps its coin only if it reaches the batcher before a ranged one of its payer is sealed. That window was up to a tick, and is now up to half of one, or none in an idle lane. The exact payment is then refused.
