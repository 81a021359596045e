# KB231: a longer route slows the rounds for minutes

**Found by** a model tester, on 40 validator processes at 10 payments/s. It is a regression of the [paced rounds](kb25-latency-with-faults.md#a-congestion-that-sustained-itself). **Open.**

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

**Tests.** `TestRoundsAreNotPacedWhileAlphaMembersHaveNoQueue` and `TestRouteChangePacesTheRoundsOnlyBriefly` are expected to fail.
