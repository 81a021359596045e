# `node checksum` fails on a read-only disk

**Found by** a model, as the tester of [KB1](kb01-old-images.md). The command could not open the lock file for writing.

**Fix.** It goes on without the lock on a read-only file system.

**Test.** `TestRootChecksumOfAReadOnlyOriginal`.
