# KB1811: a fenced process took the register back under a new peer ID

**Found** by a model tester on real processes, as a regression of the fix of KB1405. A paused process resumed after its standby had been admitted again, restarted itself under the new peer ID, and fenced the standby. No vote was doubled.

**Cause.** Each run under a peer ID built a new `Guard`, which had written nothing and so could acquire the register. The restart was skipped only if the process already knew that it was fenced, but an observer rarely reads the register.

**Fix.** A process has one `Guard`, as R19 assumes. It has no cost.

**Test.** `TestEtcdFencedProcessStaysFencedUnderANewPeerID`.
