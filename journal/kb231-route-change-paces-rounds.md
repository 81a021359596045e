# KB231: a longer route slowed the rounds for minutes

**Found by** a model tester, on 40 validator processes at 10 payments/s. It was a regression of the [paced rounds](kb25-latency-with-faults.md#a-congestion-that-sustained-itself), which no release has. **Partly fixed.**

**Symptom.** The round trip of 14 validators rose from 70 to 800 ms, and the other 26 were a fast quorum. The p99 was 2.4 to 3.9 s for about 55 s, against 0.7 to 1.0 s at c669790.

**Cause.** A member's least delay rose by only 5 ms a second, so a step of its path delay counted as a queue for minutes. A third of the sample then paced the rounds, although they needed none of those members.

**Fix.** The rounds are paced only if fewer than alpha members have no queue. In a model reviewer's run of that case, with the rule below too, the p99 fell from 4.4 to 1.2 s.

**Still open.** If the rounds need the members with the longer route, they stay paced for about 200 s for each second of new delay. When all round trips rose from 20 to 420 ms, the p99 was 2.2 to 2.6 s, against 1.88 s at c669790.

**Undone.** Delays that stayed within 75 ms for 1.5 s became the member's least, which gave 2.06 and then 1.89 s in that case. But a full tail-drop queue has a constant delay too.
On links that carried 70% of the unpaced traffic, the reviewer's congestion then never drained, in two of two runs, and in one of them over half of the payments never became final. The simulated congestions did not show that.
With only the alpha rule, two noisy runs of that congestion had a p50 of 1.9 and 5.0 s after 20 s, against 1.0 to 1.2 s in three runs without either rule. So that rule may have a cost too.

**Tests.** `TestRoundsAreNotPacedWhileAlphaMembersHaveNoQueue`. `TestRouteChangePacesTheRoundsOnlyBriefly` is expected to fail.
