# Checkpoint agreement

Code: `internal/agreement` and `internal/checkpoint`. CPU figures are single runs of
`go test ./internal/checkpoint -run xx -bench . -benchtime 10x -cpu 1` on one core of a 32-core AMD EPYC at a load average
near 37, so they are noisy. Options marked *not built* were rejected by argument and have no measurement.

## View changes

**Problem.** Timers diverge in a partition and after restarts. With 5 validators and one dead, every live one is needed.
If a timeout raises the view in which a validator votes, one that ran alone for a minute (it reaches view 18) is useless
until the others catch up.

| Option | Result |
|---|---|
| Tendermint: all-to-all timeout votes | Not built: 4 million messages per view at n = 2,000 |
| A timeout raises the voting view; gossip pulls the others forward | Not built: gossip needs more than f validators ahead, so a smaller group stays out |
| Vote in any view up to one's own timer, with no proof | Not built: a faulty leader makes the validator that is ahead vote in view 18, which brings the problem back |
| Separate timer view and voting view; the latter rises only on a quorum certificate | Chosen |

Safety needs only that votes never go back in view, so a timeout need not end voting in the old view. The cost is a third
phase, view change, whose certificate (77 KB, 18 ms to verify) travels with every proposal after view 0. A slow leader can
also finish after its own timeout. In the script `timer_ran_ahead`, the validator at timer view 18 completes a quorum in
view 0. After all validators were isolated for up to 10 minutes, the checkpoint formed 1.02 to 1.25 s after the partition
healed (4 seeds, n = 5, one dead).

A view-change vote only claims a lock, and the leader pulls the proof from 4 claimants at a time. Sending each lock would be
1,600 times 77 KB. False claims delay a view by at most a third of its timeout.

## Retransmission

Resending on a timer at each validator was the first plan, and was not built: the normal wait for a proposal is close to any
useful interval, so the leader would receive thousands of duplicates. Instead the leader asks those whose answer is missing
after 100 ms + 0.1 ms per validator, and each answers with its vote or asks for the envelope or lock that it lacks. The same
request reaches validators whose timers are elsewhere. The script `lost_broadcasts` finishes in view 0 with every broadcast lost.

Simulator, n = 2,000, 400 silent, continental, 4,400-byte datagrams, 10,000 wallets, 500 payments/s, seed 1, the first five
checkpoints. Times are from the median report, taken with temporary log lines:

| Proposal built | Lock formed | Certificate formed | At the median validator | At the last | Requests by leaders |
|---|---|---|---|---|---|
| 50-101 ms | 134-196 ms | 214-284 ms | 265-339 ms | 327-674 ms | 0 |

The simulator charges 1 ms per job. The figures below add about 110 ms to that path: build, verify, and four quorum verifications.

## Size and CPU

1,600 reports, 8 lanes, 160 batches, 30,080 entries. A contested entry has an independent random level in every report, which is
the worst case.

| Contested entries | Equal sections stored once | And zstd | Build (leader) | Decode and recount | With signatures |
|---|---|---|---|---|---|
| 0 | 132 KB | 106 KB | 8 ms | 1.3 ms | 27 ms |
| 30 | 233 KB | 129 KB | 14 ms | 3.4 ms | 26 ms |
| 300 | 1,261 KB | 396 KB | 140 ms | 52 ms | 85 ms |
| 15,000 | 13.1 MB | 8.3 MB | 1,041 ms | 406 ms | 429 ms |

A certificate has 77 KB and takes 18 ms to verify. A checkpoint without conflicts therefore broadcasts 260 KB, within the budget,
and costs a follower about 63 ms. **That misses the budget of 15 ms.** It is 4,000 Ed25519 signatures at 15 us each, or 0.03 core
at 2 s epochs. Aggregate signatures would remove the two certificates' share; they were not tried.
Proposals and locks have since been [half-aggregated](checkpoint-traffic.md), which saves bytes and no processor time.

If a batch of signatures fails, each is verified alone: 57 ms for 1,201 votes with a fifth invalid. The senders are then ignored
for the rest of the checkpoint, so they can cause this once each. Bisection was not built: with a fifth invalid, almost every
subset of more than 10 fails.

## Choosing reports

**Problem.** A liar can report invented chains and dense exceptions of up to 410 KB, and can withhold the headers.

The leader takes every report whose cost (bytes added, with shared sections and chains divided among their reporters) is at most
twice the median plus 64 KB / f. The limit doubles every eighth of a view timeout while no valid proposal results. Beyond a quorum
an added report never makes an entry undetermined, so no search over subsets is needed. Without the limit,
`TestLiarsCannotEnlargeProposal` fails. A fixed limit was not built, because honest outliers can be needed for validity.

Reports stay encoded in memory. As a list of exceptions, the largest report would take 26 MB.

## Who gets a role

**Problem.** The design drew batchers "from the recent reporters". A leader chooses the reports, so a faulty one could omit honest
reporters and pass every role to liars, including the next leadership.

Candidates now come from a permutation seeded by the network ID and the epoch only. A role goes to the first reporter among
`candidateCount` candidates, or else to the last of them. Measured with `TestFaultyLeadersCannotKeepLeadership`: 200 validators, 40
of them faulty or dead, 90% of the others reporting, 2,000 checkpoints.

| Candidates | First leader is faulty, under this attack | First leader is dead, with a fifth dead |
|---|---|---|
| 1 (ignore reports) | 19.8% | 19.8% |
| 2 | 25.5% | 5.8% |
| **3** | **30.6%** | **1.8%** |
| 5 | 42.4% | 0.1% |
| All (the original design) | 100% | 0% |

Dead validators are the common fault and each costs a view timeout, so 3 was chosen. After three scheduled leaders, views rotate
over all validators. With 8 or fewer validators every one already has a lane, so no batcher is replaced or banned.

## Tests, and one wrong guess

30 source mutations were each caught: every R8 and R9 threshold moved by one, the median moved by one, and each rule of R4, R7, R9,
R11 and the report size limit removed.

The seeded network test runs each faulty validator twice with one key. I assumed that this covers attacks on the lock. It did not:
with the lock rule removed, all 240 seeds passed, because both copies still pulled and proposed the highest lock. Faulty nodes now
erase their locks on every tick, and that mutation gives two certificates in 30 of 240 seeds. The unmutated code passed 4,800 seeds
(n = 4 to 15), 4,661 of them with a view change. The slowest finished 5.0 s after the faults ended.

## Open problems

- Closed since: the genesis caps allowed honest reports beyond the 16 MiB of a broadcast. See [proposal-size.md](proposal-size.md).
- A validator serves at most 4 MiB/s of pulls. Faulty peers together can use that up. Votes are exempt, but repair by pull then slows.
