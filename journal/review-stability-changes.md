# Review of the stability changes

A model that wrote none of this code read each commit against the [safety rules](../docs/safety.md), and ran small tests. The verdicts are model-labelled.
It found no safety violation, and three ways in which liars or payers cost time. No run had more than 20 validators, so partial samples were only read.

| Change | Verdict | Reason |
|---|---|---|
| 4fe6fd1d, flooders at any load | Keep | The rule uses only integers of the proposal (R12). 583932b has no flag 64, so its stored proposals keep their snapshots. It widens KB21 |
| 61fe9d3d, the index of R16 | Keep | The job reads copies. The index is tied to one proposal hash and one epoch's reviewer, and is adopted once. It skips only a consistent prefix of the final payments, and a fetched rival resets that |
| 4ca44e88, pattern hash | Keep | A hit still compares all exceptions and the limit, and only a pattern without members is reused. A collision costs a second pattern, and changes no count |
| 7bebd464, failure detector | Keep | The samples, the restart rules and `GetContactDuration` are unchanged. The detector decides only on isolation, timers and the size of a read poll |
| 244f4eb3, 10876d16, a104d631, epoch ends and timeouts | Keep | They move only the times of freezes and views. The voting rules of R7, R9 and R14 are unchanged. The measured timeout is never below the earlier one, and at most 4.5 s. See KB571 |
| 962cca11, workers | Keep | Writes to the store remain in one class, and the leader's candidate in another. Five race-detecting processes with a liar and a restart ran 20 s without a report |
| dc67a446, 2d42d734, f5e1459b, egress | Keep | No message moves from behind the log (R4), and an echo holds only a time. Each class has a least rate. See KB570 |
| 13a6479b, steady delays | Keep | It changes the pacing of rounds, and none of the times behind `freshness` |
| e6cd3bc3, retries and budgets of lanes | Keep | Routing and budgets have no effect on validity. It was only read |

## KB570: four providers hold the upload at its least rates

**Fixed** by the [median of all providers](egress.md#tuning), which takes 7 faulty ones of 12 to move.

The queue delay is the median of the 7 providers that were probed last, of 12 fixed ones. Four liars among 7 consecutive providers are that median for part of each cycle.
The probe interval then rises from a tick to 800 ms, so that part takes most of the time. With a random fifth faulty, 14% of the validators have such providers.

These are the rates in KiB/s over 3 minutes on an idle simulated link of 1 Gbit/s. The liars echo 2 s late, and promptly once in 20 s.

| Faulty providers | `agreement` | `repair` | `catch_up` | `state_sync` |
|---|---|---|---|---|
| 1 to 3, or 1, 4, 7 and 10 | 12,271 | 12,165 | 12,109 | 12,137 |
| 1 to 4 | 342 | 19 | 17 | 132 |
| 1, 3, 5 and 7 | 366 | 24 | 18 | 136 |

The least rates rise with the load. An untested fix is to count a delay only if most of all 12 providers show it, which leaves 0.4% of the validators.
Expected failure: `TestThirdOfTheProvidersCannotLowerTheRate`.

## KB571: a faulty leader lengthens the next view

**Fixed** by the [step timeout](stalled-checkpoints.md#failed-leaders).

A leader that proposes and then stops looks like a slow network, so the next view gets 3 s instead of 1.9 s, and the one after it up to 4.5 s. That costs time only if its leader fails too.
The [time of a refusal](../docs/reference/promises.md) is weaker by that much: a failed leader added 1.5 s, and can add 4.5 s.
Expected failure: `TestFaultyLeaderCannotLengthenTheNextView`.

Checkpoints did not stop. These are the longest intervals between them in 5 minutes of the replica fixture, with 5, 10 and 20 validators:

| A fifth of the validators | Before 7bebd464 | At 4ca44e88 |
|---|---|---|
| Proposes, and then ignores the votes | 3.0, 4.9, 4.9 s | 3.0, 6.0, 6.0 s |
| Is silent to another fifth, and takes no part in checkpoints | 2.7, 1.55, 2.8 s | 2.7, 1.55, 2.8 s |

The second row refutes a guess: validators that alone suspect a leader run ahead in the views, but they still vote in the certified view.

## KB21 at a low load

1,501 payments in one lane and epoch replace its honest batcher, also in an otherwise idle network. The limit of two substitutes in a term holds, so payers can raise the chance of a faulty batcher from 20% to at most 49%.
Expected failure: `TestFreePaymentsReplaceNoBatcherAtALowLoad`.

## Changed tests

By name, no test that was unmarked at 583932b is marked as expected to fail. Ten mutations of R7, R12, R13 and R16 around these changes are detected.

- `TestCertifiedReportConfirmsWithoutAPoll` drops more statuses, to keep its premise. Its assertions are the same, and it detects both of its mutations.
- `TestRequestsForOldBundlesKeepTheLatencyOnNearlyFullLinks` runs seeds 1 to 8 instead of seed 2, which is stricter. It remains an expected failure.
- `TestServerDividesItsRateEquallyAmongThePeers` replaces a test of 4 MiB/s for one peer and 8 MiB/s for all with one of 12 MiB/s. The tolerance is the same, and the bound of KB20 is weaker by that much.
- `TestClassesYieldToOtherTrafficInTheOrderOfPriority` observes 7 s instead of 10 s, which is weaker: after 5 to 10 s, a standing queue of up to 250 ms counts as noise. [Limits](../docs/reference/limits.md#upload) states that.
- With the change of the lanes, the lab's flooder keeps one budget across epochs, as the validators do. It loses a burst of 700 ms in each epoch, which they would drop, so flood results before and after have different workloads.
  Two tests of lane avoidance state the new policy, with exact expectations.
