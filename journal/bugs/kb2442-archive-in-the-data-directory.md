# KB2442: the archive could be configured to be the data directory

**Found by** a model tester, by reading. No damage was shown.

**Cause.** The configuration documented a directory outside the data directory, and did not check it. Both would use `membership/`, from which an opening archive deletes changes.

**Fix.** Equal paths are rejected with the name of the key. Two paths that a symbolic link makes equal are not detected.

**Test.** `TestArchiveCannotShareTheDataDirectory`.
