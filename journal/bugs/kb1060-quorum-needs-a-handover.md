# KB1060: a quorum that needed the seat of a handover halted

**Found by** a model's reasoning about [handovers](../key-handover.md). **Partly fixed,** from wire version 10 on.

**Symptom.** With 12 seats and a bare quorum that included the replaced one, no checkpoint formed after B-5.

**Cause.** The old key stopped at B-5, so that its replies could hide no vote of its successor. The new key was stale, and so needed three checkpoints after B.

**Fix** (`replica/key_handover.go`, `recovery/boundary.go`). Only the replies need that lead. The old key now votes in the epochs up to B, and from B-5 on answers no read poll.
It acks only the reservations that its successor claims. A new key whose own process has declared it ready lacks no vote, so it makes that claim at once, and can take the stalled path.
Any other new key is stale as before, because its disk can be an image.

**Second fix.** A validator that started from B-5 to B needed replies, and the old key gave none. But a requester can know that certificate B does not exist: its replies include an honest signer of B, whose number would be at least B-1.
So the old key now replies with its true highest certificate, as a follower at checkpoint B-6. The lag limit then counts it until the requester has certificate B-1, and no message changes. Reading that argument found [KB2220](kb2220-informed-reply-beside-an-old-key.md).

A new key that had restarted since its declaration was stale, although the replies that permit a declaration show the same for any start. Each start now collects them (`replica/candidate.go`), which works up to checkpoint B-3.

**Still open.**

- *A validator V starts when the highest certificate is B-1,* or B-2 if its test needs an informed reply. Once the old key has signed a commit vote for B, no fix is possible. In another run, that vote has completed certificate B with V, the liars and the absent validators,
  and the new key has gone on with those. V has returned to an image of B-1, and the other running validators have heard none of it, so they have the same disks and messages.
  While no replier has a lock on B, a further field in the reply could show that. It was not built, because it leaves the last step of the epoch.
  `TestRestartInTheLastEpochOfAQuorumThatNeedsTheSeatOfAHandover` is expected to fail.
- *A new key starts from B-2 on, before it has saved a reservation.* Replies of B-2 cannot show that its seat has not begun. With an erased disk it is stale, like any other validator. With an intact one, it could take an ordinary stale test and count toward f as a recent image,
  so this is no proof. That needs the replies of a quorum whose other seats have such keys too, each without the acks of its old key, and was not built.
  A simpler build counted a candidate's replies up to B-1. A key that restarted at B-2 was then not stale, but neither was one that must be: `TestCandidateKeepsAStaleMarkNearItsBoundary` failed. It was discarded.

**Cost.** Such a bare quorum answers no read from B-5 until the new key votes, which is 10 s after B. That quorum ran only with 12 replicas in virtual time. The simulator found no violation in 40 seeds of two handovers, with double spends and three random faults at each boundary.

**Tests.** `TestQuorumThatNeedsTheSeatOfAHandoverReachesItsBoundary`, `TestGaplessHandoverHasNoEpochWithBothKeys`, `TestRestartInAQuorumThatNeedsTheSeatOfAHandover`, `TestNewKeyThatRestartsEarlyCompletesAQuorum`, `TestNewKeyThatRestartsAfterItsDeclarationIsStale`, which now restarts at B-2, `TestOldKeyAcksOnlyWhatItsSuccessorClaims` and `TestConfirmedCandidateClaimsTheAcksOfItsOldKey`.
