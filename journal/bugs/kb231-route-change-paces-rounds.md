# KB231: a longer route slows the rounds for minutes

**Found by** a model tester, on 40 validator processes at 10 payments/s. It is a regression of the [paced rounds](kb25-latency-with-faults.md#a-congestion-that-sustained-itself). **Partly fixed.**

**Symptom.** The round trip of 14 validators rose from 70 to 800 ms, and the other 26 were a fast quorum. The p99 was 2.4 to 4.4 s for about 55 s, against 0.7 to 1.0 s at c669790.
When all round trips rose from 20 to 420 ms, it was 2.2 to 2.6 s, against 1.88 s.

**Cause.** A member's least delay rises by only 5 ms a second, so a step of its path delay counts as a queue for about 200 s for each second. A third of the sample then paces the rounds.

**Two fixes were built and undone,** because a congestion then sustained itself again, which is worse.
A model reviewer limited the links of 40 validators to 45% of their unpaced traffic for 5 s, and then to 70%. The simulated congestions did not show the difference.

| Rule | Route change, p99 | Congestion, p50 after 20 s |
|---|---|---|
| Neither | 4.4 s | 1.0 to 1.2 s in 5 of 5 runs |
| Pace only if fewer than alpha members have no queue | 0.9 s | 1.9, 5.0, 4.8 and 1.2 s |
| Also take a delay that stays within 75 ms for 1.5 s as the member's least. A full tail-drop queue has such a delay too | 1.2 s | Most payments never became final in 2 of 3 runs |

**Third attempt, kept.** A full queue also drops statuses, and a route does not. So a steady delay is exempt only while at most a quarter of the sample has a gap in its refreshes (`reads/congestion.go`).
The least delay does not change, so the exemption ends as soon as the delay moves or loss appears.

These runs have 40 processes at 10 payments/s, continental, on a machine with a load of 75 to 190 on 32 cores. The round trip of 15 rose to 800 ms for about 12 s. For the congestion, the UDP upload of each validator got 45% of 155 kB/s for 5 s, and then 70%.

| Rule | Route change, p50 | Buffer of 0.6 s, p50 from 20 to 30 s | Buffer of 1 s, the same |
|---|---|---|---|
| Neither | 2.9 s | 1.4, 1.7 and 1.4 s | 2.6, 2.0, 6.5 s and three times over 8 s |
| **Steady without loss** | 0.8 s | 1.3, 1.6 and 1.6 s | 3.2, 2.5 s and four times over 8 s |
| Also exempt without loss while alpha members have no queue | 0.8 and 0.7 s; 3.0 s at a load of 260 | Not run | Four times over 8 s |

The last rule was the worst in both runs of the seed that the others can survive, so it was dropped again. With a buffer of 1 s, the congestion mostly sustains itself under every rule, also before the egress scheduler. These runs are too few to exclude a small cost there.

**Open.** A longer route with over 75 ms of jitter, or with about 4% loss, still slows the rounds. Expected failure: `TestRoundsAreNotPacedWhileAlphaMembersHaveNoQueue`.

**Tests.** `TestRouteChangePacesTheRoundsOnlyBriefly`, `TestSteadyDelayIsAQueueOnlyWithLoss`. `TestLongPathIsNoQueue` has its three cases for the whole sample instead of one member, because the function that it called is gone.
