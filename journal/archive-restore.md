# Restoring a network from an archive

## Problem

After a loss of the data directories, an archive could hold the only copy of checkpoints, and nothing could return them ([KB192](bugs/kb192-recovery-ignores-archive.md)).
At the same time the snapshot gained a settled set, which the archive's rows of accounts cannot rebuild, so even its own restart needed a new source.

## Options

The first three were compared by reading the code, and were not built.

| Option | Verdict |
|---|---|
| Keep two bundles, and export an image of snapshot N-1 with a command | State sync takes only images at multiples of the interval, so every operator would import a file. Each checkpoint would have to store the whole settled set, or the archive would have to interpret it |
| Rows for each new part of the snapshot | Every change of the ledger would need a second implementation in the archive |
| A whole data directory inside the archive | It has no atomic write with the rows, and duplicates the accounts and the history |
| **A replay base** | Chosen. At each image interval the archive stores the image chunks that its rows cannot give, as opaque bytes. It keeps the bundles since then, each in the batch of its checkpoint's rows |

The result of a restore is an ordinary data directory, so the other validators catch up as from one surviving disk. The settled set was added after this code, and its storage needed no change.

A validator restores by itself, after 10 s without a checkpoint from its peers. With a command, operators could forget the step. An immediate restore would revive a discarded history
whenever an operator empties a data directory and keeps its archive ([KB126](bugs/kb126-archive-of-another-history.md)).

## Wrong guesses

- **The guard in the approvals could go.** It is still needed until the restore has run. It lost its exception for the last checkpoint, and now also covers an archive that has failed, which had counted as empty.
- **Vouching before the restore would only delay it.** On processes, the vouched validators stayed in `catching_up`: they counted as voters, and a voter needs f+1 answers before it takes an image. One with lost votes now needs one answer, as a stale one does.
- **That vouch would then still hold.** The restored checkpoints contain those validators' own votes, which marks their disks stale again (R13). That is right, so the procedure says to repeat the command.
- **An archive of format 2 could restore all that it holds.** Its last checkpoint has no proof ([argument](../docs/safety.md#restores-from-an-archive)). Dropping it automatically would be a silent loss, so `archive discard-unproven` exports its payments first.
  The remaining image is between the intervals. State sync tries such an image once, and only without another offer, because a liar can hold one that nobody else has.
- **The approvals would guard the archive until the restore.** The [review](review-vetoes-clocks-restore.md) showed two gaps. Without the mark of lost votes, the validator resumed before the restore (KB422).
  The start now waits for the archive, which also makes a vouch ineffective. A stale mark at that moment was not needed, since the restore sets it. The command `vouch` cannot decide this, because peers can still supply the checkpoints.
  And only a replica answered requests (KB423), so the host now answers whenever none runs. The cost is that a validator with an archive votes only once that has opened or failed.

## Measurements

Real processes with the default timing and datagram size, on loopback and three cores that other jobs shared; one run each. Wallets paid in a closed loop until all validators were killed.
All data directories were then erased, and a script followed the procedure. Times count from the start of the validators.
Each run then verified the receipt and the header's supply for every payment that had been final up to the restored checkpoint, exported the payee's statement, and got a verified refusal for rivals of the oldest and the newest payment.
These runs preceded the settled set, and have payments of version 1.

| Validators, wallets, payments/s | Archive | Restore itself | Restored | All caught up | New payment final | Receipts | Final after the restored checkpoint |
|---|---|---|---|---|---|---|---|
| 5, 1,000, 249 | 139 checkpoints | 0.09 s | 10 s | 34 s | 39 s | 53,611 | 735 |
| 5, 40 million, 1,483 | 140 checkpoints | 7.4 s | 24 s | 137 s | 144 s | 325,938 | 2,073 |
| 20, 1,000, 245 | 11, with an image interval of 8 | 0.07 s | 10 s | 34 s | 39 s | 3,942 | 749 |
| The same | The image is copied as a file | 0.09 s | 10 s | 12 s | 18 s | 4,001 | 750 |
| 5, 1,000, 244 | Of the released binary; its last checkpoint is discarded | 0.06 s | 20 s | 49 s | 54 s | 3,150 | 708, of which the command exported 400 |
| 5, 1,000, 228 | Of the released binary, upgraded 6 checkpoints before the loss | 0.10 s | 10 s | 39 s | 44 s | 4,653 | 740 |

The payments of the last column are the loss that no archive can prevent, and all were within two epochs. Most of the time is in existing limits: 22 s until one answer shows that a log is pruned, and 8 MiB/s from the image's single holder.

| `BenchmarkPeakLoad`, 40 million wallets, three runs side by side | Before | After |
|---|---|---|
| CPU for a payment, µs | 18.9, 20.7, 23.2 | 19.8, 18.8, 17.6 |
| Disk for a payment, bytes | 131, 129, 128 | 144, 139, 145 |
| Restart, s | 7.1, 3.0, 3.3 | 7.3, 2.7, 7.7 |

The added bytes are the bundles, which are pruned. The restart times follow the machine's load, which hides the cost of the replay. The cost of storing a full settled set was not measured.

## Limits

- A validator serves a peer at most 16 GiB / n, so a large network copies the image as a file. No restore with over 20 validators was run.
- Restored validators know only the outcomes after the image, as after a state sync. A second signature of a request that was settled before it is not paid, and stays `pending`.

## Tests

`TestNetworkRestoresFromAnArchive` runs the procedure on processes, with a ranged payment too. `archive/restore_test.go` covers each position in the interval, a crash at every write, altered rows and another history.

| Changed test | Reason |
|---|---|
| `TestRecoveryDoesNotReplaceArchivedCheckpoints` | It required a recovery with an archive that is one checkpoint ahead, which was the bug. The archive must now be level |
| `TestDiagnosisNamesAnArchiveThatIsAheadOfAStalledNetwork` | `archive_ahead` is gone. `TestDiagnosisNamesAnArchiveThatBlocksARecovery` replaces it |
| `TestApprovalCountsForOneProposal` | Its proposals had epoch 0, which no real one has. They now have the closing epoch |
| The small chain of the archive's tests | It has an image interval of 4 and ranged payments, so every restart in those tests replays from a base with a settled set |

## A hung archive disk

The fix of KB422 made every start wait until the archive had opened. `TestRootValidatorExitsWhileTheFUSEServerOfItsArchiveHangs` then found that a validator with a hung archive disk never voted.
The invariant is that a fault of the archive stops only the archive. A start without a vouch now waits for `StalledNetworkTimeout`, and then treats the archive as failed.
A recovery with lost votes still gets no approval from it. The cost is that an archive which opens more slowly does not guard against undetected rollbacks of over a fifth.

## An archive on a validator that the genesis lacks

A scenario on real processes found a loss. On its empty data directory, that validator waited for its admission at peers that were back at the genesis, because it read the archive's changes only after its start.
It had no API, so all others showed the same checkpoint 0, and the vouch restarted the chain. It now reads those changes first.
The others accept its sessions only once they have the changes too, so a stale validator without new checkpoints asks `transport.join_urls`, as an isolated one does.
