# KB1834: the refunds are reported as corrupt after a rollback

**Found** by a model as a tester. After one refund by dce93572 in a migrated file, refunds of that sale and of others failed.

**Cause.** A writer of version 1 opens version 2, and does not update its digests.

**Fix.** Each commit stores its transaction ID. If another writer has committed since, opening checks the sums against the entries and rebuilds the digests. Also, a panic of bbolt during an operation now fails all later operations.

**Cost.** One more key in each commit, and one migration after each use by dce93572. On a busy machine, a migration took 0.3 s for 10,000 refunds and 7.5 s for 50,000.

**Tests.** `TestRefundsOpenAfterAWriterOfVersion1` and `TestRefundsStayUnusableAfterAPanic`.
