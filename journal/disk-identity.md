# Telling an old disk from a long downtime

Code: `internal/storage/seal.go`, `internal/replica/reservation.go`. Figures are from real processes on one shared machine, with five
validators on the loopback interface, unless they say otherwise.

## Problem

The stale test saw only how far a disk was behind. That failed in both directions.

- Too lenient: two of five directories restored from `cp -a` copies that were 1 s old reversed 34 of 34 final payments, with no liar.
  Four erased ones restarted the chain from the genesis.
- Too strict: a validator that was down for 10 s was stale. If another stopped 2 s after its return, the network waited for an operator.

## Detecting a copy locally

| Option | Verdict |
|---|---|
| Inode number | ext4 reuses it after `rm -r`, and `cp` over the old files keeps it |
| Birth time | Survives `chown`, but `cp` over the old files keeps it too, and the test machine's file system reports none |
| Device number | Changes across reboots |
| Change time of the write-ahead log | Moves with every write, so it cannot be stored |
| **Inode and change time of a file that is never written again** | Chosen. Each start makes a new one, so a copy from an earlier start fails even by name |

Two gaps needed a rule each. `rsync` skips the unchanged seal, so the log files are checked for a change time after their modification time.
systemd changes the owner of a directory that `node init` made as root, so a new owner or mode needs a rule too.
A `chown` to the same owner looks like a restore. That errs on the safe side and costs three checkpoints.

### A restore that chown follows

The first rule accepted any new owner with the same inode and modification time, and so also a restore over the old files that `chown` followed.

| Option | Verdict |
|---|---|
| Birth time after the modification time | Finds a recreated seal, but a backup of the running validator has the present seal, and `cp` overwrites it in place |
| Every `chown` of a used directory is stale | Safe, but the manual promised otherwise |
| A new seal for each checkpoint | Five more fsyncs each time, and a window remains. Not built |
| **A new seal at a clean stop, and the birth time** | Chosen. That seal exists only while nothing is written, so any restore of it recreates the file. After a crash, `chown` is stale |

The first test of the birth time survived its mutation, because the file system had not reused the inode.

### Format 1

It was trusted as it was, on the guess that copying is a normal part of an upgrade. But a restored backup could then reverse payments once more.
The birth time adds nothing here, because it is never after the change time. A copy that keeps modification times has a log whose change time is after
its newest write. A copy with new times has no file from before its newest checkpoint, whereas the original has its metadata and unused log slots.
`chown` cannot be told from a restore over the old files, so it is stale.

Five validators of each release were killed, one got a backup and `chown`, and all started the new binary in place. Only that one was stale, and the next payment was final.

## Letting an intact disk vote

With copies detected, the obvious step is to trust every sealed disk. That gives up the protection against disk images, which the lag gave.

| Option | Verdict |
|---|---|
| A mark for a clean shutdown | An image of a stopped validator has it too, and a crash lacks it |
| Use the slack of the quorums | At n = 5 two quorums share three validators, but the report thresholds of R8 have none, and n = 6 has none at all |
| Look for the validator among the signers of later certificates | A leader takes the first quorum, so a distant voter is in none |
| Peers remember its last status | Nothing forces a status to arrive before a checkpoint vote counts, and a restart of all forgets it |
| Reservations with the sample alone | Two sets of alpha share 78 of 196 members, which is far from 2^-64, and a stalled network has no alpha |
| A reservation for many checkpoints | Cheap, but an image from inside the window passes, and a downtime shorter than it is not covered |
| **A reservation per checkpoint with a quorum** | Chosen where the sample is the whole network. It adds 2(n-1) messages per checkpoint, and an idle validator sends 2.5n statuses a second. At 2,000 it would add 2,000 messages a second to 3,250 |

The first version had no signatures. A liar could then claim any reservation, so up to f claims had to be outwaited, and after 10 s six old disks
of ten could outvote two current ones that the test by lag would have believed. With a signature, one reply is a proof. It also
catches an image that is one checkpoint old, which the lag never did.

An image download used to set the stale mark. It runs only after the stale test, so the mark added nothing, and it made an intact disk stale after a long downtime.

| Case | Before | After |
|---|---|---|
| Two restored, one crashed early, all restart | 34 of 34 reversed | 0 of 35; the network waits |
| Four erased | A second chain | 0 of 253 reversed; the network waits |
| One down for 10 s, another stops 2 s after its return | Waits for an operator | Final after 9.0 s, in both runs |
| One down for 10 s, another erased meanwhile | Waits for an operator | Final after 0.4 and 0.7 s |
| Operators stop 5 s apart and upgrade from format 1 | | Final 2.1 s after the start |
| Simulator, 16 random faults in 30 s, n = 5 | 14 of 200 seeds wait | 0 of 100, and 0 of 100 with liars |

## Above 128 validators

There a downtime of two checkpoints still made a disk stale. The budget was about 10 datagrams a second at 2,000 validators.
An image of a running validator and the disk of a crashed one have the same bytes, so only the others' memory can tell them apart.

| Option | Verdict |
|---|---|
| Acks of the sample inside statuses, free of datagrams | A restart at a bare quorum hears 118 of 196 members, and 59 that did not ack plus 39 faulty ones are 98. An adversary that knows the sample silences the rest |
| Reserve only when left out of recent proposals | A leader takes the first quorum, so a slow validator would pay 2,000 datagrams a second, most of all under overload |
| The leader lists the absent validators in its proposal, and a listed one must reserve before it votes again | Sound, and it would cover every crash. It needs a new proposal format, a presence message, and a bound on a faulty leader that lists everybody. Not built |
| A mark outside the disk, in shared memory | Covers only a killed process, which its supervisor restarts within a checkpoint anyway |
| A mark for a clean stop alone | An image of a stopped validator has it too |
| **That mark, with a reservation at each start that lasts n/8 checkpoints** | Chosen. A later start is a later reservation, which unmasks the image. The end of the reservation covers a long outage after a crash |

What remains stale is a crash with a downtime between two checkpoints and the end of its reservation, at most 9 minutes at 2,000 validators.

Three details were wrong in the first design. A start that never finished its stale test could stop cleanly, and so turn an image of a running validator into a complete disk.
Two starts in a stalled network reserve the same epochs, so a reservation needs the start time to differ. And a stale validator that reserved at once could stay below a reservation that it had lost.
The write-ahead log could not hold these reservations, because one record for a far epoch keeps its segment from being reused.

Simulator, 160 validators, continental, 20 payments/s for 45 s, one seed. Ten validators stop for 10 s, and 63 others crash 2 s after their return, which leaves a bare quorum:

| | Final of 881 | p99 |
|---|---|---|
| Before | 249; none until the 63 return | infinite |
| After | 879; two passed the 15 s timeout | 12.4 s |

Reservations and acks took 4.7 datagrams a second in a run of that network with the ten stops. The bound is 8 while checkpoints take 2 s.

## More disks lost than a quorum can spare

No automatic rule is safe: a validator without its votes is faulty, and one liar beside it exceeds f at n = 5. The first idea was to rebuild its
votes from the survivors' logs, but a clone of one survivor drops the locks that only the others have. Counting is enough instead. If only as many
validators return as the quorum lacks, every proposal needs the report of every survivor, and the returned ones are the f faulty validators of the
ordinary argument. With two of five erased under load, that kept 222 of 222 final payments, and a new one was final 0.4 s after the restart.
