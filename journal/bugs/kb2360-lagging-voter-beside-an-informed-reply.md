# KB2360: a voter caught up too little for a test with an informed reply

**Found by** a model that reviewed the fix of [KB2220](kb2220-informed-reply-beside-an-old-key.md), with 131 validators, of which 100 ran as processes. A bare quorum of intact disks and one erased disk formed no checkpoint. **Fixed.** No release had it.

**Cause.** A voter without a reservation [caught up](kb1200-lagging-voters-wait-for-each-other.md) until it was 4 checkpoints behind. A stale test with informed replies no longer counted it there, and a validator with an open test acks nothing. So each waited for the other.

**Fix** (`recovery/boundary.go`). The voter goes on to a lag of 3, so both rules have one limit. The last epoch that it opens is then one below its highest certificate, which is the most that [the argument](../../docs/restarts.md#the-rule) permits.

On processes, no checkpoint formed in 90 s before the fix, and two formed within 17 s with it (one run each).

A second model reviewer showed the same halt beside a voter of dce93572, which still stops at a lag of 4. So the limit of KB2220 applies only from wire version 10 on (`TestReplyAtTheLagLimitCountsBeforeWireVersion10`).

Omitting such a reply only while a handover is pending would have left the halt at that handover.

**Tests.** `TestLaggingVoterCountsBesideAnInformedReply`. `TestLaggingVotersWithEndedReservationsCompleteAQuorum` requires the exact lag, and a mutation moves it in each direction.
