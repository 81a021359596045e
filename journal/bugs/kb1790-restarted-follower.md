# KB1790: a restarted follower misses a restore

**Open.** **Found** by a model, with the fix of [KB1773](kb1773-follower-after-a-restore.md).

**Cause.** A restarted follower gets only a checkpoint number, which both chains have.

**No follower can fix that from the number.** Take two callers that have stored the number n, one from the lost chain and one from the restored chain. Both start a new process with the same arguments, and get the same answers. The second must be served, so the first is too.
No header shows a restore, and its pause looks like any outage. A mark of the restore would not help, because both callers would see it.

So the caller must supply more. Both SDKs and `statement follow --json` return the closing snapshot root, which the caller stores and compares with the first opening one. Requiring it as an argument would break every released follower, and was not built.

**Test.** Expected to fail: `TestRestartedFollowerReportsAReplacedHistory`.
