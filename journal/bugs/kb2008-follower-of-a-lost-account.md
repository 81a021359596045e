# KB2008: a follower missed a restore that had lost its account

**Found** by a model tester, on real processes, in both SDKs. A follower had reported a shop's first payment, and ran on without an error after a restore from an earlier backup.

**Cause.** It compared the snapshot roots only when it got a history, and an account that does not exist has none.

**Fix.** If the opening snapshot lacks the account, the follower verifies that header and compares its root.

**Tests.** `TestFollowerReportsARestoreThatHasLostItsAccount`, and the test of KB2008 in `history.test.js`.
