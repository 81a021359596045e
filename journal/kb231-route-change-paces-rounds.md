# KB231: a longer route slowed the rounds for minutes

**Found by** a model tester, on 40 validator processes at 10 payments/s. It was a regression of the [paced rounds](kb25-latency-with-faults.md#a-congestion-that-sustained-itself), which no release has.

**Symptom.** The round trip of 14 validators rose from 70 to 800 ms, and the other 26 were a fast quorum. The p99 was 2.4 to 3.9 s for about 55 s, against 0.7 to 1.0 s at c669790.

**Cause.** A member's least delay rose by only 5 ms a second, so a step of its path delay counted as a queue for minutes. A third of the sample then paced the rounds, although they needed none of those members.

**Fix.** The rounds are paced only if fewer than alpha members have no queue. Delays that stay within 75 ms of each other for 1.5 s become the member's least, because a queue of statuses grows, or drains once they are paced.

| Single runs | p99 of the first two windows before | After |
|---|---|---|
| That case | 2.4 to 3.9 s | 1.06 and 1.04 s |
| All round trips rise from 20 to 420 ms, where c669790 had 1.88 s | 2.62 and 2.51 s | 2.06 and 1.89 s |

**Cost.** A route change of most members still paces the rounds for up to 5 s. In nine simulated congestions of 40 to 130 validators, every payment still became final. One p99 rose from 3.3 to 4.3 s, and the others changed by under 0.2 s.

**Tests.** `TestRoundsAreNotPacedWhileAlphaMembersHaveNoQueue` and `TestRouteChangePacesTheRoundsOnlyBriefly`.
