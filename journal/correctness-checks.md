# Checks of the fixes since 78884e1

Each bug has its own entry. This one has the runs that cover several. All testers and reviewers were models, and wrote none of the code that they checked.

## Cost

`voltra-lab bench --validators 20 --wallets 100000 --rate 5000 --seconds 15`: real processes on 32 idle cores, no faults, continental delays, 1,472-byte datagrams, three alternating runs of each pair.

| Commit | p50, ms | p99, ms | Cores per validator | Log sync, ms |
|---|---|---|---|---|
| 78884e1 | 277, 279, 278 | 326, 324, 323 | 0.363, 0.358, 0.334 | 1.1, 1.3, 1.1 |
| 2bc9183 (wire version 6) | 283, 282, 279 | 326, 327, 326 | 0.371, 0.389, 0.382 | 1.8, 1.8, 1.8 |
| 78884e1 | 278, 279, 276 | 324, 323, 319 | 0.355, 0.371, 0.341 | 1.2, 1.2, 1.1 |
| d37f235 (wire version 7) | 281, 283, 279 | 325, 325, 327 | 0.382, 0.372, 0.380 | 1.8, 1.7, 1.8 |
| 78884e1 | 278, 277, 275 | 323, 320, 322 | 0.349, 0.340, 0.330 | 1.1, 1.1, 1.0 |
| 26c9257 (wire version 8) | 280, 279, 279 | 325, 325, 326 | 0.369, 0.347, 0.381 | 1.7, 1.6, 1.8 |

Nothing was measured with 2,000 validator processes.

## Runs of the combined fixes

