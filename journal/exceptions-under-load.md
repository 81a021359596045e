# Exceptions under load

Code: `internal/snow/pattern.go`, `count.go`, `announce.go` and `repetition.go`, and `internal/hashindex`.

## Problem

At 15,000 checkouts/s with a fifth lying, [512 and 2,000 real validators congested](full-scale.md#a-smaller-network-for-the-collapse). Counting statuses took 16% and 23% of a validator's processor time,
much of it in page faults for new patterns. Among 2,000, finding the last lock of each lane took 5.5% more. A status had 860 bytes among 512, and 1.6 kB among 2,000.

*Reduced* below is this command, with continental delays and 1,472-byte datagrams. Each figure is one run.

```sh
voltra-lab simulate --reduced --checkout --faulty mixed --double-spend-percent 1 --seed 1 --timeout 4s --convergence-timeout 3s
```

## Where the exceptions come from

**Wrong guess: second entries of ranged payments.** A private build classified one validator's exceptions in a reduced run with `--slowdown 2.2 --warm-up 6s --seconds 6`, which congests.
These are the ranges in nine statuses of 520 to 830 bytes:

| Kind | Listed in a status |
|---|---|
| Losing rivals | 256 to 342 |
| Winning rivals whose confidence differs from their batch's | 51 to 174 |
| Other entries that lag | 0 to 41 |
| Entries that R18 has suspended | 0 to 5 |
| Opposed entries and spent coins | 0 |

So they are the double spends, and no rule of ranged payments had to change. The real runs agree: their contested coins are about as many as their double spends.
Flooding liars add about 3,000 separate entries to each voter, but hardly any exception. Only 2% of the exceptions' bytes repeated a claim for the third time or later.

## Counting

The *replay* gives the 25,000 statuses and the other calls of one voter in that run to 24 voters in turn. The three versions ran at once on a busy machine, and sent identical statuses.
The last column is the simulator's own profile, in which each of 256 voters finds its caches cold.

| Each row adds one change | Replay: counting, ms | Replay: all of the voter, ms | Simulator: counting, s |
|---|---|---|---|
| Before | 572 | 714 | 146 |
| Exceptions in reused arrays without pointers, a decoder without branches, a count of each batch's locked entries | 378 | 501 | 99 |
| A known claim is recognized by its bits, and runs are decoded by a table | 281 | 399 | 82 |

Only 6% of the claims with exceptions are now decoded. Among 512 real validators, counting then took 5.7%, but in a network that other changes had also made faster.

**Wrong guess: decoding and allocation are the whole cost.** The first change gained a third, and nothing in `BenchmarkCongestedRound` with few exceptions.
What remains is 1.2 million updates of one member's answer about one batch, which every round needs.

The simulator's fingerprint changed, because a member's passes over closed batches no longer count toward its limit for a tick. Without that limit, both versions have one fingerprint.

| Tried or considered | Result |
|---|---|
| A length before each batch's exceptions, to skip them | Not built. It adds 3 to 8 bits to a batch, and the code is prefix-free already |
| A hash to find the group of a section | No measurable gain; removed |
| A version number instead of unchanged exceptions | Not built. A receiver that gets the batch late has missed every list, and a restart could reuse a number |
| A digest instead of the losers | Not built. It changes R3, and saves bytes only while all validators know the same rivals |
| Batchers put payments from other home lanes first, so that the losers are adjacent | Not built. By calculation it saves 2 of 12 bits once gateways avoid a lane |

## Indexes

A payment is absent from about ten hash tables, and enters five. With linear probing, a lookup of an absent key often left the prefetched cache line.
A table now has a control byte for each slot, and the slices beside it double and keep their memory between epochs.

| | Before | After |
|---|---|---|
| `BenchmarkAbsentKeys`, ns, three alternating runs | 257, 280, 232 | 235, 179, 217 |
| The same with only the controls prefetched before an insertion | | 285, 270, 257 |
| Simulator: `Voter.AddBatch` with R18, s | 56 | 45 |
| Simulator: lookups, insertions and prefetches, s | 57 | 46 |

## Datagrams

A round should cost one datagram for each subscriber: the status and a shard. In a reduced run with `--warm-up 5s --seconds 4`, it cost 1.38.

**Wrong guess: the relay often has two shards.** Holding one back gained nothing, and added latency:

| Variant, of an earlier commit | Extra datagrams/s | p50 / p99, ms |
|---|---|---|
| Before | 753 | 1,264 / 1,591 |
| The newer shard waits for the next round | 760 | 1,337 / 1,659 |
| The older one waits for up to three rounds | 692 | 1,315 / 1,752 |

A log of 16 relays then showed that two thirds of the extra datagrams followed a single shard of the usual size. Batchers fitted their batch to an ordinary status, and each fourth one is a refresh with 60 to 100 bytes more.
The size of the copies was also an estimate, which left out the received chains and let the last copy overflow. A status is now measured, and a batch fits beside the latest refresh. The two were not measured singly.

| | Before | After |
|---|---|---|
| Extra datagrams of a round with one fitted shard, in a refresh / otherwise | 0.16 / 0.07 | 0.04 / 0.005 |
| Those with two shards / with a large one | 0.11 / 0.02 | 0.09 / 0.03 |
| Extra datagrams/s of a validator | 690 | 409 |
| All its datagrams/s | 3,202 | 3,012 |
| Mean round, ms | 110 | 106 |
| p50 / p99, ms | 1,221 / 1,570 | 1,233 / 1,536 |

With seed 2, the extra datagrams fell from 862 to 569, and the p99 from 1,708 to 1,550 ms. **It gains nothing when three lanes are faulty,** because the others overflow anyway.
Seed 3 has those, one with a flooder. These are its runs at 14,800, 14,900, 15,000 and 15,100 payments/s:

| | Before | After |
|---|---|---|
| Extra datagrams/s | 1,002, 1,133, 1,008, 1,075 | 969, 1,158, 999, 916 |
| p99, ms | 1,688, 1,761, 1,755, 1,825 | 1,625, 1,698, 1,915, 1,733 |
| Without an outcome in 4 s, of about 61,000 | 60, 133, 0, 10 | 0, 74, 17, 2 |

By calculation it also gains little with rounds of 80 ms, whose shards leave enough space. No real run has measured it by itself.

## A status in one datagram

An undecided batch was repeated for 20 rounds, so a backlog made the statuses larger even if nothing changed. Beyond one datagram, claims that were sent twice now take turns.
A status can still exceed a datagram with claims that have changed: omitting those would slow the rounds that end the backlog.

With 40 validators, 8,000 payments/s, 8% double spends, `losing-side` and 30% paused for 2 s, one seed reached that size.
Its largest status fell from 1,574 to 1,367 bytes, and the statuses' datagrams from 1,605 to 1,469 a second, with the same p99 of 3.3 s.

## Open

- With three faulty lanes, the shards of the other five need a second datagram in most rounds.
- Shards are twice the payments' bytes, because 13 of a lane's 24 members must suffice.
- The simulator's costs for status bytes were measured before these changes.
- A suspended entry is checked again in each of 16 rounds. That took about 4% in the collapse of 2,000 validators.
- Worldwide, a round takes two ticks, and batchers and relays wait for it. Sealing and relaying in each tick was not built. By calculation it saves 95 ms, for twice the batches and their certificates.
