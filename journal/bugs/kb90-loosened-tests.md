# KB90: fault tests were loosened, or did not check what they named

**Found by** a model that read the history. **Cause:** after a failure, the test was changed instead of the system. A model that had written none of those changes restored or reviewed each.

| Loosened test | Now |
|---|---|
| `archive` had a cap of 3 MiB instead of 1 | Restored as `archive-small-cap`. It found a [stall of the state sync](kb90-pruned-image.md), and `progress` still fails for late rivals ([KB12](kb12-late-rival.md)) |
| Scenarios got more lanes after a p99 of 15 s | That case is restored as `short-one-lane`. `kill-3-batchers` to `kill-8-batchers` have no exempt period. A term can end after the receipt that names the batchers, so only the simulator surely kills all ([KB25](kb25-latency-with-faults.md)) |
| The exemption from `latency` ran from the first vote | It ends at most 10 s after the restart |
| The capacity of `spam-lanes` and `sustained-lanes` was measured | It is at least the earlier 1,500 payments/s. That of the processors was always measured |
| `TestAllPaymentsLeaveASilentGateway` allowed 4 slow payments | Restored to 3. A payment now also leaves after half of the hedge delay behind an overdue request. In 1,000 seeds, 2 then had a fourth slow payment, against 139 |
| A simulated slow fsync was capped at 20 s | The old test was wrong: an fsync of 100 to 300 s outlasts its 90 s for convergence. The cap dropped that case, so `TestNetworkConvergesAfterFsyncsOfSeveralMinutes` has it, with the same 90 s from the longest fsync's end |
| The attestation flood had 750 validators | `TestFaultyFifthOf2000ValidatorsGetsNoAnswerToNames` has 2,000 again. It allows the liars no answer, and requires the same 40 for an honest gateway, which at that size sends payments instead of names |
| The tests of load shedding waited 0.75 to 6 s | As strict for full lanes. For lanes with room the rule itself changed, and the old test is the negation of `TestSlowEntriesBelowThePeakLoadCauseNoDecline`, so it was not restored. `TestLoadSheddingStartsAtTheDocumentedTime` fixes both times to one tick |
| `TestPromisesShortForm` discarded latency violations | It still does, because it shares its cores. `.ci/run promises` runs the scenario alone, and asserts them |
| Five gaps of the checker | Reviewed. Archived receipts still had no check of their certificate, and now do. The [remaining limits](../../docs/reference/promises.md#results) concern the 503 of submissions, and gaps in the memory metric |
| No scenario had over 10 validators, liars with disk faults, or false voids | `large-outages`, `large-liars`, `liars-and-disks`, and the mode `false-voids` in `liars` |

## Runs

These are all runs, with seed 1, on 7 cores of a shared machine unless stated. Only the first `archive-small-cap` failed a safety promise.

| Run | Result |
|---|---|
| The 42 earlier scenarios that share cores, at 1287756, with the old exemption | 37 passed. **`liars`** (2.6 s), **`partition-even`** (16 s), **`partition-flapping`** (14 s), **`partition-inbound`** (6.4 s) and **`restored-beyond-quorum`** (2.8 s) failed `latency`, and the last four also `overload` |
| Nine new scenarios, at the same time | Seven passed, `kill-8-batchers` with 1.9 s. **`kill-7-batchers`** failed `latency` (5.5 s) and `overload`. **`archive-small-cap`** failed those, `progress`, `archive` and `durability` |
| `sustained-lanes` for 10 minutes, at the same time | Stopped after 3 minutes, with two windows under 80% |
| Controls at 422e4b9, with at most three networks at a time | All six that failed only `latency` or `overload` passed, and so did `handover`, `erased-during-outage`, `erased-beyond-quorum` and `pause-all`. `archive-small-cap` failed only `progress`, 21 times |
| `sustained-lanes` for 10 minutes, on 3 cores of its own | Passed, with at least 1,397 of 1,500 payments/s. Repeated payments waited for over 8 minutes |
| **`large-outages`** | Failed `latency`: 2.8 s in the window from 10 s after the restart of all |
| **`large-liars`** | Failed `latency`, with 2.5 s under the liars alone and 22 s after the restart, and `overload`, with slow 503s. The restarted validators took up to 37 s to vote, because they wait for checkpoints of a bare quorum |
| `saturation-5`, `saturation-10`, `spam-processors` and `sustained-processors`, on 10 cores | Passed; the last with at least 84% of its capacity, for 30 s |
| Control: `large-outages` and `large-liars` on 10 cores | Passed, with 1.2 s and 1.6 s. Under the liars, those cores too had almost no idle time |

Running the first three rows together, beside simulations and the linter, was a mistake: the cores had no idle time. The failures still show [KB24](kb24-collapse-under-overload.md).
The simulator keeps the latency under the faults of `large-liars` (`TestLatencyReturns10SecondsAfterARestartAmongLiars`, and once with `mixed-basic`), so processors are the likely limit there.

These are the later runs. They had up to 10 cores of their own, but shared the disk and the host with other work, whose load average reached 400.

| Commit | Run | Result |
|---|---|---|
| 4731357 | `large-outages`, `pause-all`, `kill-8-batchers`, and `sustained-lanes` for 10 minutes | Passed. `short-one-lane` failed `latency`, as then expected |
| 4731357 | **`sustained-processors` for 10 minutes** | Stopped after 200 s, with 69 to 95% of a capacity of 10,742/s |
| With the fix of KB25 | `short-one-lane`, `kill-7-batchers`, `kill-8-batchers`, `partition-flapping`, `bad-links`; `sustained-lanes` for 3 minutes, twice | Passed |
| Experiments | **`sustained-processors`** for 5 and 4 minutes, with alternating settings | One passed, with a capacity of 8,036/s. The other had one window at 78% of 9,083/s. A tighter throttle with rarer reads gave 7% more, which is within the spread, and was not kept |
| 689f2c5 | **`--long --parallel 3`**, 31 minutes, partly beside simulations | 54 of 57 passed. **`pause-leaders`** failed `overload` ([KB168](kb168-overload-after-pause.md)); **`large-outages`** (2.06 s) and **`large-liars`** (3.1 s) failed `latency` |
| 61c2e69 | `pause-leaders`, `large-outages` | Passed |
| Up to 61c2e69 | **`large-liars`**, five more times | Two passed. Two failed `latency`, with 2.45 and 2.05 s. One collapsed before the kill, with slow fsyncs, and had 15 to 36 s and slow 503s until the end |
| 61c2e69 without the early checkpoints of KB25 | **`large-liars`** on 8 cores | Collapsed too. Its control with them, and one more `sustained-processors`, were stopped without a result |

`large-liars` also fails without a collapse. The recorder draws a random gateway for each request, and 7 of 9 slow payments in two runs had met two that withheld them for 1.6 s in all.
Sending no retry to a gateway that had failed was tried, in the runs from 689f2c5 on. An independent check rejected that as an easier workload, so it was undone, and that scenario's `latency` is an expected failure (KB25).

The first run on an idle machine was `--long --parallel 6` at f809167, on 32 cores, with the original recorder. All 57 scenarios passed in 23 minutes, `large-liars` too, with a p99 of 1.5 s.
At the same commit, one run of `sustained-processors --spam-time 10m` passed on 30 idle cores, with a capacity of 8,131 payments/s and a worst window of 7,703 (95%).
The runs of 8b93da2 are in `results/promises-long-8b93da2.json` and `results/promises-repeated.json`.

From b74c55a to 64bd7cd, 40 scenarios had 55 runs, on 6 cores that also ran builds and tests. The first 24 runs shared a disk with other work, and four of them failed `latency`, with a p99 of 2.4 to 3.0 s:
**`state-sync`**, **`kill-during-image`**, **`erased-during-outage`** and **`liars-and-disks`**. In the first three, validators logged fsyncs of 0.2 to 0.4 s at about that time. The fourth failed before its first restart, without such a line.
The other 31 runs had their data on a tmpfs and passed, with controls of the last three. `state-sync` passed a second run on the disk, and `random` all three of its runs.

`--long --parallel 6` at d9bfa79, on 32 idle cores, has no result: the machine was shut down during it, after the scenarios seen until then had passed.
The next run, at 72435d7 on 28 cores of their own, passed all 57 in 26 minutes. The worst window that is not exempt from `latency` had a p99 of 1.20 s, in `large-liars`.

At fe0911c, on 32 idle virtual cores, **`--long --parallel 6`** passed 55 of 57:

- **`archive-small-cap`** left one late rival without an outcome. None of its 25 submissions had drawn one of the two archives, so that is [KB12](kb12-late-rival.md).
- **`sustained-processors`** fell to 70% of a capacity of 9,293/s (KB24). In four alternating runs after it, the worst windows were 57% of 11,942/s and 86% of 4,306/s at 72435d7, and 7% of 7,845/s and 92% of 6,163/s at fe0911c.
  That spread of the capacity suggests other load on the physical host, but the cause was not traced.
