# KB111: an outage looked like a wrong clock

**Found by** a model tester, on real processes.

**Symptom.** After three of five validators were paused for 25 s, one with a right clock reported `clock_skew`.

**Cause.** It compared its report from the start of the outage with the median of reports from its end.

**Fix.** A checkpoint that follows its predecessor by over 10 s gives no measurement. The offset is the smaller of two measurements, because a validator that has just caught up cannot see the outage.

**Cost.** A wrong clock is reported one checkpoint later.

**Tests.** `TestOutageIsNoClockOffset` in `internal/replica`.
