# Counting statuses and tracking payments

Code: `internal/snow/inbox.go`, `group.go`, `count.go`, `readiness.go`, and `internal/finality/delta.go`.

## Problem

Counting was 16% of a real validator among 256, about 15 us a status, although the benchmark showed 3.3 us. The benchmark had warm caches and
one voter. A real validator gets a few statuses at a time, and each one touched every open batch: its state, its row of answers, a row of
pattern pointers and the pattern. The floor is to read the message once and update one byte per open batch, which is a few hundred nanoseconds.

**None of the figures below is from a real validator among 2,000.** They are from four shared Zen 5 cores:

| Method | Input | Caches |
|---|---|---|
| Simulator profile | 270 validators (sample of 144, beta set to 5), `mixed` with two flooding and two censoring batchers, 15,000 payments/s, 1% double spends, continental, 4,400-byte datagrams, one run | Shared by 270 replicas |
| Replay | The 55,945 statuses and all other calls that one voter got in that run, given to 30 voters in turn, 4 statuses at a time. The versions ran at the same time, three times | Partly cold |
| `BenchmarkTick` | Sample of 196, 8 lanes, no exceptions, 64 voters in turn. It includes the round. Three alternating runs | Partly cold |

## Statuses

Microseconds per status in the replay. Each row adds one change.

| Change | Counting | With the rounds | All of the voter |
|---|---|---|---|
| Before | 4.3, 4.4, 4.5 | 8.4, 8.5, 8.7 | 11.2, 11.4, 11.6 |
| 1. Queue statuses until a tally is read (one run, against 5.4 for the row above) | 4.0 | | |
| 2. Decode identical sections once; compact rows | 1.6, 1.6, 1.7 | 5.6, 5.8, 5.9 | 8.4, 8.5, 8.8 |
| 3. Step only the coins whose inputs changed; keep each batch's exceptions | 1.4, 1.6, 1.7 | 3.5, 3.7, 4.1 | 5.4, 5.8, 6.2 |

`BenchmarkTick` went from 2.1, 2.5 and 2.3 us to 0.81, 0.79 and 0.77. In the simulator, with the [limit for flooded lanes](status-size.md#flooded-lanes)
as well, counting went from 124 to 27 CPU-seconds, `Step` from 103 to 72 (half of which is finality), and `BuildStatus` from 17 to 7.

**1. Wrong guess: the queue is the whole fix.** With warm caches a status of this run still took 3.4 us, a quarter of it in decoding runs:
a flooded lane has about 40 in a section. The queue has a side effect. A status that arrives just before its batch is counted after it, and needs no deferred copy.

**2.** Members with the same runs, length and bound length form a group, whose runs are decoded and whose patterns are found once. A member never
joins a group that precedes its previous one, because the later of two claims with one confidence must win. A member's state per lane went from 34 to 10 bytes,
and its pattern from a pointer to a 2-byte index. Patterns without members are reused.

`IsStepReady` runs after every status while a round waits, which would undo the queue. A status adds at most one answer to any tally, so it now computes how
many are missing and returns false until that many have arrived. The result is the same at every status. Its gain was not measured by itself.

**3. Not expected: under a flood the rounds cost as much as the counting.** About 4,000 contested coins were open, and each round followed the pointers of all.
The simulator's fingerprint is the same with and without this change (25 validators, `mixed`, one flooder).

| Not built | Reason |
|---|---|
| A bitset of members for each batch and confidence | The loop over a group's members is about a sixth of what remains |
| Counting the inbox whenever a member repeats, instead of ordering the groups | Liars that send two statuses a tick would remove the gain |

## Payments

`BenchmarkPayment` takes payments from `AddBatch` to the release at their checkpoint: 8 million accounts, uniform payers and payees, a watch on every
20th payment, and caches flushed before each tick's batches, each round and each release. Nanoseconds a payment, in three simultaneous pairs:

| Rate | Version | Add | Decide | Release | Watches | Sum |
|---|---|---|---|---|---|---|
| 15,000/s | Before | 204-211 | 496-509 | 97-101 | 64-66 | 861, 872, 886 |
| | Flat deltas | 190-206 | 393-419 | 86-98 | 60-65 | 729, 763, 789 |
| 60,000/s | Before | 168-186 | 393-439 | 87-90 | 51-56 | 698, 717, 771 |
| | Flat deltas | 171-190 | 337-377 | 83-94 | 53-58 | 644, 679, 718 |

The path was already under 1 us here. A profile of a real validator among 48 had 1.7 us for it, with ten times the watches. The deltas are now 16 pointer-free bytes
in a table by account index, where they were a slot and a record with a pointer to the key. So the collector has two pointers fewer to follow for each payment, which the
benchmark does not show, and payees need no hash. What remains is about ten cache misses a payment, which overlap within a batch.

| Tried or considered | Result |
|---|---|
| `hashindex` at most half full instead of three quarters | No gain: 671 against 678 ns at 60,000/s |
| Skip the release's check of spent coins when the counts of final and applied payments agree | Not built. It gains at most 50 ns, and would make R5 depend on R10 |
| Delay the key lookup of a new watch. A watch takes 1.2 us to start | Not built. It would delay the answer about a coin that a checkpoint has spent |
