# KB1060: a quorum that needed the seat of a handover halted

**Found by** a model's reasoning about [handovers](../key-handover.md). **Partly fixed,** from wire version 10 on.

**Symptom.** With 12 seats and a bare quorum that included the replaced one, no checkpoint formed after B-5.

**Cause.** The old key stopped at B-5, so that its replies could hide no vote of its successor. The new key was stale, and so needed three checkpoints after B.

**Fix** (`replica/key_handover.go`, `recovery/boundary.go`). Only the replies need that lead. The old key now votes in the epochs up to B, and from B-5 on answers no progress request and no read poll.
It acks only the reservations that its successor claims. A new key whose own process has declared it ready lacks no vote, so it makes that claim at once, and can take the stalled path.
Any other new key is stale as before, because its disk can be an image.

**Still open.**

- A validator that starts from B-5 to B needs replies, and the old key gives none. A requester cannot know whether certificate B exists, so counting that reply would let an old image pass beside the seat's successor.
  `TestRestartInAQuorumThatNeedsTheSeatOfAHandover` is expected to fail.
- A new key that has restarted since its declaration needs three checkpoints of the others, or a vouch.

**Cost.** Such a bare quorum answers no read from B-5 until the new key votes, which is 10 s after B. That quorum ran only with 12 replicas in virtual time. The simulator found no violation in 40 seeds of two handovers, with double spends and three random faults at each boundary.

**Tests.** `TestQuorumThatNeedsTheSeatOfAHandoverReachesItsBoundary`, `TestGaplessHandoverHasNoEpochWithBothKeys`, `TestNewKeyThatRestartsAfterItsDeclarationIsStale`, `TestOldKeyAcksOnlyWhatItsSuccessorClaims` and `TestConfirmedCandidateClaimsTheAcksOfItsOldKey`.

A reviewer's lead is open: a retiring key answers no progress request, so if it is the only survivor, the others can be slow to learn of its checkpoints.
