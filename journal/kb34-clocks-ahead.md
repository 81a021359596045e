# KB34: clocks that were ahead leave the checkpoint time there

**Found** by a model tester, with the lab's clock offsets. Three of five validators ran for 10 s with clocks a day ahead. After the correction, new payments were refused as expired.

**Cause.** The checkpoint time is the median of the reports' clocks, and never decreases (R11).

**Fix.** R11 is unchanged, and a validator is more careful about the clock that it reports (`replica/report_clock.go`). It omits a lead of over 5 s on the checkpoint time for 15 minutes
if its wall clock has stepped against its monotonic clock, or if the clocks of its sample contradict the lead. Lease acks now carry those clocks, so the second test also works after a reboot.

| Option | Why not |
|---|---|
| Lower the time again, or judge expiry by the local clock | A payment that was refused as expired could become final (R6) |
| Limit the rise of each checkpoint | After every real outage, payments that expired long ago could be charged until the time has caught up |
| No vote for a time far ahead of the own clock | One wrong clock would halt a bare quorum, and the wrong reports are signed for the epoch |
| Take the (f+1)-th lowest clock of the reports | One proposal without both right clocks still makes the jump. The liars and one slow clock could stop all expiry |
| Only the monotonic clock | The tester's case restarts the validators, which removes that reference |

**Cost.** 6 bytes in a lease ack, and wire version 7. The checkpoint time keeps its rate, but follows a real jump up to 15 minutes late in two cases: most clocks step forward while their validators run,
or after an outage more than a fifth are down or behind, at least one of them behind. Meanwhile cutoffs are early by the jump, and refusals by expiry wait. Gateways still decline by their own clocks.

**Still open** if four fifths of the validators, or all that run, *start* with clocks ahead, or if most stay ahead for 15 minutes. No rule can cover the first case: the validators have
exactly the inputs of a real outage with a faulty fifth, after which payments must expire.

**Tests.** `TestPaymentIsFinalAfterMostClocksWereAhead` and the others in `replica/checkpoint_time_test.go`. The first one used to sign wrong reports by itself, which bypassed any choice of the clock; it now restarts validators with offsets, as the tester did.
`TestCheckpointTimeReturnsAfterAllValidatorsStartedAhead` is expected to fail.
