# KB6: a clock bound outlived a restart

**Found by** a model that reviewed the code. Unit tests then showed both cases; no run of real processes has.

**Symptom.** A delayed status was dated too late, so a read could be old.

**Cause.** A lease request carried the time since the reader's start, so an ack to an earlier start named a later time.
A member's clock began at its wall clock, so after a restart with a step the reader's old bound still looked plausible.

**Fix.** Both times have a random origin for each start. An ack of another start names no time of this one. A status that the bound dates over 250 ms
after its arrival, or over a minute before it, does not count for reads, and the reader requests the lease again.
A new origin of 32 bits dates a status with a delay of d too late with a probability of (d + 250 ms) / 49 days, and only if the member's progress request and its lease ack are both lost.

**Cost.** About 7 bytes in each lease request and ack.

**Tests.** `TestLeaseAckOfAnEarlierStartDatesNoStatus` and `TestClockStepOfARestartedMemberDatesNoStatusTooLate` in `internal/replica`.
