# KB1416: a run as root left `membership/` to root

**Found** by a model tester on real processes. The next start as the validator's user exited with "permission denied".

**Cause.** The change files did not use the file system wrapper that gives new files the owner of their directory.

**Fix.** The directory and each file get that owner, in a data directory and in an archive. It has no cost.

**Test.** `TestRootLeavesTheChangesToTheOwnerOfTheirDirectory`.
