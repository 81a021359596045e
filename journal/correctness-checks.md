# Checks of the fixes of wire version 6

Each bug has its own entry. This one has the runs that cover several. All testers and reviewers were models, and wrote none of the code that they checked.

## Cost

`voltra-lab bench --validators 20 --wallets 100000 --rate 5000 --seconds 15`: real processes on 32 idle cores, no faults, continental delays, 1,472-byte datagrams, three alternating runs.

| Commit | p50, ms | p99, ms | Cores per validator | Log sync, ms |
|---|---|---|---|---|
| 78884e1 | 277, 279, 278 | 326, 324, 323 | 0.363, 0.358, 0.334 | 1.1, 1.3, 1.1 |
| 2bc9183 | 283, 282, 279 | 326, 327, 326 | 0.371, 0.389, 0.382 | 1.8, 1.8, 1.8 |

Nothing was measured with 2,000 validators.

## Runs of the combined fixes

One run each, on a shared machine. [KB90](kb90-loosened-tests.md#runs) has the runs of all scenarios, of which none was clean.

| Commit | Run | Result |
|---|---|---|
| bc77b02 | The reproductions of the bugs that 78884e1 had fixed | 18 pass, one of them with `--keep-signed` added (KB10). With two of five disks erased the network waits, as at 78884e1 |
| aee9f68 | 39 of the testers' cases of the worst bugs | 38 pass. The upgrade with a lagging disk waits (KB30) |
| ec8a73d | 20 scenarios, among them `random`, `liars`, `sales` and those with lost disks | 19 pass, and `archive-small-cap` fails as expected (KB12) |

The independent tests of the fixes found regressions in every area, among them two undetected restores, a void of a funded payment and a double charge. The entries of the bugs have them.

## Replaced tests

A reviewer compared each replaced test with its original. These gaps remain:

- `TestEachModeSendsItsLies/equivocate` asserts the union of two runs, so a lie can be missing from one.

## Leads

These come from reading, or from one observation. None is reproduced.

- An account read at a bare quorum of 130 validators got no answer for 20 s.
- A restored wallet file that first signs offline skips the check of KB9, and `Sign` acts as offline if every proxy answers 429 without a code.
