# KB1790: a restarted follower misses a restore

**Fixed for a follower that resumes with its snapshot root.** **Found** by a model, with the fix of [KB1773](kb1773-follower-after-a-restore.md).

**Cause.** A restarted follower got only a checkpoint number, which both chains have.

**Fix. Invariant: a follower that resumes with the closing snapshot root reports no payment of another chain.** `Client.ResumePayments`, the option `snapshotRoot` and `statement follow --snapshot-root` take it,
and the command prints it with each `--from`. It is optional, so released followers keep working.

**No follower can fix it from the number alone.** Take two callers that have stored the number n, one from the lost chain and one from the restored chain. Both start a new process with the same arguments, and get the same answers. The second must be served, so the first is too.
No header shows a restore, and its pause looks like any outage. A mark of the restore would not help, because both callers would see it.

**Review.** A model found that this argument holds for a bare number. An earlier version of this entry had rejected only a required root, and the reviewer named the optional one.

**Tests.** `TestResumedFollowerReportsAReplacedHistory`, `TestFollowPrintsEachPaymentOnceAcrossAnOutage`, `history.test.js`. Expected to fail: `TestRestartedFollowerReportsAReplacedHistory`.
