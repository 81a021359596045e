# An independent check of faults and of the upgrade

All tests and judgements here are model-labelled, by a model that wrote none of the code. They ran on real processes of commit 962cca1, with 583932b as the control.
All shared 7 cores with other work, at a load average of 50 to 280 on 32 cores. So the latencies say little about the product.

It found [KB520](bugs/kb520-catch-up-on-busy-processors.md), a regression, and [KB521](bugs/kb521-forgotten-duplicate.md).

## Scenarios at their default rate

These have 10 validators, 300 payments/s, the continental geography, 1,472-byte datagrams and seed 1. Three to seven ran at once, beside the other tests. That was a mistake: the cores had no idle time, and a run took up to 8 minutes.

| Scenario | Failed promises | Cause |
|---|---|---|
| `clocks`, `corrupt-disks`, `erased-during-outage`, `twin` | None | |
| `archive` | **`archive`**, `progress`, `latency`, `overload` | KB520: a validator voted after 97 s, and its archive had a gap of 39 checkpoints. The control voted after 8 s, and missed only one window's p99, with 2.8 s |
| `state-sync` | `progress`, `latency`, `overload` | KB520: 14 checkpoints were replayed in 57 s. The processors were saturated too |
| `archive-small-cap` | `progress`; `latency` in one window, 3.6 s | KB521, for `progress` |
| `sales` | `latency`, 29 s | Status 429 after the restart of all. The control failed alike, with 24 s |
| `handover`, `liars-and-disks` | `latency` in one window, 2.5 s and 4.2 s | Probably the machine; no control |
| `liars` | `latency`, 167 s; `overload` | Probably saturation, from the first window on; no control |
| `erased-beyond-quorum`, `restored-beyond-quorum`, `random` | `progress`, `progress-of-rivals`, `latency`, `overload`; in `random` also `recovery` | Probably saturation: the backlog of the outage never drained |

`restored-beyond-quorum` ran again beside its control, at a load of 50. The control failed `latency` with 2.3 s, and 962cca1 failed `overload` with 1.2 s. They recovered in 4.1 s and 3.8 s, and used up to 137 and 202 MiB.

With the fix of KB520, at 2d42d73, `archive`, `state-sync`, `sales`, `handover` and `liars-and-disks` ran together once, and all passed. The load was lower then, at about 110.

## Scenarios at 100 payments/s

To separate faults of the logic from saturation, the last four of the table and 35 others ran once with `--rate 100`. **That is no pass of `--long`.**
38 passed. `erased-beyond-quorum` failed `latency` in the first window after the recovery, with 2.55 s, and had no control.

`spam-lanes`, `sustained-lanes`, `spam-processors`, `sustained-processors`, `saturation-*` and `large-*` did not run.

## The upgrade from 583932b

Five validators with two archives, 30,000 wallets, no added delay and an image every four checkpoints took 100 payments/s from the recorder for 100 s. After 40 s they stopped during a burst of 125 further payments with 25 pairs of rivals, and 4 s later the new binary started.

| Stop | All ready after | Payments of the burst without an outcome at the stop | Recorded payments | Failed promises |
|---|---|---|---|---|
| SIGTERM | 1.7 s | 12 | 10,481 | `latency`, before the upgrade |
| SIGKILL | 0.9 s | 18 | 10,998 | `latency`, before the upgrade |
| SIGTERM, with one archive at checkpoint 2, and pruned logs | 6.5 s | 10 | 10,998 | `latency`, before the upgrade |
| SIGKILL, with one disk erased, and pruned logs | 10.0 s | 14 | 10,482 | `latency`, before the upgrade |

In the second and third run, the recorder sent payments of version 2, which became final only after the upgrade. The others used a build of it that sends none, and missed only the first window, with 2.4 s and 2.3 s.

In all four runs:

- No outcome changed, and each payer of the burst had exactly one final payment.
- An unfunded, a cancelled and an expired payment stayed refused, for the commands of both releases. The unfunded payer had been credited meanwhile.
- An earlier receipt, signed payment, request, secret and wallet file worked. So did an earlier wallet and till on the new validators. An earlier verifier rejects a new receipt, as the changelog says.
- An earlier statement was exported again with the same bytes, and both archives proved one across the upgrade.
- An erased validator caught up afterwards, and all had the same root. In the last two runs, the new binary also installed an image of the earlier release.

## The restore from an archive

Each of those networks then lost all data directories, and three also one archive. The documented steps took 14 to 15 s until the vouch, and 6 s after it. The shop's balance, the refusals, the receipt and the statement were unchanged, and the lost archive filled again. A repeated request showed KB521.

A fifth network lost its data directories before the upgrade. Its archives reported `archive_failed`, as [documented](../docs/reference/recovery.md#a-restore-that-does-not-finish). The script then vouched all the same, and the network stayed at checkpoint 0 without confirming a payment.
A sixth ran `archive discard-unproven` first, and was ready after 25 s. Its statement had all 100 final payments of the burst. Two of its checks failed by errors of the script: the recorder had ended before the restart, and outcomes were expected from attestors that had only an image.
Another attempt was stopped at its start, because the script lacked a flag.

## Reproductions of earlier bugs

All seven scripts for faults of a host passed. The one for the MTU had become weaker: `payment sign` cancels the previous payment, so its burst consisted of refusals. A copy with `--keep-signed` passed too.

Eleven of twelve runs with restored disks, downtime and partitions passed. In the other one, two of five disks are erased, and the network waits for a vouch, as [designed](../docs/operations.md#stale-disks). 583932b does the same.

## All scenarios at 1cda8516

`voltra-lab promises --long --parallel 7` ran once on 32 cores, beside a few builds and unit tests. It was interrupted after 19 minutes, with 55 of its 57 scenarios checked.
`saturation-10` had then been auditing for 86 s, and has no result.

52 scenarios passed, among them `archive-small-cap` and `sustained-processors`, which had failed at fe0911c. No safety promise failed. Three scenarios failed `latency`, the first two because of [KB350](bugs/kb350-second-entry-holds-a-coin.md) and [KB690](bugs/kb690-late-validators-of-an-outage.md), as far as later runs show:

| Scenario | Windows with a p99 above 2 s |
|---|---|
| `liars-and-disks` | One, with 3.7 s |
| `random` | Four |
| `spam-processors` | One, with 2.007 s |

At 93d2d6c8, `large-liars` passed three runs of three on 32 idle cores with AVX2, with worst windows of 1.18 to 1.22 s, so it is no longer expected to fail.
In the exempt window, with 39% lying or down, the p99 was 2.4, 3.0 and 12.4 s, against 3.5 to 5.3 s at 5feebc5f.
