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
systemd changes the owner of a directory that `node init` made as root, so a new owner or mode with the same inode and modification time is accepted.
The price: a `chown` to the same owner looks like a restore. That errs on the safe side and costs three checkpoints.

A directory of format 1 is trusted as it is. Its log's times could reveal a copy, but copying is a normal part of an upgrade.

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

## More disks lost than a quorum can spare

No automatic rule is safe: a validator without its votes is faulty, and one liar beside it exceeds f at n = 5. The first idea was to rebuild its
votes from the survivors' logs, but a clone of one survivor drops the locks that only the others have. Counting is enough instead. If only as many
validators return as the quorum lacks, every proposal needs the report of every survivor, and the returned ones are the f faulty validators of the
ordinary argument. With two of five erased under load, that kept 222 of 222 final payments, and a new one was final 0.4 s after the restart.
