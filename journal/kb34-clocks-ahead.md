# KB34: clocks that were ahead leave the checkpoint time there

**Found** by a model tester, with the lab's clock offsets. Three of five clocks were a day ahead for 10 s. After the correction, new payments were refused as expired.

**Cause.** The checkpoint time is the median of the reports' clocks, and never decreases (R11).

**Still open.** No option below was built. With all clocks ahead after a restart, the validators have the inputs of a real outage of a day, after which payments must expire. So no rule covers that case.

| Option | Why not |
|---|---|
| Lower the time again, or judge expiry by the local clock | A payment that was refused as expired could become final (R6) |
| Limit the rise of each checkpoint | After a real outage, payments that expired long ago could be charged until the time has caught up |
| No vote for a time far ahead of the own clock | Three clocks ahead and one right look like three right and one behind. One wrong clock would then halt a bare quorum, and the wrong reports are signed for the epoch |
| Take the (f+1)-th lowest clock | One proposal without both right clocks still makes the jump. The liars and one slow clock could stop all expiry |
| Bound the report's clock by the monotonic clock | It has no reference after a restart, which is when clocks usually step |

Each of the last four helps only some cases of a wrong majority, and three of them let a smaller fault do harm.

**Test.** `TestPaymentIsFinalAfterMostClocksWereAhead` is expected to fail.