One run each, on a shared machine. [KB90](bugs/kb90-loosened-tests.md#runs) has the runs of all scenarios.

| Commit | Run | Result |
|---|---|---|
| bc77b02 | The reproductions of the bugs that 78884e1 had fixed | 18 pass, one of them with `--keep-signed` added (KB10). With two of five disks erased the network waits, as at 78884e1 |
| aee9f68 | 39 of the testers' cases of the worst bugs | 38 pass. The upgrade with a lagging disk waits (KB30) |
| ec8a73d | 20 scenarios, among them `random`, `liars`, `sales` and those with lost disks | 19 pass, and `archive-small-cap` fails as then expected (KB12) |
| 4731357 | 17 checks of clients' records under faults, with 5, 10 and 130 validators | No loss or wrong balance. Three were aborted, and one liar stopped the checkpoints ([KB134](bugs/kb134-private-provisional-batches.md)) |
| bdf0235, 7e5b802 | 11 such checks, with 97,880 payments and voids, and with upgrades after SIGKILL from 78884e1 (5 and 10 validators) and 4731357 (10 and 130) | No loss, double spend or old read. The 130 validators had little load |
| bb1542e to d014ede | All 127 cases of the bugs that were known at 78884e1 | 113 pass. Ten show open bugs: KB1 (2), KB5, KB10, KB16 (4), KB85 and KB86. Three sign a series without `--keep-signed`. The setup of KB4's case no longer works |
| 3fafb12 | Copies of KB4's and KB8's cases, and of two of those three, adapted to the fixes; the reproductions of the first row | The copies pass; the same result as in the first row |
| c669790 | 15 checks of records with 4 to 16 validators and 308,000 payments and voids, and further ones with 130 | No loss. Two had old reads, with over a fifth vouched for or lying. Another run stalled, because its quorum needed a liar |
| c669790 | 56 upgrades from four releases, 288 interrupted migrations, 103 interrupted recoveries, 268 power losses of wallets | No find |
| 958a2cb | Six scenarios on busy cores | `random` fails `latency` ([KB213](bugs/kb213-paced-checkpoints.md)) |
| 7775e5e | Three checks of records, with upgrades after SIGKILL from 78884e1 (10 validators) and c669790 (10 and 130), without liars | No violation in 11,941 payments and voids |
| 0532034 | The reproductions of the first row | The same result |
| b74c55a | Checks of records with 5 to 130 validators, also with liars | No violation of safety. They found KB231 and KB232. Two windows of 10 validators had a p99 of 2.3 and 2.8 s, probably through the tester's retries at paused gateways |
| b74c55a to 82f849e | 70 upgrades from three releases, 14 of them with 130 validators; 79 recoveries | One upgrade failed through an error of its checker. Two recoveries waited (KB16, KB30) |
| b74c55a | `go test ./...` on 2 cores without root | One test failed on a documented 429, and now repeats its request |
| Up to 64bd7cd | 55 runs of 40 scenarios, on a busy machine | `state-sync`, `kill-during-image`, `erased-during-outage` and `liars-and-disks` failed `latency` with 2.4 to 3.0 s, the first three during fsyncs of 0.2 to 0.4 s. The first passed again, and the others on a tmpfs |
| dd4443f to 26c9257 | All 127 cases of the bugs that were known at 78884e1 | 112 pass. Eleven show open bugs: KB1 (2), KB5, KB10, KB16 (4), KB30, KB85 and KB86. The three series pass with `--keep-signed`, and KB4's case has no setup |
| d9bfa79 | The reproductions of the first row, with three cases of restored disks | 19 pass. With two of five disks erased the network waits |
| d9bfa79 | Four checks of records with 10 validators (102,340 payments and voids), and two with 130 (7,241), with liars, power loss, partitions and vouches | No violation. With liars among 130, the checker allows a refusal 15 s, after one had taken 6.2 s at b74c55a under censoring leaders, as the promises permit |
| d9bfa79 | Ten upgrades from 78884e1, e5cc682 and c669790, after SIGTERM and SIGKILL, four of them with 130 validators | All pass |
| 72435d7 | Twelve audited records with 5 to 130 validators and 5.5 million exchanges, with liars, power loss, clock steps and recoveries | No loss or contradiction. Two failed liveness on saturated cores (see the leads), and one had two windows with a p99 over 2 s. Two more runs of 130 stalled before their audit (KB15, [KB256](bugs/kb256-state-sync-discards-vouch.md)) |
| 72435d7 | 76 runs of random upgrades from three releases, moves, lost disks and archive restores, three of them with 130 validators | 73 pass. Two waited as documented. One lost payments after four of five disks were lost and three vouched for; that fits the documented exception, but was not traced |
| 72435d7 | Wallets under kills, disk errors and liars, with about 5,000 paid requests; 30 power losses with 28,267 requests; 2,771 random commands | No double charge. The commands showed KB263 and KB264 |
| 73b8c6b | 42 audited records with 10 and 130 validators and 420,000 payments and voids, with liars, power loss, vouches and upgrades from 78884e1 | No loss or contradiction. Six failed liveness through [KB295](bugs/kb295-lock-delays-recovery.md) or KB29. With 130, one failed liveness, probably on saturated cores, and one was aborted on them |
| 73b8c6b | 42 runs of upgrades from three releases, moves, vouches and restores, with up to 10 validators; six upgrades of wallets | One waited (KB30). The tester's aimed cases found KB292 to KB294 |
| 73b8c6b | 10,998 payments of shops under 49 faults, also with the clients of 78884e1 | No wrong outcome. Two waits missed a second payment, under the condition of KB48. Aimed cases found KB280 to KB284, KB290 and KB291 |
| 73b8c6b | `go test ./...` on 2 cores without root | Passes in 13 minutes |
| After 64233f3 | The 39 cases of wallets and gateways among those known at 78884e1 | 36 pass. One shows KB85, and two sign a series without `--keep-signed` |

The independent tests of the fixes found regressions in every area, among them undetected restores, lost payments in a recovery, a void of a funded payment and a double charge. The entries of the bugs have them.

## Gaps in the tests

Reviewers compared each replaced test with its original, and two rejected changes were undone. These gaps remain:

- `TestOneClientHoldsBoundedMemory` has no bound for one connection.
- The network tests of `cmd/voltra` repeat a 429 or 503 for up to 10 s, because shared cores cause those. A reviewer rejected a limit of 90 s, which hid an outage of 20 s.
- The reproduction of KB112 offsets the clock of a process, which also stops its receiver. So it shows no recovery, and no real suspend was run.
- The fixes of KB142 to KB145, KB155 to KB158, KB160, KB165, KB183, KB184, KB224 and KB230, and the later ones of KB17 and KB29, have tests but no run of real processes.

## Leads

These come from reading, or from one tester's observation.

- Private batches just under the limit of KB134 failed up to a fifth of the reads before the fix of [KB1445](bugs/kb1445-private-batches.md). Its worst case right after a restart of all validators was not reached.
- Private entries during an outage of 38 of 130 validators delayed 3 of 20 payments beyond 2 s.
- After minutes of 70% loss or of slow disks, the view is about 20, so absent leaders could delay checkpoints as in KB210. The diagnosis calls that loss `outbound_udp_blocked`.
- One-way links in a ring block the checkpoints, although each validator hears a quorum.
- A report in a cosigned epoch is no proof of a rollback, although a cosigner sends none.
- A `Sign` beside a `Send` can put the latter behind an abandoned payment until the next purchase. A new wallet file with one gateway signs nothing after one 503.
- A liar could submit a just expired probe whose coin an offline `Sign` reuses.
- `vouch --accept-lost-votes` on only empty directories starts the chain again.
- On saturated cores, two recoveries took 30.4 and 31.0 s.
- The Go SDK does not compile for 32-bit processors, as at 78884e1.
- Keys and other new files are created with a hard link, which FAT lacks.
- `TestIdleConnectionRetainsLittleOfALargeResponse` failed once, because its baseline was 27 KB instead of 46 KB, probably through memory of an earlier test. It now discards its first measurement.
