# KB201: a restarted validator of five never voted without one peer's reply

**Found by** a model tester, on five validator processes. **Fixed.**

**Symptom.** With one link cut in one direction, a cleanly restarted validator answered 503 for as long as the others formed checkpoints. A crash of that peer then stopped all payments for 9 s.

**Cause.** The normal path of a disk that had passed needed replies from a quorum of others, which is all four. The stalled path does not apply while checkpoints form.

**Fix.** Every disk needs min(quorum, n-f-1) replies, as a stale one already did. That changes only networks of two and five validators.
Three voting peers are no quorum, so the validator goes on asking, and still takes the stalled path at once if too many follow.

**Cost.** None.

**Tests.** `TestIntactDiskVotesWithoutReplyOfOnePeer` and `TestTwoRestartsOfFiveResumeWithoutTimeout`.
