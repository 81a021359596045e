# KB2104: a capture is final after its expiry without an outage

**Found** by a model reviewer of [KB1614](kb1614-outage-across-deadline.md), on validator processes, 2 of 2 runs, and up to 2.8 s late under load.

**Cause.** No validator's clock expired a capture from wire version 10 on, because the next checkpoint could start a grace.

**Fix.** A gateway and a voter compute the grace that a checkpoint at their own time would leave, and expire the capture by that. It only withholds votes.

**Limit.** A validator whose last checkpoint is 10 s old expects a grace, also if only it is behind.

**Tests.** `TestClockExpiresACaptureUnlessAGraceCanCoverIt`. The same review found four undetected mutations. That test, `TestCaptureInAGraceBansNoBatcher` and `TestVoidWithAMarginGetsVotesInBothEpochsFromWireVersion10On` detect them.
