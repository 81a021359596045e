# The check of the release of wire version 9

A model that wrote none of the code ran these checks, and its verdicts are model-labelled. They used real processes of commit 6805d710 unless another is named, on one machine whose load average was 20 to 300 on 32 cores.
They found two regressions, [a halt above 128 validators](bugs/kb1200-lagging-voters-wait-for-each-other.md) and [a gap that never filled](bugs/kb87-slow-gap-fill.md#it-returned-and-the-gap-never-filled). Both are fixed. They found no loss or wrong answer within the fault bound.

## Data of the releases

Each release's own binary set up five validators with two archives, 3,000 wallets and an image every six checkpoints, on loopback without faults.
For over 30 s, skewed payers offered up to 300 payments/s, or 100 for the three older releases. 5% had a rival, and 10% created an account. Three wallet files paid requests through the commands.
The validators were then stopped under that load, and the commands were killed.

| Release | Stop | Coins; those without a final answer | Wallet purchases; those killed | All ready after |
|---|---|---|---|---|
| 583932b | SIGTERM | 5,375; 30 | 221; 0 | 1.1 s |
| 583932b | SIGKILL | 5,580; 16 | 231; 2 | 1.0 s |
| 583932b | SIGKILL, one archive's validator 15 s earlier | 8,543; 532 | 345; 0 | 2.2 s |
| 583932b, to the final code at 48969301 | SIGTERM | 6,326; 23 | 246; 2 | 0.8 s |
| The same | SIGKILL | 6,444; 41 | 250; 2 | 1.0 s |
| 78884e1 | SIGKILL | 2,684; 15 | 276; 2 | 0.9 s |
| 8f14f22 | SIGKILL | 2,526; 14 | 266; 2 | 1.0 s |
| e5cc682 | SIGKILL | 2,409; 14 | 258; 3 | 0.7 s |

Every run passed these checks with the new binary. It passed the last three again after the archives had migrated, all validators were killed, and one disk was erased.

- Each coin had exactly one final payment, and no earlier answer changed.
- Each wallet file repeated all of its requests, got the same payment IDs, and was charged once. A payment that was signed before the upgrade became final, and an unfunded one blocked no later purchase.
- The stored receipt verified, and so did a new receipt of that payment.
- Every account had the balance and the sequence number that the outcomes imply, and they added up to the supply.
- Both archives exported the stored statement with the same bytes, and `statement verify` accepted it. A statement across the upgrade had every credit.
- All validators had the same root, and `checkpoint verify` accepted an image.

The committed tests had files of data directories 1, 2 and 6, archives 1 and 2, and wallets 1 to 3. Data directory 3, of 78884e1, was missing, and now has `TestDirectoryOfVersion3KeepsItsVoidsAndIsMigrated`.

## Programs of 583932b

One program for each SDK, and one script of commands and HTTP requests, made the calls of that release's manual. Each was built with both versions, and ran against new validators.
`apidiff`, the TypeScript declarations, both OpenAPI files and the metrics were compared too.

| Program | Built with the new version | Still built with 583932b |
|---|---|---|
| Go, 11 calls | Compiles unchanged, with the same results | The same results |
| TypeScript with `--strict`, 16 calls | Compiles unchanged, with the same results. `getAccount` after a payment takes 3 to 4 s | Receipts and lookups by ID end as unknown |
| Commands and HTTP | No JSON field is gone, but a request has `last_epoch`, so its payment has `min_sequence` and the reason `cancelled` | `receipt fetch`, `payment lookup` and `statement export` exit 5 |

The changelog had a step for each difference. It did not say that `UnconfirmedAccountError` is removed, so that an import of it fails.

## Reproductions of earlier bugs

These are scripts outside the repository, which show bugs of 78884e1 and 583932b on real processes.

All 17 scripts for hosts, links and libraries passed, ten of which fail at 583932b. So did 13 of 14 runs with restored disks, downtime and partitions.
In the other one, two of five disks are erased, and the network waits for a vouch, as [designed](../docs/operations.md#stale-disks).

Of 127 further cases, 92 passed unchanged; the nine that need the most cores ran at eb9bb2aa. A case whose setup no longer fitted was ported, with its trigger and its assertion.

| Cases | Cause of the failure | After the port |
|---|---|---|
| 1: overlapping outages of 130 validators, with erased disks | **A regression**, now fixed (KB1200) | A longer cut fails before the fix, and passes with it |
| 1: an archive fills a gap over a slow link | **A regression**, now fixed | Passes unchanged |
| 2: old disk images on 40% of the validators (KB1) | Open, and beyond the fault bound | |
| 4: a bare quorum of 6, or a changed owner after a crash (KB16) | Open halts, which one more validator or a vouch ends | |
| 1 each: KB30, KB85, KB86 | Open: a lagging disk in an upgrade from data directory 1, an early SIGHUP, and a hung FUSE server | |
| 1: keys that run twice on 40% (KB5) | `node init` now sets `transport.listen_address`, so the standby took the first process's port | Shows KB5, which is open and beyond the bound |
| 1: damage to the last fsync (KB4) | The same setting | **No verdict.** It missed its race in 25 attempts, as at 583932b |
| 3: a series of `payment sign` | A purchase cancels the previous one, as at 583932b | Pass with `--keep-signed` |
| 4: a wallet without a connection, or a new file | It asks for a confirmation | Pass with it |
| 1: an offline purchase after an abandoned one (KB10) | The wallet now declines to sign, which is the fix | |
| 2: a gateway hides a second payment | A wait now returns at the first payment | Pass with a watch |
| 2: an archive that has lost batches | They sign `voltra/history/1` | Pass with the operator's token |
| 2: false rows in a statement | The page is binary now | Replaced by flipping a bit in each of its 1,289 bytes: 1,287 exports exit 5, and 2 are unchanged |
| 1: a damaged wallet index | Its layout has changed | Passes |
| 1: dead HTTPS connections | The script edited the new `fencing.tls_*` keys instead of those of `api` | Passes |
| 5: faulty validators | They use internal packages that have moved | Pass |
| 1: a lowered cap on a full disk | See below | Passes |

**A load that had silently stopped.** The last case failed because the directory was already below its cap: it had 0.6 MB, where 583932b had 5 MB.
The script's payers send small amounts to new accounts, and the default minimum first deposit is now 1.00. So each payer soon waited for a declined payment for ever.
Nine further cases had passed with that load. They passed again at eb9bb2aa with `--min-first-deposit 0.01`.

40 of the cases for wallets, SDKs and statements passed again at 569e7ce9, with the ports.

## Files that users supply

Ten samples were written again in 232 ways in which editors and spreadsheets save or people type them: a list for `payment send`, a log of fares, a deny list, a till's token and its file, a read grant, a join request, a saved state, an operation and a file for `payment submit-batch`.
None was misread, and no command crashed. Byte order marks, UTF-16 and line ends gave the same result, except bare carriage returns in a log of fares, which are rejected.

- A log with a damaged `type` reports that fare as lost, with the cause `invalid`. The intact log still captures it, and denies nobody.
- A till whose file on the refund service is malformed gets 503, and the service logs the cause. Other tills are not affected.

## The tests on two cores

`go test -timeout 40m ./...` passed in a fresh clone, as a user without privileges, with empty build and test caches. It had two cores, which other work shared.

| Commit | Wall time | Processor time | Slowest packages |
|---|---|---|---|
| 6805d710 | 24 min 10 s | 42 min | `simulator` 976 s, `replica` 368 s, `cmd/voltra` 146 s |
| 07cec650 | 22 min 39 s | 41 min | `simulator` 929 s, `replica` 353 s, `cmd/voltra` 143 s |

The timeout applies to each package, so the slowest used 41% of it.

At a load average of 200 to 300, `TestStalledStreamsHoldOnlyWhatTheySent` failed once under the race detector. Its stalled streams expire after 10 s of real time, and it had needed longer, where it usually takes 0.8 s. It is unchanged.

**A mistake.** A renaming by pattern was merged without the tests of its packages. It made one variable of the simulator shadow another, and every simulation hung until the fix 19 minutes later.
