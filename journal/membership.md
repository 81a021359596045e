# Changing the validators

**Problem.** The set was fixed at genesis, so every operator who left or leaked a key used up part of the faulty fifth for good. About 315 lines in 118 files assumed one set, and the restart rules count replies and reservations by validator index.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How the sets meet | Overlapping sets: from 2,000 to 1,999 already misses R8's vote threshold by two. A drain | The drain. The first design left epoch B+1 empty. That is unnecessary: only the old configuration must not vote in it, so plain voids keep their closing epoch |
| A seat that leaves | A vacant index, which counts as silent until a resize. A smaller n | A smaller n, so that no departure uses fault margin. Peer IDs are stable, and few indexes move |
| Where the switch lives | In both hosts. In one machine around the replica | `replica.Supervisor`, so the simulator tests the production code |
| Messages between configurations | A tag on every message, which costs a copy of each. A tag on those without an epoch | The second. The statuses, shards and votes have an epoch, and configuration 0 sends the same bytes as before |
| Parameters | Computed at the checkpoint: floating point, and 81 ms at 2,000. Carried by the proposal. A table | A table of 4,096 sizes, 300 kB, whose bound a test evaluates |
| Governance state in an image | In the manifest, which an archive stores for each checkpoint. In chunks | Chunks. An extract carries the operations instead of the state, because liars can change that in every epoch |
| The proofs of changes | In the snapshot, which needs one agreed certificate. Beside it | Files beside it. A validator verifies them ahead of its ledger, so it knows the present peers and can verify an image |
| New transport peers | Mutable tables in six goroutines. A new transport with the old sessions | The second, which leaves the packet path unchanged. It closes the streams, so it is deferred at a boundary |
| R13 for a newcomer | The normal path: three checkpoints without its vote, or a 10 s outage at n = 5 with one silent validator. The stalled path, as at the genesis | The second. With real processes, newcomers were ready 74 and 88 ms after they had the change |

For terminals, a configuration's hash covers a summary of about 135 bytes. By arithmetic, a year with 400 single replacements then takes one 77 kB certificate, 13 kB of new keys and 54 kB of summaries for old receipts. No SDK does that yet.

## What was wrong at first

- **Every voter could continue.** An image can pass the old configuration's stale test from leavers, liars and lagging validators, while its key has voted in the next one. So only a validator with all its live votes skips the test. Found on paper.
- **An observer could hide a rollback,** by catching up and then passing by lag. Hence the implied open test. Found on paper.
- **The leader dropped its replica before the job that broadcasts the certificate had ended.** With real processes, the others then logged the change 300 ms late. The ended replica's messages now still leave.
- **An observer never chose an image,** because it applied checkpoints before it knew its lag.

## Measurements

All are from the simulator, with continental delays, 1,472-byte datagrams and no processor costs.

| Change | Run | Before | After |
|---|---|---|---|
| The drain ends 400 ms after the grace period. Faulty batchers had extended it to 4 s | 5 to 10 to 5 validators with 10 replacements, a fifth lying, 30 payments/s for 190 s, seeds 1 to 3: p99 | 3,099, 2,999, 3,049 ms | 1,020, 1,166, 1,075 ms |
| The first long reservations are sent and saved five times as fast | 200 to 208 validators, 300 payments/s for 75 s: p99, and the maximum | 1,023, 1,754 ms | 605, 1,371 ms |
| The supervisor, without a change of validators | 20 and 140 validators with liars, 7 with random faults: p99 | 321, 413, 804 ms | 321, 412, 804 ms |

Before the first two changes, a run from 5 to 140 to 110 validators with a fifth lying and 10% double spends had no violation, with a p99 of 2.1 s. So had 198 seeds with up to 10 members and two or three random faults at each boundary.
At peak load a drain fails. With `--reduced` (2,000 validators, processor costs, 15,000 payments/s, no faults, one seed), the new key voted 79 s after its admission. Then about 97,000 payments took over 2 s and 223 timed out, and the worst 10 s had a p99 of 13.2 s.
Replacements had at first been exempt from the wait for a low load, so any seat could cause that. They now wait too, which delays the revocation of a leaked key.
A devnet that 583932b had written admitted a sixth validator, in one manual run.

## The memory of earlier changes (KB712)

A validator kept every configuration, and each replica left its upload flows in the scheduler. Reading old changes from their files would have made every lookup fallible, also inside the core.
The history now keeps the genesis and the last two changes whole, and of the others only the validators that differ. With 800 changes of one of 2,000 validators, the heap is 64 MiB instead of 349 MiB, nearly all of it certificates. Restoring an old configuration takes 0.6 ms, and the last result is cached.

## Open

A drain at peak load is slow. Keys no longer need one above 128 validators; see [key-handover.md](key-handover.md).
