# KB2003: a pending handover blocked every vouch

**Found by** a model tester, on 130 validator processes. **Fixed** from wire version 10 on, and before it in four of the five checkpoints.

**Symptom.** A quorum of disks was lost in the five checkpoints before a handover's boundary. After the vouches, no checkpoint formed for the 100 s observed, although both keys ran.

**Cause.** A recovery awaits an answer of every seat. From B-5 on, the old key only observed and dropped the requests, and the new key had no seat yet.

**Fix.** From version 10 on, the old key [votes up to B](kb1060-quorum-needs-a-handover.md), and so answers as any member.
Before it, the retired key answers that its approval is not required, for an epoch above its votes, its certificates and its archive (`replica/observer.go`).
It can hold final payments of epoch B-4, and reviews no proposal, so a recovery at checkpoint B-5 of version 9 still needs `--skip-offline`.
The tester's case, on 130 processes at version 10, then resumed in one run.

**Tests.** `TestVouchResumesBeforeTheBoundaryOfAHandover` and `TestRetiredKeyWaivesNoApprovalThatItsStateCanContradict`.
