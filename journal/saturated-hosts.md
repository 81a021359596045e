# Saturated hosts

Code: `fastpath/adoption.go`, `snow/adoption.go`, `fastpath/relay.go`. This continues [lanes-in-a-congestion.md](lanes-in-a-congestion.md).
**The changes end the growth of the backlog, but the p99 of 2 s is still missed** ([KB23](bugs/kb23-congested-large-network.md)).

Figures are single runs of `voltra-lab simulate --reduced --checkout --faulty mixed --double-spend-percent 1 --seed 2`, unless stated: 256 validators with the load of 2,000,
1 million wallets, 15,000 payments/s, continental delays, 1,472-byte datagrams, and 6 cores for 8 validators. Seed 2 has one faulty batcher, and seed 3 has three, one of which floods.

## Problem

| 4 s of load | No faults | `mixed` |
|---|---|---|
| p50 / p99, ms | 1,799 / 5,175 | 2,353 / 5,197 |
| Median to the entry, the outcome, the attestations | 553, 935, 140 | 582, 1,440, 184 |
| Cores: all, datagrams, verification, event loop | 0.61, 0.18, 0.20, 0.16 | 0.65, 0.19, 0.19, 0.18 |
| Hosts of 32 whose median verification is over 2 s late | 6 | 4 |

*Wrong guess: liars cost much processor time.* They add 6%. They remove the slack: a round then needs 87% of the honest members, and more than 13% were seconds behind.
Verification is the largest thread, so a saturated host starves it first, and its backlog had no bound.

## Changes

| Change | Reason |
|---|---|
| A batch whose chain hash the adopt threshold of the sample has sent needs no verification (R21) | It bounds the backlog, and a slow host then does less work for each payment. It adds no event to the bound |
| Above 128 validators, verification runs at nice +5 | It is the only work that a host can shed, so the rounds go first |
| One verification job waits at a time | With a job for each batch, the empty jobs were seconds late, which counted as an overload |
| A lane that floods the statuses is paused | Its further batches got no votes, but cost shards, verifications and exceptions. One lane had 124 undecided batches |
| A full batch is never shortened to fit its datagrams | It then no longer counted as full, so a lane carried at most one batch a round. With five usable lanes, a frequent payer got no entry for 1 s. Inferred from a trace, and not measured by itself |

A reduced run had an adopt threshold of 52, from its 256 validators, where 2,000 have 99. That would have flattered the first change, so it now has 99.

## What each gains

These runs measured 3 or 4 s with a timeout of 3 or 4 s, so they give no p99. The unit costs fell [in between](processor-slack.md).

| Costs | Variant | p50, ms | Remark |
|---|---|---|---|
| Before | None | 2,353 | |
| | The lower priority, and a chain hash in every status | 2,141 | 95% of the validators hold a batch after 1,850 ms |
| | And adoption | 2,015 | After 620 ms; 13% of the batches are adopted. 853 of 45,267 payments exceed 3 s |
| | And paused lanes | 2,016 | 360 exceed 3 s. Statuses fall from 0.68 to 0.54 MB/s |
| Estimated | Those three | 1,543 | 341 exceed 3 s |
| | And the timeout of 320 ms | 1,533 | 203 |
| After | All, with verification at the normal priority | 1,652 | 88 |
| | **All** | 1,483 | 4 |

The counts vary widely, because a few frequent payers cause most of them: two nearly equal variants gave 205 and 429.

## Not kept

| Option | Result |
|---|---|
| Alpha 128 and beta 7, with the lock at 3, which also meets 2^-64 | 2,252 against 2,141 ms. Rounds stay at 160 ms. Beta 6 allows only alpha 134 |
| A round in every tick | 1,681 against 1,543 ms, with 33% more datagrams |
| A round timeout of always 320 ms | The last three rows above include it. It raised a window of the 38% cut to 2,057 ms, which fails that test |
| Sealing and relaying in the tick between two slow rounds | 1,671 against 1,543 ms: the entry comes 50 ms sooner, but 42% of the rounds time out |
| A chain hash in every status, for earlier adoption | 1,547 against 1,524 ms |
| No verification for 32 rounds after an adoption has overtaken one | 1,661 against 1,652 ms |

Not built: an early freeze for the lock budget. No traced lane used more than 393 of its 787 bytes, also in epochs of 6 s.

## What remains

- **A round takes 150 ms, and a payment about nine.** Most of a round is the datagram queue of the slowest machines. That leaves 500 ms for the tail, and any retry costs more.
- **A batch is verified about 20 ms after a round,** so its first vote comes a round late. A status could announce a received batch, but only about 60% of the validators have it by then.
- **Frequent payers are most of the tail.** When their sequencer is faulty or on the slowest host, a retry lets two lanes number their payments.
  The rivals then hold the coins for seconds ([KB350](bugs/kb350-second-entry-holds-a-coin.md)).
- **A till has three faulty gateways with probability 0.8%,** and then waits 5 s for others.
